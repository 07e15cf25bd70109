package tessera.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A job's own command-line options, written {@code --name value} or {@code --name=value}. One that
 * is missing, malformed or never asked for throws {@link BadInputException}, before the job starts.
 */
public interface Options {
  /**
   * Says what an option means, for {@code run --help}. A later description replaces an earlier one.
   */
  default void describe(String name, String description) {}

  /** Whether an option that takes no value was given. */
  boolean flag(String name);

  /** An option's value as it was written, if it was given. */
  Optional<String> optionalText(String name);

  /** As {@link #optionalText}, for an option that may be given several times. */
  default List<String> optionalTexts(String name) {
    return optionalText(name).stream().toList();
  }

  /**
   * As {@link #optionalTexts}, for what declarations must know of a file, such as how many columns
   * the result has. If the option is not given, its values are found once, when the cluster admits
   * the job, and are recorded with it. A declaration before that gets none.
   */
  default List<String> inferredTexts(String name, Function<Records.Reader, List<String>> infer) {
    return optionalTexts(name);
  }

  /** An option's value, which must be one of the choices, if it was given. */
  default Optional<String> choice(String name, String... choices) {
    Optional<String> text = optionalText(name);
    if (text.isPresent() && !List.of(choices).contains(text.get())) {
      String all = String.join(", ", choices).replaceFirst(", (?!.*, )", " or ");
      throw expected(name, all, text.get());
    }
    return text;
  }

  /** A URI, or a path made absolute from where the job was submitted. */
  Optional<String> optionalLocation(String name);

  /** A required option's value as it was written. */
  default String text(String name) {
    return optionalText(name).orElseThrow(() -> missing(name));
  }

  /** A required {@link #optionalLocation location}. */
  default String location(String name) {
    return optionalLocation(name).orElseThrow(() -> missing(name));
  }

  /** A required {@link #optionalLocation location} that may be given several times. */
  default List<String> locations(String name) {
    return List.of(location(name));
  }

  /** As {@link #locations}, for an option that may also be left out. */
  default List<String> optionalLocations(String name) {
    return optionalLocation(name).stream().toList();
  }

  /** A required whole number within bounds, which may end in K, M or B. */
  default long integer(String name, long least, long most) {
    String text = text(name);
    try {
      int power = text.isEmpty() ? 0 : "KMB".indexOf(text.charAt(text.length() - 1)) + 1;
      long digits = Long.parseLong(power == 0 ? text : text.substring(0, text.length() - 1));
      long value = Math.multiplyExact(digits, (long) Math.pow(1000, power));
      if (value >= least && value <= most) {
        return value;
      }
    } catch (NumberFormatException | ArithmeticException e) {
      // Reported below, as one out of bounds is.
    }
    throw expected(name, "a whole number from " + least + " to " + most, text);
  }

  /** A whole number within bounds, or the fallback if the option was not given. */
  default long integer(String name, long least, long most, long fallback) {
    return optionalText(name).isPresent() ? integer(name, least, most) : fallback;
  }

  /** A number within bounds, or the fallback if the option was not given. */
  default double number(String name, double least, double most, double fallback) {
    Optional<String> text = optionalText(name);
    try {
      double value = text.map(Double::parseDouble).orElse(fallback);
      if (text.isEmpty() || (value >= least && value <= most)) {
        return value;
      }
    } catch (NumberFormatException e) {
      // Reported below, as one out of bounds is.
    }
    throw expected(name, "a number from " + least + " to " + most, text.orElseThrow());
  }

  private static BadInputException missing(String name) {
    return new BadInputException("this job needs the option " + name);
  }

  private static BadInputException expected(String name, String what, String found) {
    return new BadInputException(name + ": expected " + what + ", found \"" + found + "\"");
  }
}
