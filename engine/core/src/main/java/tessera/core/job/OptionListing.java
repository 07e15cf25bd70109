package tessera.core.job;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.api.Job;
import tessera.api.Options;

/**
 * Finds a job's options by running its declarations with made-up values, and noting what they ask
 * for. Options that the job reads only when another one is given are not found.
 */
public final class OptionListing implements Options {
  /** An option with its kind of value, such as "--k N", and the limits on that value. */
  private record Usage(String label, String limits) {}

  private final Map<String, Usage> usages = new TreeMap<>();
  private final Map<String, String> descriptions = new HashMap<>();

  private OptionListing() {}

  /** Each option with its kind of value, and what is known of it, in the order of their names. */
  public static Map<String, String> of(Job job) {
    OptionListing listing = new OptionListing();
    String error = "";
    try {
      new Declarer(listing).declare(job);
    } catch (RuntimeException e) {
      error = "There may be more. Without real values the job said: " + e.getMessage();
    }
    Map<String, String> rows = new LinkedHashMap<>();
    listing.usages.forEach(
        (name, usage) ->
            rows.put(
                usage.label, (listing.descriptions.getOrDefault(name, "") + usage.limits).strip()));
    if (!error.isEmpty()) {
      rows.put("...", error);
    }
    return rows;
  }

  @Override
  public void describe(String name, String description) {
    descriptions.put(name, description);
  }

  @Override
  public Optional<String> choice(String name, String... choices) {
    usages.put(name, new Usage(name + " " + String.join("|", choices), ""));
    return Optional.empty();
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

  private void note(String name, String value, String limits) {
    if (!usages.containsKey(name) || !limits.isEmpty()) {
      usages.put(name, new Usage(name + value, limits.isEmpty() ? "" : " (" + limits + ")"));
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
