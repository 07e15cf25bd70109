package tessera.cli.cluster;

import java.time.Duration;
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
          "How long until the credentials expire, such as 90d, 12h, 5m or 30s. Default: 365d, or 7300d on YARN.")
  public Duration duration = Authority.DEFAULT_VALIDITY;

  static final class Converter implements ITypeConverter<Duration> {

    @Override
    public Duration convert(String text) {
      if (!text.matches("[1-9]\\d{0,8}[dhms]")) {
        throw new TypeConversionException("expected a time such as 90d, found \"" + text + "\"");
      }
      return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }
  }
}
