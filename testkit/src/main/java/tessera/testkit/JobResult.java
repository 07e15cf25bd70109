package tessera.testkit;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.SortedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.protocol.Event;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;

/** What a job that finished has left. */
public final class JobResult {
  private static final Pattern NAMED_PART = Pattern.compile("([a-z][a-z0-9_]*)-part-[0-9]{5}.*");

  private final SortedMap<String, byte[]> files;
  private final List<Event> events;

  JobResult(SingleJobRun.Ending ending) {
    files = ending.files();
    events = ending.events();
  }

  /** The lines that the kernels wrote to the main output, sorted as text. */
  public List<String> lines() {
    return Lines.ofParts(files);
  }

  /** The lines of a named output, sorted as text. */
  public List<String> lines(String output) {
    return Lines.ofParts(files, output + "-part-");
  }

  /** The rest of each line by its first field: for a graph job, each page's value by its id. */
  public Map<String, String> byKey() {
    boolean tsv =
        files.keySet().stream().anyMatch(name -> name.startsWith("part-") && name.contains(".tsv"));
    Map<String, String> values = new LinkedHashMap<>();
    for (String line : lines()) {
      String[] halves = line.split(tsv || line.contains("\t") ? "\t" : " ", 2);
      if (values.put(halves[0], halves.length > 1 ? halves[1] : "") != null) {
        throw new IllegalStateException("more than one line starts with " + halves[0]);
      }
    }
    return values;
  }

  /** The names of all the output's files, in order. */
  public List<String> fileNames() {
    return List.copyOf(files.keySet());
  }

  /** A file of the output, such as one that the program wrote. */
  public byte[] file(String name) {
    byte[] content = files.get(name);
    if (content == null) {
      throw new NoSuchElementException("the output has no " + name + ", only " + files.keySet());
    }
    return content.clone();
  }

  /** How many numbered rounds ran. */
  public int rounds() {
    return eventsOf("round").size();
  }

  /** What the program told whoever watched it. */
  public List<String> notes() {
    return eventsOf("note").stream().flatMap(event -> event.get("message").stream()).toList();
  }

  /** What the job's {@code done} event says of a result that falls short. */
  public Optional<String> warning() {
    return eventsOf("done").stream().flatMap(event -> event.get("warning").stream()).findFirst();
  }

  private List<Event> eventsOf(String kind) {
    return events.stream().filter(event -> event.kind().equals(kind)).toList();
  }

  void requireSameAs(JobResult clean, Tolerance tolerance) {
    requireSame("the output", lines(), clean.lines(), tolerance);
    requireSame("the list of outputs", namedOutputs(), clean.namedOutputs(), Tolerance.NONE);
    for (String name : namedOutputs()) {
      requireSame("the output " + name, lines(name), clean.lines(name), tolerance);
    }
    requireSame("the list of files", otherFiles(), clean.otherFiles(), Tolerance.NONE);
    for (String name : otherFiles()) {
      if (!Arrays.equals(file(name), clean.file(name))) {
        requireSame(name, linesOf(name), clean.linesOf(name), tolerance);
      }
    }
  }

  private List<String> namedOutputs() {
    return files.keySet().stream()
        .map(NAMED_PART::matcher)
        .filter(Matcher::matches)
        .map(part -> part.group(1))
        .distinct()
        .toList();
  }

  /** Without {@code _SUCCESS}, which names its own run. */
  private List<String> otherFiles() {
    return files.keySet().stream()
        .filter(name -> !name.startsWith("part-") && !name.equals("_SUCCESS"))
        .filter(NAMED_PART.asMatchPredicate().negate())
        .toList();
  }

  /** Keeps every byte, so that files that are not text still differ. */
  private List<String> linesOf(String name) {
    return List.of(new String(file(name), StandardCharsets.ISO_8859_1).split("\n", -1));
  }

  private static void requireSame(
      String what, List<String> lines, List<String> due, Tolerance tolerance) {
    for (int i = 0; i < Math.min(lines.size(), due.size()); i++) {
      if (!tolerance.accepts(lines.get(i), due.get(i))) {
        throw new AssertionError(
            "%s has \"%s\" in place of \"%s\"".formatted(what, lines.get(i), due.get(i)));
      }
    }
    if (lines.size() != due.size()) {
      throw new AssertionError(
          "%s has %d lines in place of %d".formatted(what, lines.size(), due.size()));
    }
  }
}
