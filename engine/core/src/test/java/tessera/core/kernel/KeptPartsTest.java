package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.core.job.RoundReport;
import tessera.protocol.encoding.Bytes;

class KeptPartsTest {
  private static final Output OUTPUT = new Output("/out", false, Output.Format.TEXT);
  private static final Consumer<Output.Lines> FIRST =
      lines -> lines.add(-1).addUnsigned(-1).add(0.0).add("é").endLine();

  private final FakeWorkers workers = new FakeWorkers(2, _ -> {});

  private record Other(Consumer<Output.Lines> lines, String text) {}

  @Test
  void theSameLinesAreNotWrittenAgainHoweverOftenTheRoundRuns() {
    write("-a", FIRST);
    assertThat(write("-b", FIRST)).isEqualTo(Map.of(0, "-a"));
    assertThat(write("-c", FIRST)).isEqualTo(Map.of(0, "-a"));
    assertThat(workers.files.committed).containsOnlyKeys("part-00000-a");
  }

  @Test
  void aKeptPartIsReportedWithTheChecksumOfItsFile() {
    write("-a", lines -> pairs(lines, 1, 2, 3, 4));
    RoundReport again = report("-b", lines -> pairs(lines, 3, 4, 1, 2));
    byte[] file = "1 2\n3 4\n".getBytes(StandardCharsets.UTF_8);
    assertThat(again.checksums()).containsExactly(Bytes.checksum(file, file.length));
  }

  @Test
  void linesMayChangePlacesButFieldsMayNot() {
    write("-a", lines -> pairs(lines, 1, 2, 3, 4));
    assertThat(write("-b", lines -> pairs(lines, 3, 4, 1, 2))).isNotEmpty();
    assertThat(write("-c", lines -> pairs(lines, 1, 4, 3, 2))).isEmpty();
  }

  @Test
  void linesKeepTheirOrderIfTheKernelAlsoSendsUpdates() {
    LongTable[] rows = new LongTable[1];
    FakeWorkers numbering =
        new FakeWorkers(
            2, tables -> rows[0] = tables.longs("rows", Partitioner.hash(), Merge.max()));
    Function<List<Long>, Map<Integer, String>> keptAfter =
        keys ->
            numbering
                .round(
                    partition -> {
                      for (long key : keys) {
                        partition.of(OUTPUT).add(key).endLine();
                        partition.of(rows[0]).put(key, keys.indexOf(key));
                      }
                    })
                .outcome()
                .keptParts();

    assertThat(keptAfter.apply(List.of(1L, 2L))).isEmpty();
    numbering.partSuffix = "-b";
    assertThat(keptAfter.apply(List.of(1L, 2L))).isNotEmpty();
    assertThat(keptAfter.apply(List.of(2L, 1L))).isEmpty();
  }

  @Test
  void linesKeepTheirOrderIfTheJobHasAnotherOutput() {
    List<Output> outputs = List.of(OUTPUT, OUTPUT);
    assertThat(keptAfterSwappingLines(outputs, OUTPUT)).isEmpty();
  }

  @Test
  void binaryRecordsKeepTheirOrder() {
    Output binary = new Output("/out", false, Output.Format.BINARY);
    assertThat(keptAfterSwappingLines(List.of(binary), binary)).isEmpty();
  }

  private Map<Integer, String> keptAfterSwappingLines(List<Output> declared, Output output) {
    workers.outputs = declared;
    workers.startEpoch(2);
    workers.round(partition -> pairs(partition.of(output), 1, 2, 3, 4));
    workers.partSuffix = "-b";
    return workers
        .round(partition -> pairs(partition.of(output), 3, 4, 1, 2))
        .outcome()
        .keptParts();
  }

  @Test
  void aLaterRoundWithTheSameLinesGetsAFileOfItsOwn() {
    write("-a", FIRST);
    workers.writingRound++;
    assertThat(write("-b", FIRST)).isEmpty();
    assertThat(workers.files.committed).containsOnlyKeys("part-00000-a", "part-00000-b");
  }

  @Test
  void aPartThatIsTooLargeForMemoryIsKeptToo() {
    write("-a", lines -> many(lines, 1));
    assertThat(write("-b", lines -> many(lines, 1))).isEqualTo(Map.of(0, "-a"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, Integer.MAX_VALUE})
  void aLargePartThatDiffersAtItsEndIsWrittenInFullEvenIfTheLocalDiskFills(int writesLeft) {
    write("-a", lines -> many(lines, 1));
    workers.files.temporaryWritesLeft = writesLeft;

    assertThat(write("-b", lines -> many(lines, 2))).isEmpty();

    assertThat(workers.files.committed.get("part-00000-b"))
        .isEqualTo(workers.files.committed.get("part-00000-a").replace("last 1", "last 2"));
  }

  @Test
  void bytesAreCopiedAsTheyAreHoweverLong() {
    String text = "0123456789é".repeat(50_000);
    byte[] padded = ("<" + text + ">").getBytes(StandardCharsets.UTF_8);
    write("-a", lines -> lines.add(7).add(padded, 1, padded.length - 2).add(padded, 0, 0).add(8));
    assertThat(workers.files.committed.get("part-00000-a")).isEqualTo("7 " + text + "  8\n");
  }

  /** About 3 MB, with one field that is longer than any buffer. */
  private static void many(Output.Lines lines, int last) {
    for (int i = 0; i < 80_000; i++) {
      lines.add(i).add(1.0 / i).add("x".repeat(i == 50_000 ? 400_000 : i % 20)).endLine();
    }
    lines.add("last").add(last).endLine();
  }

  @ParameterizedTest
  @MethodSource
  void otherLinesAreWrittenInFull(Other other) {
    write("-a", FIRST);
    assertThat(write("-b", other.lines)).isEmpty();
    assertThat(workers.files.committed.getOrDefault("part-00000-b", "")).isEqualTo(other.text);
  }

  static Stream<Other> otherLinesAreWrittenInFull() {
    String most = "18446744073709551615";
    return Stream.of(
        new Other(_ -> {}, ""),
        new Other(lines -> lines.add(-1).endLine(), "-1\n"),
        new Other(FIRST.andThen(FIRST), ("-1 " + most + " 0.0 é\n").repeat(2)),
        new Other(lines -> lines.add(-1).add(-1).add(0.0).add("é").endLine(), "-1 -1 0.0 é\n"),
        new Other(
            lines -> lines.add(-1).addUnsigned(-1).add(-0.0).add("é").endLine(),
            "-1 " + most + " -0.0 é\n"),
        new Other(
            lines -> lines.add(-1).addUnsigned(-1).add(0.0).add("e").endLine(),
            "-1 " + most + " 0.0 e\n"));
  }

  private static void pairs(Output.Lines lines, long... fields) {
    for (int i = 0; i < fields.length; i += 2) {
      lines.add(fields[i]).add(fields[i + 1]).endLine();
    }
  }

  private Map<Integer, String> write(String suffix, Consumer<Output.Lines> lines) {
    return report(suffix, lines).outcome().keptParts();
  }

  private RoundReport report(String suffix, Consumer<Output.Lines> lines) {
    workers.partSuffix = suffix;
    return workers.round(
        partition -> {
          if (partition.index() == 0) {
            lines.accept(partition.of(OUTPUT));
          }
        });
  }
}
