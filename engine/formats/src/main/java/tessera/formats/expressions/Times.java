package tessera.formats.expressions;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import tessera.api.BadRecordException;

/** Times in text: ISO 8601, its variants in SQL and {@code strftime}, and the dates of HTTP. */
public final class Times {
  private static final DateTimeFormatter EXTENDED =
      withZone("[uuuu-M-d][uuuu/M/d][['T'][' ']['_']['-']H:mm[:ss]]");
  private static final DateTimeFormatter BASIC = withZone("uuuuMMdd'T'HHmm[ss]");
  private static final Pattern START = Pattern.compile("\\d{4}[-/]\\d|\\d{8}T|[A-Za-z]{3}, ");
  private static final Pattern BARE_OFFSET = Pattern.compile("([-+]\\d\\d)(\\d\\d)$");
  private static final Pattern SPACES = Pattern.compile("  +");

  /** Such a name adds nothing, and may be an abbreviation that no library knows. */
  private static final Pattern NAME_AFTER_OFFSET =
      Pattern.compile("(:\\d\\d[.,\\d]* ?[-+]\\d\\d:?\\d\\d) ?[\\[(A-Z].*");

  private static final Pattern OUT_OF_ORDER =
      Pattern.compile(
          "(?i)^\\s*\\d\\d?([-/])\\d\\d?\\1\\d\\d|^\\s*(\\p{L}+[.,]? +)?\\d\\d?\\.\\d\\d?\\.(19|20)\\d\\d\\b|\\d ?[ap]m\\b"
              + "|\\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?[-/., ]+\\d");
  private static final Pattern ZONE = Pattern.compile("(?<=:\\d\\d)[.,\\d]* ?(Z\\b|[-+A-Z].*)");

  private static final Pattern TIME_OF_DAY = Pattern.compile("(?i)\\d(:\\d\\d| ?[ap]m\\b)");
  private static final Pattern YEAR = Pattern.compile("\\b(19|20)\\d\\d\\b");
  private static final Pattern WORD = Pattern.compile("\\p{L}+");
  private static final Pattern WORD_OF_DATE =
      Pattern.compile(
          "(?i)(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?"
              + "|(mon|tues?|wed(nes)?|thu(rs?)?|fri|sat(ur)?|sun)(day)?|st|nd|rd|th|at|of|t|z|utc|gmt");

  /** An hour or a serial number after a date, which would pass for an offset. */
  private static final Pattern DATE_AND_NUMBER = Pattern.compile("\\d{4}([-/]\\d\\d?){2}-\\d+");

  /** Java knows only the winter's names, which would then be times beside the summer's texts. */
  private static final Map<String, String> EUROPEAN_OFFSETS =
      Map.of(
          "WET", "+00", "WEST", "+01", "CET", "+01", "CEST", "+02", "MET", "+01", "MEST", "+02",
          "EET", "+02", "EEST", "+03", "BST", "+01");

  private static final Pattern EUROPEAN_ZONE = Pattern.compile("(?<![A-Z])([WCME]ES?T|BST)$");

  private static final Pattern TWELVE_HOURS =
      Pattern.compile(
          "(?i)(?<=[ T_-])(0?[1-9]|1[0-2])(:\\d\\d(?::\\d\\d(?:[.,]\\d+)?)?) ?([ap])m\\b");

  /** No two zones differ by more. */
  private static final int MOST_DAYS_BETWEEN_ZONES = 2;

  private Times() {}

  private static DateTimeFormatter withZone(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .optionalStart()
        .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
        .optionalEnd()
        .appendPattern("[' ']")
        .optionalStart()
        .parseLenient()
        .appendOffset("+HH", "Z")
        .optionalEnd()
        .appendPattern("[VV]")
        .toFormatter(Locale.ROOT)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  static boolean mayBeTime(String text) {
    return START.matcher(text).lookingAt();
  }

  /** A time that names no zone is in UTC, and a date is its midnight. */
  static Instant parse(String text) {
    String bare = in24Hours(SPACES.matcher(text.strip()).replaceAll(" "));
    bare = NAME_AFTER_OFFSET.matcher(bare).replaceFirst("$1");
    bare =
        EUROPEAN_ZONE
            .matcher(bare)
            .replaceFirst(zone -> EUROPEAN_OFFSETS.getOrDefault(zone.group(), zone.group()));
    try {
      if (DATE_AND_NUMBER.matcher(bare).matches()) {
        throw new DateTimeException("no time of day");
      } else if (bare.startsWith(", ", 3)) {
        return DateTimeFormatter.RFC_1123_DATE_TIME.parse(
            bare.replace("UTC", "GMT"), Instant::from);
      }
      TemporalAccessor parts =
          (bare.indexOf('T') == 8 && Character.isDigit(bare.charAt(4)) ? BASIC : EXTENDED)
              .parse(BARE_OFFSET.matcher(bare.replace(',', '.')).replaceFirst("$1:$2"));
      return LocalDate.from(parts)
          .atTime(
              Objects.requireNonNullElse(
                  parts.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT))
          .atZone(Objects.requireNonNullElse(parts.query(TemporalQueries.zone()), ZoneOffset.UTC))
          .toInstant();
    } catch (DateTimeException _) {
      throw new BadRecordException("a time such as 2027-01-31 23:59:00");
    }
  }

  private static String in24Hours(String time) {
    if (time.indexOf('M') < 0 && time.indexOf('m') < 0) {
      return time;
    }
    return TWELVE_HOURS
        .matcher(time)
        .replaceFirst(
            found -> {
              int hour =
                  Integer.parseInt(found.group(1)) % 12
                      + (found.group(3).equalsIgnoreCase("p") ? 12 : 0);
              return (hour < 10 ? "0" : "") + hour + found.group(2);
            });
  }

  /** Whether text that is no time that can be read may be one, on the other side of this time. */
  static boolean isUnclearBeside(String text, String time) {
    return (OUT_OF_ORDER.matcher(text).find() && !isProse(text))
        || (mayBeTime(text)
            && zoneIn(text).filter(zone -> !zone.equals("Z")).isPresent()
            && !areDaysApart(text, time));
  }

  /** Any words may follow a time of day or stand beside a year, as a zone or a weekday does. */
  private static boolean isProse(String text) {
    return !YEAR.matcher(text).find()
        && WORD.matcher(TIME_OF_DAY.split(text, 2)[0])
            .results()
            .anyMatch(word -> !WORD_OF_DATE.matcher(word.group()).matches());
  }

  /**
   * Whether two texts look like times whose order is not that of their characters, as with {@code
   * 01/02/2027}, or {@code PST} beside {@code PDT}.
   */
  public static boolean sortWronglyAsText(String one, String other) {
    return OUT_OF_ORDER.matcher(one).find()
        || OUT_OF_ORDER.matcher(other).find()
        || (mayBeTime(one)
            && mayBeTime(other)
            && !zoneIn(one).equals(zoneIn(other))
            && !areDaysApart(one, other));
  }

  private static boolean areDaysApart(String one, String other) {
    try {
      return Math.abs(dayOf(one) - dayOf(other)) > MOST_DAYS_BETWEEN_ZONES;
    } catch (DateTimeException _) {
      return false;
    }
  }

  private static long dayOf(String time) {
    return LocalDate.from(DateTimeFormatter.ISO_LOCAL_DATE.parse(time, new ParsePosition(0)))
        .toEpochDay();
  }

  private static Optional<String> zoneIn(String time) {
    return ZONE.matcher(time).results().map(zone -> zone.group(1)).findFirst();
  }
}
