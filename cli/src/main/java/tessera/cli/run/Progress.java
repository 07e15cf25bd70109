package tessera.cli.run;

import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import tessera.cli.command.Numbers;
import tessera.core.wire.Event;

/**
 * A job's events for a person to read. Rounds and checkpoints are passing news: a terminal shows
 * the latest in place, and a log gets one a second.
 */
final class Progress {
  private static final String ERASE_LINE = "\r\033[K";
  private static final String WRAP_OFF = "\033[?7l";
  private static final String WRAP_ON = "\033[?7h";

  /** What the engine reports for a round. Any other field is one of the job's aggregates. */
  private static final Pattern ROUND_FIELDS =
      Pattern.compile("round|at|bytes_sent|published_rows|.*seconds");

  private final PrintStream out;
  private final boolean terminal;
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

  private String round(Event event) {
    String sent = event.get("bytes_sent").map(Long::parseLong).map(Numbers::bytes).orElse("0 B");
    StringBuilder line = new StringBuilder("Round " + text(event, "round") + ": " + seconds(event));
    for (Event.Field field : event.fields()) {
      if (!ROUND_FIELDS.matcher(field.name()).matches() && !field.name().equals("slowest_worker")) {
        line.append(", ").append(field.name()).append(' ').append(shortened(field.value()));
      }
    }
    return line + ", " + sent + " sent" + saved;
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
