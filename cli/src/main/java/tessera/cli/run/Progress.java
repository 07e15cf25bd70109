package tessera.cli.run;

import static java.util.regex.Matcher.quoteReplacement;

import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import tessera.cli.command.Numbers;
import tessera.protocol.Event;
import tessera.protocol.Status;

/**
 * A job's events and progress for a person to read. A terminal shows the current step and the
 * latest round in place, with a bar and an estimate; a log gets at most one such line a second.
 */
final class Progress {
  private static final String ERASE_LINE = "\r\033[K";
  private static final String WRAP_OFF = "\033[?7l";
  private static final String WRAP_ON = "\033[?7h";
  private static final Pattern FIELD = Pattern.compile("\\{(\\w+)}");
  private static final int BAR_WIDTH = 20;
  private static final int ROUNDS_IN_ESTIMATE = 9;

  /** Heartbeats say little about a younger step. */
  private static final long LEAST_STEP_MILLIS = 700;

  private static final long LOGGED_STEP_MILLIS = 10_000;

  private final PrintStream out;
  private final boolean terminal;
  private final Deque<Double> roundSeconds = new ArrayDeque<>();
  private final Set<String> kernels = new HashSet<>();
  private long round;
  private long expectedRounds;
  private long loggedStep = -1;
  private long loggedPeriods;
  private String saved = "";
  private boolean lineOpen;
  private long nextPassingNanos = System.nanoTime();

  Progress(PrintStream out, boolean terminal) {
    this.out = out;
    this.terminal = terminal;
  }

  static Progress onStandardError() {
    return new Progress(
        System.err, System.console() != null && !"dumb".equals(System.getenv("TERM")));
  }

  void show(Event event) {
    switch (event.kind()) {
      case "round" -> passing(round(event));
      case "checkpoint" -> saved = fill(", saved up to round {round}", event);
      case "loaded" -> lasting("Loaded " + inputs(event) + fill(" in {seconds}", event));
      case "recovery" -> say("Recovered in {seconds}, from round {from_round}: {cause}", event);
      case "slow_machine" -> say("{worker} has a slow {resource}: {message}", event);
      case "fault" -> say("Fault: {cause}", event);
      case "moved" -> say("Moved partitions in {seconds}: {cause}", event);
      case "continued" -> say("Going on from round {round}, after giving way", event);
      case "cancelled" -> event.get("by").ifPresent(by -> lasting("Cancelled by " + by));
      case "note", "checkpoint_lost" -> say("{message}", event);
      case "bad_copy" -> say("Skipped a corrupt copy of a checkpoint on {holder}", event);
      case "published" -> {
        say("Published {rows} rows as version {version} of the table {table}", event);
        if (event.get("live_version").isPresent()
            && !event.get("live_version").equals(event.get("version"))) {
          say("Version {live_version} stays live", event);
        }
      }
      case "kept" ->
          say(
              event.get("columns").orElse("").isEmpty()
                  ? "Kept the graph {graph}"
                  : "Kept the graph {graph} with {columns}",
              event);
      case "done" -> {
        say("Done in {seconds}", event);
        event.get("warning").ifPresent(warning -> lasting("Warning: " + warning));
      }
      // A failure is the command's own last word, and a long wait is explained from the status.
      default -> {}
    }
  }

  /** Shows how far a long step has come: loading, a slow round, or the output. */
  void show(Status.OpenStep step) {
    if (terminal ? step.millis() < LEAST_STEP_MILLIS : !isDueInLog(step)) {
      return;
    }
    double done = step.percent() / 100.0;
    String left = done >= 0.05 && done < 1 ? estimate(step.millis() / 1e3 * (1 - done) / done) : "";
    String place = Character.toUpperCase(step.place().charAt(0)) + step.place().substring(1);
    String percent = ": " + step.percent() + "%";
    if (place.startsWith("Round") && round < expectedRounds) {
      passing(roundsBar(done) + place + percent + roundsLeft(done));
    } else if (place.startsWith("Loading")) {
      // How many steps loading takes depends on what they find.
      String line = bar(done) + place + ", step " + step.number() + percent;
      passing(left.isEmpty() ? line : line + left + " in this step");
    } else {
      passing(bar(done) + place + percent + left);
    }
  }

  private boolean isDueInLog(Status.OpenStep step) {
    long periods = step.millis() / LOGGED_STEP_MILLIS;
    boolean due = periods > (step.number() == loggedStep ? loggedPeriods : 0);
    loggedStep = step.number();
    loggedPeriods = periods;
    return due;
  }

  /** Takes note of a round, and returns its line. */
  String round(Event event) {
    round = event.get("round").map(Long::parseLong).orElse(0L);
    expectedRounds = event.get("expected_rounds").map(Long::parseLong).orElse(0L);
    // A new kernel begins another phase, of which earlier rounds say nothing.
    if (kernels.add(event.get("kernel").orElse(""))) {
      roundSeconds.clear();
    }
    roundSeconds.add(event.get("seconds").map(Double::parseDouble).orElse(0.0));
    if (roundSeconds.size() > ROUNDS_IN_ESTIMATE) {
      roundSeconds.remove();
    }
    boolean bounded = round <= expectedRounds && expectedRounds > 0;
    String prefix = bounded ? roundsBar(0) : "";
    String suffix = bounded ? " of " + expectedRounds + roundsLeft(0) : "";
    StringBuilder line = new StringBuilder(prefix + "Round " + round + suffix);
    line.append(": ").append(field(event, "seconds"));
    for (Event.Field field : event.aggregates()) {
      line.append(", ").append(field.name()).append(' ').append(shortened(field.value()));
    }
    String sent = event.get("bytes_sent").map(Long::parseLong).map(Numbers::bytes).orElse("0 B");
    return line + ", " + sent + " sent" + saved;
  }

  private String roundsBar(double doneOfNext) {
    return bar((round + doneOfNext) / expectedRounds);
  }

  /** By the median of the latest rounds, so that a stall or a cold start does not distort it. */
  private String roundsLeft(double doneOfNext) {
    double median = roundSeconds.stream().sorted().toList().get(roundSeconds.size() / 2);
    return round == expectedRounds ? "" : estimate(median * (expectedRounds - round - doneOfNext));
  }

  private String bar(double done) {
    int full = (int) (done * BAR_WIDTH);
    return terminal ? "[" + "#".repeat(full) + "-".repeat(BAR_WIDTH - full) + "] " : "";
  }

  private static String estimate(double seconds) {
    return seconds < 100
        ? ", about " + (long) Math.ceil(seconds) + " s left"
        : ", about " + Math.round(seconds / 60) + " min left";
  }

  private static String shortened(String number) {
    return number.contains(".")
        ? String.format(Locale.ROOT, "%.7g", Double.parseDouble(number))
        : number;
  }

  private static String inputs(Event event) {
    StringJoiner loaded = new StringJoiner(" and ").setEmptyValue("the job's inputs");
    if (event.get("links").isPresent()) {
      loaded.add(fill("{pages} pages and {links} links", event));
    } else if (event.get("vectors").isPresent()) {
      loaded.add(fill("{vectors} vectors of {dimensions} dimensions", event));
    } else if (event.get("records").isPresent()) {
      loaded.add(fill("{records} records", event));
    } else if (event.get("files").isPresent()) {
      loaded.add(fill("the list of {files} input files", event));
    }
    // The version is 0 if an optional table does not exist.
    if (!event.get("table_version").orElse("0").equals("0")) {
      loaded.add(fill("version {table_version} of a published table", event));
    }
    return loaded.toString();
  }

  private synchronized void passing(String line) {
    long now = System.nanoTime();
    if (now - nextPassingNanos >= 0) {
      nextPassingNanos = now + Duration.ofMillis(terminal ? 30 : 1000).toNanos();
      out.print(terminal ? ERASE_LINE + WRAP_OFF + line + WRAP_ON : line + "\n");
      out.flush();
      lineOpen = terminal;
    }
  }

  synchronized void lasting(String line) {
    clear();
    out.println(line);
  }

  synchronized void clear() {
    if (lineOpen) {
      out.print(ERASE_LINE);
      lineOpen = false;
    }
  }

  private void say(String template, Event event) {
    lasting(fill(template, event));
  }

  /** Puts the event's fields in the places of their names in braces. */
  private static String fill(String template, Event event) {
    return FIELD
        .matcher(template)
        .replaceAll(name -> quoteReplacement(field(event, name.group(1))));
  }

  private static String field(Event event, String name) {
    Optional<String> value = event.get(name);
    return switch (name) {
      case "seconds" -> value.map(Double::parseDouble).map(Numbers::seconds).orElse("? s");
      case "pages", "links", "vectors", "dimensions", "records", "files" ->
          value.map(Long::parseLong).map(Numbers::grouped).orElse("?");
      default -> value.orElse("?");
    };
  }
}
