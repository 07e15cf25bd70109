package tessera.graph.formula;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.api.Options;
import tessera.formats.expressions.Operator;
import tessera.graph.GraphColumn;

/** The options of {@code iterate}, with each formula as text under its name. */
record Iteration(
    Map<String, String> state,
    Map<String, String> send,
    Map<String, String> merge,
    Map<String, String> update,
    Optional<String> until,
    long rounds) {
  /** The name of a message that was given none, and of the merge of those that have none. */
  static final String UNNAMED = "received";

  private static final Pattern NAMED = Pattern.compile("(?s)\\s*([A-Za-z_]\\w*)\\s*=(?!=)(.*)");

  Iteration {
    require(
        !state.containsKey(UNNAMED) && !update.containsKey(UNNAMED),
        "--state and --update take NAME=FORMULA, with a name of letters, digits and underscores");
    require(merge.isEmpty() || !send.isEmpty(), "--merge needs a --send");
    for (String name : state.keySet()) {
      require(
          state.keySet().stream().filter(name::equalsIgnoreCase).count() == 1,
          "--state " + name + ": another name differs only in case");
      require(
          !GraphColumn.isReserved(name), name + " has a meaning in formulas; choose another name");
    }
    for (String name : update.keySet()) {
      require(
          state.containsKey(name),
          "--update " + name + ": the state has only " + String.join(", ", state.keySet()));
    }
    merge.forEach(
        (name, how) -> {
          require(
              name.equals(UNNAMED) || send.containsKey(name),
              "--merge " + name + ": no message has that name");
          require(
              how.matches("sum|min|max"),
              "--merge: expected sum, min or max, found \"" + how + "\"");
        });
    if (update.isEmpty()) {
      require(send.isEmpty() && rounds < 0, "--send, --rounds and --until need an --update");
      rounds = 0;
    }
    require(rounds >= 0, "--update needs --rounds or --until, to know when to stop");
  }

  static Iteration from(Options options) {
    options.describe(
        "--state",
        "A number of each vertex and its first value, as NAME=FORMULA. It may be repeated.");
    options.describe(
        "--send", "What each edge carries from its source, as [NAME=]FORMULA. It may be repeated.");
    options.describe(
        "--merge",
        "How a vertex combines what it is sent, as [NAME=]sum|min|max; by default, sum.");
    options.describe(
        "--update", "The next value, from the state and what was received, as NAME=FORMULA.");
    options.describe("--until", "Stops after the round in which this condition holds.");
    options.describe("--rounds", "How many rounds. With --until, a limit that defaults to 1000.");
    var _ = options.text("--state");
    Optional<String> until = options.optionalText("--until");
    long rounds = options.integer("--rounds", 0, 1_000_000, until.isPresent() ? 1000 : -1);
    return new Iteration(
        byName(options, "--state"),
        byName(options, "--send"),
        byName(options, "--merge"),
        byName(options, "--update"),
        until,
        rounds);
  }

  Operator mergeOf(String message) {
    String how = merge.getOrDefault(message, merge.getOrDefault(UNNAMED, "sum"));
    return Operator.valueOf(how.toUpperCase(Locale.ROOT));
  }

  private static Map<String, String> byName(Options options, String option) {
    Map<String, String> all = new LinkedHashMap<>();
    for (String text : options.optionalTexts(option)) {
      Matcher named = NAMED.matcher(text);
      String earlier =
          named.matches() ? all.put(named.group(1), named.group(2)) : all.put(UNNAMED, text);
      require(earlier == null, "each " + option + " needs a name of its own");
    }
    return all;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new BadInputException(otherwise);
    }
  }
}
