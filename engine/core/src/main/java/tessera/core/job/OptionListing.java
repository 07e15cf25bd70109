package tessera.core.job;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import tessera.api.Job;
import tessera.api.Options;

/**
 * Finds a job's options by running its declarations with made-up values, and noting what they ask
 * for. Options that the job reads only when another one is given are not found.
 */
public final class OptionListing implements Options {
  private final Map<String, String> descriptions = new LinkedHashMap<>();

  private OptionListing() {}

  /** Each option with its kind of value, such as "--k N", and what is known of it. */
  public static Map<String, String> of(Job job) {
    OptionListing listing = new OptionListing();
    try {
      Declarer declarer = new Declarer(listing);
      job.declare(declarer, listing);
      declarer.close();
    } catch (RuntimeException e) {
      listing.descriptions.put(
          "...", "there may be more; without real values the job said: " + e.getMessage());
    }
    return listing.descriptions;
  }

  @Override
  public boolean flag(String name) {
    note(name, "", "");
    return false;
  }

  @Override
  public Optional<String> optionalText(String name) {
    note(name, " TEXT", "");
    return Optional.empty();
  }

  @Override
  public Optional<String> optionalLocation(String name) {
    note(name, " PATH", "");
    return Optional.empty();
  }

  @Override
  public String text(String name) {
    note(name, " TEXT", "required");
    return "1";
  }

  @Override
  public String location(String name) {
    note(name, " PATH", "required");
    return "/" + name;
  }

  @Override
  public long integer(String name, long least, long most) {
    note(name, " N", "required; " + range(least, most));
    return least;
  }

  @Override
  public long integer(String name, long least, long most, long fallback) {
    note(name, " N", range(least, most) + (fallback < least ? "" : "; by default " + fallback));
    return fallback;
  }

  @Override
  public double number(String name, double least, double most, double fallback) {
    note(
        name,
        " X",
        range(least, most) + (fallback >= least ? "; by default " + plain(fallback) : ""));
    return fallback;
  }

  private void note(String name, String value, String description) {
    boolean seen =
        descriptions.keySet().stream().anyMatch(key -> (key + " ").startsWith(name + " "));
    if (!seen || !description.isEmpty()) {
      descriptions.keySet().removeIf(key -> (key + " ").startsWith(name + " "));
      descriptions.put(name + value, description);
    }
  }

  private static String range(double least, double most) {
    if (least <= Integer.MIN_VALUE && most >= Integer.MAX_VALUE) {
      return "any number";
    }
    return most >= Integer.MAX_VALUE ? "from " + plain(least) : plain(least) + " to " + plain(most);
  }

  private static String plain(double number) {
    return Double.isFinite(number)
            && Math.abs(number) < 1e15
            && (number == 0 || Math.abs(number) > 1e-6)
        ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
        : Double.toString(number);
  }
}
