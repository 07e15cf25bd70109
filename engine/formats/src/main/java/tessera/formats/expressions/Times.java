package tessera.formats.expressions;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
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

/** Times in text: ISO 8601, its variant in SQL, and the dates of HTTP. */
public final class Times {
  /** As a {@code CAST} spells a time: in UTC, and with a fraction only if it has one. */
  static final DateTimeFormatter IN_SQL =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.US)
          .withZone(ZoneOffset.UTC);

  private static final DateTimeFormatter EXTENDED =
      withZone("[uuuu-M-d][uuuu/M/d][['T'][' ']['_']['-']H:mm[:ss]]");
  private static final DateTimeFormatter BASIC = withZone("uuuuMMdd'T'HHmm[ss]");
  private static final Pattern START =
      Pattern.compile("(?<extended>\\d{4}[-/]\\d)|(?<basic>\\d{8}T)|[A-Za-z]{3}, ");

  private static final Pattern RESEMBLES_TIME =
      Pattern.compile(
          "(?i)^\\s*\\d\\d?([-/])\\d\\d?\\1\\d\\d|\\b\\d\\d?\\.\\d\\d?\\.(19|20)\\d\\d\\b|\\d ?[ap]m\\b"
              + "|^\\s*\\d{4}[-/]\\d\\d?[-/]\\d\\d?\\W*[T_]?\\d\\d?:\\d\\d"
              + "|\\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?[-/., ]+\\d");

  private Times() {}

  private static DateTimeFormatter withZone(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .optionalStart()
        .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
        .optionalEnd()
        .appendPattern("[' '][XXXX' 'z][XXXXX][XXXX][X]['['VV']'][VV]")
        .toFormatter(Locale.US)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  /** A time that names no zone is in UTC, and a date is its midnight. */
  public static Optional<Instant> parse(String text) {
    String bare = text.strip();
    var start = START.matcher(bare);
    if (!start.lookingAt()) {
      return Optional.empty();
    }
    try {
      boolean isBasic = start.group("basic") != null;
      if (!isBasic && start.group("extended") == null) {
        return Optional.of(
            DateTimeFormatter.RFC_1123_DATE_TIME.parse(bare.replace("UTC", "GMT"), Instant::from));
      }
      TemporalAccessor parts = (isBasic ? BASIC : EXTENDED).parse(bare.replace(',', '.'));
      LocalTime time = parts.query(TemporalQueries.localTime());
      // Without a time of day, the -10 of 2027-01-04-10 is more likely an hour than an offset.
      if (time == null
          && parts.query(TemporalQueries.offset()) != null
          && !bare.contains(":")
          && !bare.endsWith("Z")) {
        return Optional.empty();
      }
      return Optional.of(
          LocalDate.from(parts)
              .atTime(Objects.requireNonNullElse(time, LocalTime.MIDNIGHT))
              .atZone(
                  Objects.<ZoneId>requireNonNullElse(
                      parts.query(TemporalQueries.offset()),
                      Objects.requireNonNullElse(
                          parts.query(TemporalQueries.zone()), ZoneOffset.UTC)))
              .toInstant());
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  /**
   * Whether text may be a time in some other layout, such as {@code 01/02/2027} or {@code Jan 5
   * 2027}, whose order is not that of its characters. This is only ever a reason to refuse.
   */
  public static boolean resemblesTime(String text) {
    return RESEMBLES_TIME.matcher(text).find();
  }
}
