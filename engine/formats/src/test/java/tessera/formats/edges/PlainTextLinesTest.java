package tessera.formats.edges;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.FileInput;
import tessera.api.Output;
import tessera.core.input.BadRecords;
import tessera.core.input.Split;
import tessera.core.job.Arguments;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;

/** Whichever parser meets a line, the edges, their order and the bad records are the same. */
class PlainTextLinesTest {
  private static final List<String> PLAIN =
      List.of(
          "a",
          "b7",
          "12345678",
          "source",
          "target",
          "x!",
          "a#b",
          "https://example.com/a/rather/long/path?of=some&length=1",
          "caf\303\251");
  private static final List<String> ODD =
      List.of(
          "",
          "#c",
          "\\N",
          "[a,b]",
          "\"q\"",
          "!",
          "a\rb",
          "a\001",
          "caf\351",
          "a\177",
          "z".repeat(16_384),
          "z".repeat(16_385));
  private static final List<String> GAPS = List.of(" ", "\t", "  ", "\t\t", " \t");
  private static final List<String> ENDS = List.of("\r", " ", "\t", "\n", " #");
  private static final List<Output.Format> FORMATS = List.of(Output.Format.values());

  private final Random random = new Random(1);

  private final int[] menuStarts = new int[TextEdges.MENUS + 1];
  private final Queue<String> repeated = new ArrayDeque<>();
  private int hinted;
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "a, ' ', true",
    "a.tsv, '\t', true",
    "a, ' ', false",
    "a, '\t', false",
    "a.tsv, '\t', false",
    "a.tsv, ' ', false"
  })
  void plainLinesAreReadAsTheGeneralParserReadsThem(String name, String gap, boolean rows)
      throws IOException {
    Path file = directory.resolve(name);
    // Between tabs that nothing states, only a crawl may have a target that ends in a number.
    String target = name.equals("a") && gap.equals("\t") ? "http://target/" : "target";
    for (int attempt = 0; attempt < 60; attempt++) {
      int oddOneIn = 4 << (attempt % 10);
      Files.writeString(
          file,
          // The dialect is bound from so many lines.
          (pick(List.of("source", "a")) + gap + target + "\n").repeat(64)
              + Stream.generate(() -> line(gap, rows, oddOneIn))
                  .limit(attempt % 6 == 0 ? 3000 : 80)
                  .collect(Collectors.joining("\n")),
          ISO_8859_1);
      EdgeOptions options =
          EdgeOptions.NONE.withRows(rows).withOutputFormat(FORMATS.get(attempt % FORMATS.size()));
      Columns kind = random.nextBoolean() ? Columns.LINKS : Columns.WEIGHTED_LINKS;
      long splitBytes = random.nextBoolean() ? 1 << 30 : 1 + Files.size(file) / 7;

      List<String> general = read(file, options, kind, splitBytes, true);

      assertThat(read(file, options, kind, splitBytes, false))
          .isEqualTo(general)
          .hasSizeGreaterThan(1);
    }
  }

  @Test
  void skippedMenusAreReadAsTheGeneralParserReadsThemAndTheirHintsAreTrue() throws IOException {
    List<List<String>> menus =
        Stream.generate(() -> ids(random.nextInt(40) == 0 ? 1500 : random.nextInt(40)))
            .limit(400)
            .toList();
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < 8000; row++) {
      int site = (row / 20 + random.nextInt(4)) % menus.size();
      List<String> targets = new ArrayList<>(menus.get(site));
      targets.addAll(ids(random.nextInt(3)));
      if (random.nextInt(10) == 0) {
        targets.add(random.nextInt(targets.size() + 1), pick(random.nextInt(8) == 0 ? ODD : PLAIN));
      }
      targets.addFirst("https://site%d.org/%d".formatted(site, row));
      text.append(String.join(" ", targets)).append(random.nextInt(20) == 0 ? "x\n" : "\n");
    }
    Path file = Files.writeString(directory.resolve("rows"), text, ISO_8859_1);
    EdgeOptions options = EdgeOptions.NONE.withRows(true).withOutputFormat(Output.Format.PARQUET);

    List<String> general = read(file, options, Columns.LINKS, 1 << 30, true);
    assertThat(read(file, options, Columns.LINKS, 1 << 30, false)).isEqualTo(general);
    assertThat(hinted).isGreaterThan(general.size() / 3);
  }

  private List<String> ids(int count) {
    return Stream.generate(() -> pick(PLAIN)).limit(count).toList();
  }

  private String line(String gap, boolean rows, int oddOneIn) {
    int targets = !rows ? 1 : random.nextInt(200) == 0 ? 3000 : random.nextInt(8);
    StringBuilder line = new StringBuilder();
    for (int field = random.nextInt(oddOneIn) == 0 ? random.nextInt(3) : targets;
        field >= 0;
        field--) {
      // A line with many fields would otherwise never be plain.
      boolean odd = field < 8 && random.nextInt(oddOneIn) == 0;
      line.append(pick(odd ? ODD : PLAIN));
      line.append(
          field < 8 && random.nextInt(oddOneIn) == 0
              ? pick(field > 0 ? GAPS : ENDS)
              : field > 0 ? gap : "");
    }
    return line.toString();
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private List<String> read(
      Path file, EdgeOptions options, Columns kind, long splitBytes, boolean generalAlone)
      throws IOException {
    RecordFiles records = new RecordFiles(Storage.files());
    List<String> found = new ArrayList<>();
    FileInput input =
        FileInput.from(
            new Arguments(
                List.of(
                    "--input",
                    file.toString(),
                    "--max-bad-records=100000",
                    "--no-header",
                    "--comment=#"),
                "/"));
    for (Split split : records.split(input, splitBytes)) {
      List<String> targets = new ArrayList<>();
      EdgeRecords sink =
          new TextEdgeRecords(
              split,
              kind,
              options,
              FirstPassResults.NONE,
              edges -> describe(edges, targets, found));
      BadRecords bad =
          records.read(split, generalAlone ? withoutOwnParser(sink) : sink).badRecords();
      found.add(bad.count() + " bad: " + bad.report());
    }
    return found;
  }

  private void describe(TextEdges edges, List<String> targets, List<String> into) {
    for (int i = 0; i < edges.count(); i++) {
      String source =
          new String(
              edges.bytes(),
              edges.sourceStarts[i],
              edges.sourceEnds[i] - edges.sourceStarts[i],
              ISO_8859_1);
      String target =
          edges.hasTarget(i)
              ? new String(
                  edges.bytes(),
                  edges.targetStarts[i],
                  edges.targetEnds[i] - edges.targetStarts[i],
                  ISO_8859_1)
              : "";
      into.add(source + " to " + target + " weighs " + edges.weights[i]);
      if (edges.menus[i] > 0) {

        int start = menuStarts[edges.menus[i]];
        IntStream.range(0, edges.repeats[i])
            .forEach(each -> repeated.add(targets.get(start + each)));
        menuStarts[edges.menus[i]] = targets.size();
      }
      if (!repeated.isEmpty()) {
        assertThat(target).isEqualTo(repeated.remove());
        hinted++;
      }
      if (edges.hasTarget(i)) {
        targets.add(target);
      }
    }
  }

  private static RecordSink withoutOwnParser(RecordSink sink) {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("inFrontOf") ? arguments[0] : method.invoke(sink, arguments);
    return (RecordSink)
        Proxy.newProxyInstance(
            RecordSink.class.getClassLoader(), new Class<?>[] {RecordSink.class}, handler);
  }
}
