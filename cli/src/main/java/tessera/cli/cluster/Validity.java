package tessera.cli.cluster;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tessera.net.cluster.Authority;

/** The {@code --valid-for} option of the commands that issue credentials. */
public final class Validity {
  @Option(
      names = "--valid-for",
      paramLabel = "TIME",
      converter = Converter.class,
      description =
          "How long until the credentials expire, such as 90d, 12h, 5m or 30s. Default: 365d.")
  Duration duration = Authority.DEFAULT_VALIDITY;

  public Duration duration() {
    return duration;
  }

  static final class Converter implements ITypeConverter<Duration> {
    private static final Map<Character, ChronoUnit> UNITS =
        Map.of(
            'd', ChronoUnit.DAYS,
            'h', ChronoUnit.HOURS,
            'm', ChronoUnit.MINUTES,
            's', ChronoUnit.SECONDS);

    @Override
    public Duration convert(String text) {
      if (!text.matches("[1-9]\\d{0,8}[dhms]")) {
        throw new TypeConversionException("expected a time such as 90d, found \"" + text + "\"");
      }
      int last = text.length() - 1;
      return Duration.of(Long.parseLong(text.substring(0, last)), UNITS.get(text.charAt(last)));
    }
  }
}
