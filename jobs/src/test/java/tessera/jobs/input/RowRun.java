package tessera.jobs.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.api.Output.Compression;
import tessera.formats.Storage;
import tessera.graph.saved.Import;
import tessera.jobs.components.Components;
import tessera.jobs.dedup.Dedup;
import tessera.jobs.inlinks.Inlinks;
import tessera.jobs.input.TableRow.Step;
import tessera.jobs.kmeans.KMeans;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.paths.Paths;
import tessera.jobs.wordcount.WordCount;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** Takes the steps of one row. */
final class RowRun {
  private static final Map<String, Supplier<Job>> JOBS =
      Map.of(
          "read", PrintGraph::new,
          "pagerank", PageRank::new,
          "components", Components::new,
          "paths", Paths::new,
          "inlinks", Inlinks::new,
          "import", Import::new,
          "kmeans", KMeans::new,
          "dedup", Dedup::new,
          "wordcount", WordCount::new);
  private static final Pattern WORD = Pattern.compile("\"([^\"]*)\"|'([^']*)'|(\\S+)");
  private static final Pattern REPEATED = Pattern.compile("([0-9]+) times: (.*)");

  private final Saving saving;
  private final Map<String, byte[]> files = new TreeMap<>();
  private @Nullable JobResult result;
  private String refusal = "";
  private boolean checked = true;

  RowRun(Saving saving) {
    this.saving = saving;
  }

  void run(TableRow row) throws IOException {
    for (Step step : row.steps()) {
      try {
        take(step);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "%s (%s, %s): %s".formatted(step.place(), row.name(), saving, e.getMessage()), e);
      }
    }
    assertThat(checked).as("%s checks its last job", row.name()).isTrue();
  }

  private void take(Step step) throws IOException {
    switch (step.verb()) {
      case "file" -> write(step, saving);
      case "bytes" -> write(step, Saving.AS_WRITTEN);
      case "wat" ->
          files.put(
              step.rest(),
              step.below().stream().map(RowRun::watRecord).collect(joining()).getBytes(UTF_8));
      case "copy" -> {
        List<String> names = words(step.rest());
        copy(InputTablesTest.TABLES.resolve("files").resolve(names.getFirst()), names.getLast());
      }
      case "delete" -> assertThat(files.keySet().removeIf(isAt(step.rest()))).isTrue();
      case "save" -> {
        JobResult done = done();
        files.keySet().removeIf(isAt(step.rest()));
        done.fileNames().forEach(name -> files.put(step.rest() + "/" + name, done.file(name)));
      }
      case "graph" ->
          assertThat(PrintGraph.graphOf(done()))
              .containsExactlyInAnyOrderElementsOf(expectedWords(step));
      case "ids" ->
          assertThat(done().byKey().keySet().stream().map(Escapes::encode))
              .containsExactlyInAnyOrderElementsOf(expectedWords(step));
      case "values" -> checkValues(step);
      case "lines" ->
          assertThat(done().lines())
              .containsExactlyInAnyOrderElementsOf(
                  new String(text(step.rest(), step.below()), UTF_8).lines().toList());
      case "centroid" ->
          assertThat(floatsOf(done().file("centroids.fvecs"))).isEqualTo(step.rest());
      case "note" -> checkWords(String.join("\n", done().notes()), step);
      case "refused" -> {
        checked = true;
        assertThat(result == null ? null : result.lines()).as("the job's output").isNull();
        checkWords(refusal, step);
      }
      default -> runJob(step);
    }
  }

  private void runJob(Step step) {
    assertThat(checked).as("the job before was checked").isTrue();
    checked = false;
    Supplier<Job> job = requireNonNull(JOBS.get(step.verb()), "unknown verb");
    JobTester tester = new JobTester().crashRuns(0).workers(2).partitions(2);
    files.forEach(tester::file);
    try {
      result = tester.run(job, words(step.rest()).toArray(String[]::new));
    } catch (BadInputException e) {
      result = null;
      refusal = String.valueOf(e.getMessage());
    }
  }

  private JobResult done() {
    checked = true;
    if (result == null) {
      throw new AssertionError("the job was refused: " + refusal);
    }
    return result;
  }

  private static void checkWords(String message, Step step) {
    for (String word : words(step.rest())) {
      if (word.startsWith("!")) {
        assertThat(message).doesNotContain(word.substring(1));
      } else {
        assertThat(message).contains(word);
      }
    }
  }

  private void checkValues(Step step) {
    Map<String, Double> expected = new TreeMap<>();
    for (String pair : expectedWords(step)) {
      int sign = pair.lastIndexOf('=');
      expected.put(
          new String(Escapes.decode(pair.substring(0, sign)), UTF_8),
          Double.valueOf(pair.substring(sign + 1)));
    }
    Map<String, String> found = done().byKey();
    assertThat(found).containsOnlyKeys(expected.keySet());
    expected.forEach(
        (id, value) -> assertThat(Double.valueOf(found.get(id))).isCloseTo(value, within(1e-12)));
  }

  /** The elements of a file of one vector. */
  private static String floatsOf(byte[] fvecs) {
    FloatBuffer floats = ByteBuffer.wrap(fvecs).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
    return IntStream.range(1, floats.limit())
        .mapToObj(i -> Float.toString(floats.get(i)))
        .collect(joining(" "));
  }

  private void write(Step step, Saving how) throws IOException {
    String[] halves = (step.rest() + ": ").split(": ", 2);
    String name = halves[0];
    byte[] content = how.save(name, text(halves[1].replaceFirst(": $", ""), step.below()));
    files.put(name, step.verb().equals("file") ? compressed(name, content) : content);
  }

  private static byte[] text(String inline, List<String> below) {
    return Escapes.decode(
        inline
            + below.stream().flatMap(RowRun::repeat).map(line -> line + "\n").collect(joining()));
  }

  private static Stream<String> repeat(String line) {
    Matcher repeated = REPEATED.matcher(line);
    return repeated.matches()
        ? IntStream.range(0, Integer.parseInt(repeated.group(1)))
            .mapToObj(i -> repeated.group(2).replace("{i}", Integer.toString(i)))
        : Stream.of(line);
  }

  private static byte[] compressed(String name, byte[] content) throws IOException {
    if (!name.matches(".*\\.(gz|gzip|zst)")) {
      return content;
    }
    Compression compression = name.endsWith(".zst") ? Compression.ZSTD : Compression.GZIP;
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (OutputStream out = Storage.output().compress(compression, file)) {
      out.write(content);
    }
    return file.toByteArray();
  }

  private static String watRecord(String urlAndHtml) {
    String json =
        """
        {"Envelope":{"WARC-Header-Metadata":{"WARC-Type":"response","WARC-Target-URI":"%s"},\
        "Payload-Metadata":{"HTTP-Response-Metadata":{"Response-Message":{"Status":"200"},\
        "HTML-Metadata":%s}}}}"""
            .formatted((Object[]) urlAndHtml.split(" ", 2));
    return "WARC/1.0\r\nWARC-Type: metadata\r\nContent-Type: application/json\r\nContent-Length: "
        + json.getBytes(UTF_8).length
        + "\r\n\r\n"
        + json
        + "\r\n\r\n";
  }

  private void copy(Path source, String name) throws IOException {
    try (Stream<Path> tree = Files.walk(source)) {
      for (Path file : tree.filter(Files::isRegularFile).toList()) {
        files.put(
            Path.of(name).resolve(source.relativize(file)).toString(), Files.readAllBytes(file));
      }
    }
  }

  private static Predicate<String> isAt(String path) {
    return name -> name.equals(path) || name.startsWith(path + "/");
  }

  /** Splits options as a shell does. */
  private static List<String> words(String line) {
    return WORD.matcher(line)
        .results()
        .map(word -> word.group(word.start(1) >= 0 ? 1 : word.start(2) >= 0 ? 2 : 3))
        .toList();
  }

  private static List<String> expectedWords(Step step) {
    return Stream.concat(Stream.of(step.rest()), step.below().stream().flatMap(RowRun::repeat))
        .flatMap(line -> Stream.of(line.split(" ", -1)))
        .filter(word -> !word.isEmpty())
        .toList();
  }
}
