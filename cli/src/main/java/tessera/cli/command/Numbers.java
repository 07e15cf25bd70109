package tessera.cli.command;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import tessera.api.BadInputException;
import tessera.core.job.Arguments;

/** Numbers as people write and read them. */
public final class Numbers {
  private Numbers() {}

  /** A count from 0, which may end in K, M or B. */
  public static final class Count implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parse(text, 0, Long.MAX_VALUE, "a count such as 500M");
    }
  }

  /** A whole number from 1. */
  public static int parsePositive(String text) {
    return (int) parse(text, 1, Integer.MAX_VALUE, "a whole number from 1");
  }

  /** A whole number from 0. */
  public static final class Natural implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return (int) parse(text, 0, Integer.MAX_VALUE, "a whole number from 0");
    }
  }

  /** A whole number of either sign. */
  public static final class Signed implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return (int) parse(text, Integer.MIN_VALUE, Integer.MAX_VALUE, "a whole number");
    }
  }

  /** 64 bits, written signed or unsigned. */
  public static final class Key implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        return text.startsWith("-") ? Long.parseLong(text) : Long.parseUnsignedLong(text);
      } catch (NumberFormatException _) {
        throw new TypeConversionException("expected a 64-bit number, found \"" + text + "\"");
      }
    }
  }

  /** A positive number of seconds, which may have a fraction. */
  public static Duration parseSeconds(String text) {
    if (text.matches("\\d{1,9}(\\.\\d*)?|\\.\\d+") && Double.parseDouble(text) > 0) {
      return Duration.ofMillis((long) Math.ceil(Double.parseDouble(text) * 1000));
    }
    throw new TypeConversionException("expected seconds above 0, found \"" + text + "\"");
  }

  private static long parse(String text, long least, long most, String expected) {
    try {
      return new Arguments(List.of("--number=" + text), "/").integer("--number", least, most);
    } catch (BadInputException _) {
      throw new TypeConversionException("expected " + expected + ", found \"" + text + "\"");
    }
  }

  public static String bytes(long count) {
    int power = count < 1000 ? 0 : (int) Math.log10((double) count) / 3;
    double scaled = count / Math.pow(1000, power);
    return power == 0
        ? count + " B"
        : String.format(Locale.ROOT, "%.1f %cB", scaled, "kMGTPE".charAt(power - 1));
  }

  public static String seconds(double seconds) {
    return String.format(Locale.ROOT, seconds < 1 ? "%.3f s" : "%.1f s", seconds);
  }

  public static String grouped(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /** The first three, and how many more there are. */
  public static String firstFew(List<String> names) {
    String few = String.join(", ", names.subList(0, Math.min(3, names.size())));
    return names.size() > 3 ? few + " and " + (names.size() - 3) + " more" : few;
  }
}
