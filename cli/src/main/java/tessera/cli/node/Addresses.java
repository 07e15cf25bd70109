package tessera.cli.node;

import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import tessera.api.BadInputException;
import tessera.net.cluster.Address;

/** Checks addresses as they are read, before a node can join with one that nobody can dial. */
final class Addresses {
  private Addresses() {}

  /** A name or a literal, with no port. */
  static final class Host implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return parse(text, Address::parseHost);
    }
  }

  /** {@code HOST:PORT}. */
  static final class HostAndPort implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return parse(text, Address::parse);
    }
  }

  /** Empty text, as from a script's unset variable, leaves the choice to Tessera. */
  private static String parse(String text, Function<String, ?> parser) {
    try {
      return text.isEmpty() ? text : parser.apply(text).toString();
    } catch (BadInputException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
