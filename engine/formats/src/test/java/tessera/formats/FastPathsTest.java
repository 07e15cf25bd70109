package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;

/**
 * Lines of numbers have two fast loops, a slow one for the lines that those leave, and the general
 * reader of columns. Which of them meets a line depends on the line before it and on the splits.
 */
@Tag("slow")
class FastPathsTest {
  private static final List<String> FIELDS =
      List.of(
          "1",
          "1",
          "2",
          "22",
          "22",
          "3",
          "007",
          "12345678",
          "1234567890123456789",
          "18446744073709551616",
          "0.5",
          "4.0",
          "1e2",
          "-3",
          "x",
          "");
  private static final List<String> GAPS =
      List.of(" ", " ", "\t", "\t", "\t", "\t\t", " \t", "\t ", "  ");
  private static final List<String> ENDS =
      List.of("", "", "", "", "\t", " ", "\r", "\t\r", "\t\t", " #", "\t# 5", "#");

  private final Random random = new Random(1);

  private record Outcome(List<String> edges, long bad) {}

  @ParameterizedTest
  @ValueSource(strings = {"a", "a.tsv"})
  void aLineIsReadAloneAsItIsAfterAnyOther(String name) throws IOException {
    for (int file = 0; file < 300; file++) {
      List<String> lines = Stream.generate(() -> line(GAPS, ENDS)).limit(30).toList();
      for (EdgeOptions options :
          List.of(
              EdgeOptions.NONE,
              EdgeOptions.NONE.withRelativeWeights(),
              EdgeOptions.NONE.savingWeights())) {
        // With splits of a few bytes, each line is the first of its split.
        assertThat(read(name, lines, options, 1 << 20))
            .as("%s", lines)
            .isEqualTo(read(name, lines, options, 2));
      }
    }
  }

  /**
   * The general reader has no comments within a line, and splits a line with tabs only at those.
   */
  @ParameterizedTest
  @CsvSource({"a, ' '", "a, '\t'", "a.tsv, '\t'", "a.tsv, ' '"})
  void theFastLoopsAgreeWithTheGeneralReader(String name, String gap) throws IOException {
    for (int file = 0; file < 300; file++) {
      List<String> lines =
          Stream.generate(() -> line(List.of(gap, gap, gap + " "), List.of("", "", "\r", gap)))
              .filter(
                  line ->
                      line.strip().split(name.equals("a") || gap.equals(" ") ? "\\s+" : "\t").length
                          <= 3)
              .limit(30)
              .toList();
      // Two tabs in the first line would otherwise bind tabs alone.
      String blanks = name.equals("a") ? "--separator=space" : "--no-header";
      assertThat(read(name, lines, EdgeOptions.NONE, 1 << 20, blanks))
          .as("%s", lines)
          .isEqualTo(read(name, lines, EdgeOptions.NONE, 1 << 20, "--columns=0,1,2", blanks));
    }
  }

  private String line(List<String> gaps, List<String> ends) {
    StringBuilder line = new StringBuilder(pick(FIELDS.subList(0, 10)));
    for (int more = random.nextInt(10) == 0 ? random.nextInt(4) : 1 + random.nextInt(2);
        more > 0;
        more--) {
      line.append(pick(gaps)).append(pick(FIELDS));
    }
    return line + pick(ends);
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Outcome read(
      String name, List<String> lines, EdgeOptions options, long splitBytes, String... more)
      throws IOException {
    EdgeReader reader =
        Storage.links(new OneFile((String.join("\n", lines) + "\n").getBytes(UTF_8)), options);
    FileInput input =
        Read.input(
            name,
            Stream.concat(Stream.of("--max-bad-records=1M"), Stream.of(more))
                .toArray(String[]::new));
    List<String> edges = new ArrayList<>();
    long bad = 0;
    for (Split split : reader.split(input, splitBytes)) {
      EdgeReader.Sink sink =
          (sources, targets, weights, count) ->
              IntStream.range(0, count)
                  .forEach(i -> edges.add(sources[i] + " " + targets[i] + " " + weights[i]));
      bad += reader.read(split, Columns.WEIGHTED_LINKS, sink).badRecords().count();
    }
    return new Outcome(edges, bad);
  }
}
