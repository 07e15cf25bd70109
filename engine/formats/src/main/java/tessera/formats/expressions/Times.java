package tessera.formats.expressions;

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
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import tessera.api.BadRecordException;

/** Times in text: ISO 8601, its variants in SQL and {@code strftime}, and the dates of HTTP. */
public final class Times {
  private static final DateTimeFormatter EXTENDED =
      withZone("[uuuu-M-d][uuuu/M/d][['T'][' ']['_']H:mm[:ss]]");
  private static final DateTimeFormatter BASIC = withZone("uuuuMMdd'T'HHmm[ss]");
  private static final Pattern START = Pattern.compile("\\d{4}[-/]\\d|\\d{8}T|[A-Za-z]{3}, ");
  private static final Pattern BARE_OFFSET = Pattern.compile("([-+]\\d\\d)(\\d\\d)$");
  private static final Pattern SPACES = Pattern.compile("  +");

  /** Such a name adds nothing, and may be an abbreviation that no library knows. */
  private static final Pattern NAME_AFTER_OFFSET =
      Pattern.compile("(:\\d\\d[.,\\d]* ?[-+]\\d\\d:?\\d\\d) ?[\\[(A-Z].*");

  private static final Pattern OUT_OF_ORDER =
      Pattern.compile(
          "(?i)^\\s*\\d\\d?([-/])\\d\\d?\\1\\d\\d|^\\s*\\d\\d?\\.\\d\\d?\\.(19|20)\\d\\d\\b|\\d ?[ap]m\\b"
              + "|\\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?[-/., ]+\\d");
  private static final Pattern ZONE = Pattern.compile("(?<=:\\d\\d)[.,\\d]* ?([-+A-Z].*)");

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
    String bare =
        NAME_AFTER_OFFSET.matcher(SPACES.matcher(text.strip()).replaceAll(" ")).replaceFirst("$1");
    try {
      if (bare.startsWith(", ", 3)) {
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

  /**
   * Whether two texts look like times whose order is not that of their characters, as with {@code
   * 01/02/2027}, or {@code PST} beside {@code PDT}.
   */
  public static boolean sortWronglyAsText(String one, String other) {
    return OUT_OF_ORDER.matcher(one).find()
        || OUT_OF_ORDER.matcher(other).find()
        || (mayBeTime(one) && mayBeTime(other) && !zoneIn(one).equals(zoneIn(other)));
  }

  private static Optional<String> zoneIn(String time) {
    return ZONE.matcher(time).results().map(zone -> zone.group(1)).findFirst();
  }
}
