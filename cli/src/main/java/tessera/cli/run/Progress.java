package tessera.cli.run;

import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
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
  private static final int BAR_WIDTH = 20;
  private static final int ROUNDS_IN_ESTIMATE = 9;

  /** Heartbeats say little about a younger step. */
  private static final long LEAST_STEP_MILLIS = 700;

  private static final long LOGGED_STEP_MILLIS = 10_000;

  private final PrintStream out;
  private final boolean terminal;
  private final Deque<Double> roundSeconds = new ArrayDeque<>();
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
      case "checkpoint" -> saved = ", saved up to round " + text(event, "round");
      case "loaded" -> lasting("Loaded " + inputs(event) + " in " + seconds(event));
      case "recovery" ->
          lasting(
              "Recovered in %s, from round %s: %s"
                  .formatted(seconds(event), text(event, "from_round"), text(event, "cause")));
      case "slow_machine" ->
          lasting(
              "%s has a slow %s: %s"
                  .formatted(
                      text(event, "worker"), text(event, "resource"), text(event, "message")));
      case "fault" -> lasting("Fault: " + text(event, "cause"));
      case "moved" ->
          lasting("Moved partitions in " + seconds(event) + ": " + text(event, "cause"));
      case "note", "checkpoint_lost" -> lasting(text(event, "message"));
      case "bad_copy" ->
          lasting("Skipped a corrupt copy of a checkpoint on " + text(event, "holder"));
      case "published" ->
          lasting(
              "Published %s rows as version %s of the table %s"
                  .formatted(text(event, "rows"), text(event, "version"), text(event, "table")));
      case "done" -> lasting("Done in " + seconds(event));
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
    Optional<Double> left =
        Optional.of(step.millis() / 1000.0 * (1 - done) / done)
            .filter(_ -> done >= 0.05 && done < 1);
    String place = Character.toUpperCase(step.place().charAt(0)) + step.place().substring(1);
    if (place.startsWith("Round") && round < expectedRounds) {
      passing(roundsBar(done) + place + ": " + step.percent() + "%" + roundsLeft(done));
    } else if (place.startsWith("Loading")) {
      // How many steps loading takes depends on what they find.
      String line =
          "%s%s, step %d: %d%%".formatted(bar(done), place, step.number(), step.percent());
      passing(line + left.map(seconds -> estimate(seconds) + " in this step").orElse(""));
    } else {
      passing(
          bar(done)
              + place
              + ": "
              + step.percent()
              + "%"
              + left.map(Progress::estimate).orElse(""));
    }
  }

  private boolean isDueInLog(Status.OpenStep step) {
    long periods = step.millis() / LOGGED_STEP_MILLIS;
    boolean due = periods > (step.number() == loggedStep ? loggedPeriods : 0);
    loggedStep = step.number();
    loggedPeriods = periods;
    return due;
  }

  private String round(Event event) {
    round = event.get("round").map(Long::parseLong).orElse(0L);
    expectedRounds = event.get("expected_rounds").map(Long::parseLong).orElse(0L);
    roundSeconds.add(event.get("seconds").map(Double::parseDouble).orElse(0.0));
    if (roundSeconds.size() > ROUNDS_IN_ESTIMATE) {
      roundSeconds.remove();
    }
    boolean bounded = round <= expectedRounds && expectedRounds > 0;
    StringBuilder line =
        new StringBuilder(
            bounded
                ? "%sRound %d of %d%s".formatted(roundsBar(0), round, expectedRounds, roundsLeft(0))
                : "Round " + round);
    line.append(": ").append(seconds(event));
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
    List<String> loaded = new ArrayList<>();
    if (event.get("links").isPresent()) {
      loaded.add(count(event, "pages") + " pages and " + count(event, "links") + " links");
    } else if (event.get("vectors").isPresent()) {
      loaded.add(
          count(event, "vectors") + " vectors of " + count(event, "dimensions") + " dimensions");
    } else if (event.get("records").isPresent()) {
      loaded.add(count(event, "records") + " records");
    } else if (event.get("files").isPresent()) {
      loaded.add("the list of " + count(event, "files") + " input files");
    }
    // The version is 0 if an optional table does not exist.
    event
        .get("table_version")
        .filter(version -> !version.equals("0"))
        .ifPresent(version -> loaded.add("version " + version + " of a published table"));
    return loaded.isEmpty() ? "the job's inputs" : String.join(" and ", loaded);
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

  private static String text(Event event, String name) {
    return event.get(name).orElse("?");
  }

  private static String count(Event event, String name) {
    return event.get(name).map(Long::parseLong).map(Numbers::grouped).orElse("?");
  }

  private static String seconds(Event event) {
    return event.get("seconds").map(Double::parseDouble).map(Numbers::seconds).orElse("? s");
  }
}
