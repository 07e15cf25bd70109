package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.FileInput;
import tessera.api.Points;
import tessera.core.input.Split;
import tessera.core.listing.ListedFiles;
import tessera.core.listing.Lister;
import tessera.core.spi.FileStore;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.vectors.PointTable;
import tessera.protocol.Volumes;

/** An input's dialect is bound once, from few files, and holds in every split. */
class InputBindingTest {
  @TempDir Path directory;

  private final ObservedStore store = new ObservedStore();

  @Test
  void oneLongFileIsOpenedForEachSuffix() throws IOException {
    for (int part = 0; part < 100; part++) {
      Files.writeString(directory.resolve("part-%d.%d".formatted(part, part)), "1;2\n".repeat(64));
      Files.writeString(directory.resolve("part-%d.csv".formatted(part)), "1,2\n".repeat(64));
    }

    List<Split> splits = bind(store);

    assertThat(store.calls).filteredOn("open"::equals).hasSize(2);
    assertThat(splits)
        .hasSize(200)
        .allMatch(
            split ->
                split.dialect().orElseThrow().separator()
                    == (split.location().endsWith(".csv") ? ',' : ';'));
  }

  @Test
  void fewOfManyShortFilesAreOpened() throws IOException {
    for (int part = 0; part < 100; part++) {
      Files.writeString(directory.resolve("part-" + part), "1;2\n");
    }

    assertThat(bind(store)).allMatch(split -> split.dialect().orElseThrow().separator() == ';');
    assertThat(store.calls).filteredOn("open"::equals).hasSize(8);
  }

  @Test
  void recordedBindingOutlastsTheFileThatItCameFrom() throws IOException {
    Path first = Files.writeString(directory.resolve("a"), "1|2\n");
    Files.writeString(directory.resolve("b"), "3|4\n");
    Lister lister = new Lister(store, /* ownStaging= */ "");
    var _ = lister.filesOf(new Lister.Source(directory.toString(), Optional.empty()));
    ListedFiles firstLoad = listed(lister);
    List<Split> splits = bind(firstLoad);
    Files.delete(first);

    ListedFiles reload = listed(lister);
    reload.recall(firstLoad.bindings());

    assertThat(bind(reload)).isEqualTo(splits).allMatch(split -> split.dialect().isPresent());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a;1.5;2.5\nb;3.5;4.5\n", "2 2\n# 1.5 2.5\nb 3.5 4.5\n"})
  void readerOfVectorsOpensItsFileOnlyToReadIt(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("vectors.txt"), text);
    Points points = new Points(0, "vectors", FileInput.of(file.toString()), false);
    Supplier<PointTable> table = () -> new PointTable(points, store, InlineWorkers.localFiles());
    var recorded = new InlineWorkers<>(table, 1).load(Optional.empty(), 0);
    store.calls.clear();

    new InlineWorkers<>(table, 1).load(Optional.of(recorded), 0);

    assertThat(recorded.counts()).containsEntry("vectors", 2L).containsEntry("dimensions", 2L);
    assertThat(store.calls).filteredOn("open"::equals).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sku\t[%s]\n", "sku,\"[%s]\"\n"})
  void listThatIsLongerThanTheFirstLinesIsOneVector(String form) throws IOException {
    String line = form.formatted(String.join(",", Collections.nCopies(3072, "0.123456789012")));
    Path file = Files.writeString(directory.resolve("vectors.txt"), line.repeat(2));
    Points points = new Points(0, "vectors", FileInput.of(file.toString()), false);
    Supplier<PointTable> table = () -> new PointTable(points, store, InlineWorkers.localFiles());

    assertThat(new InlineWorkers<>(table, 1).load(Optional.empty(), 0).counts())
        .containsEntry("vectors", 2L)
        .containsEntry("dimensions", 3072L);
  }

  /** The text is longer than a reader's buffer, so that copies lie across its ends too. */
  @ParameterizedTest
  @CsvSource({
    "a.csv, ',', false, url",
    "a.tsv, '\t', false, url",
    "a, ' ', false, über",
    "a, ' ', true, u"
  })
  void copiesOfTheHeaderAreSkippedInAnySplit(String name, String gap, boolean rows, String first)
      throws IOException {
    Random random = new Random(1);
    String header = first + gap + "link";
    StringBuilder text = new StringBuilder(header + "\n");
    List<String> expected = new ArrayList<>();
    while (text.length() < 600_000) {
      String target = List.of("links", "lin", "url").get(random.nextInt(3));
      expected.add(target);
      text.append(first).append(gap).append(target).append('\n');
      text.append(random.nextBoolean() ? "\ufeff" : "").append(header);
      text.append(random.nextBoolean() ? "\r\n" : "\n");
    }
    EdgeReader reader =
        Storage.links(
            new OneFile(text.toString().getBytes(UTF_8)), EdgeOptions.NONE.withRows(rows));

    for (int splitBytes : new int[] {20_011, 1 << 30}) {
      List<String> targets = new ArrayList<>();
      for (Split split : reader.split(Read.input(name, "--header"), splitBytes)) {
        var _ =
            reader.readText(
                split,
                Columns.LINKS,
                edges -> {
                  for (int i = 0; i < edges.count(); i++) {
                    int start = edges.targetStarts[i];
                    targets.add(
                        new String(edges.bytes(), start, edges.targetEnds[i] - start, UTF_8));
                  }
                });
      }
      assertThat(targets.equals(expected)).isTrue();
    }
  }

  @Test
  void oneFieldMayJoinMoreTargetsThanABatchHolds() throws IOException {
    OneFile file = new OneFile(("1\t" + "2,".repeat(5000) + "3\n4\t5\n").getBytes(UTF_8));
    FileInput input = Read.input("a").withSyntax(new FileInput.Syntax("", "", "", ","));

    assertThat(Read.numbers(file, input, 100, Columns.LINKS).lines())
        .hasSize(5002)
        .endsWith("1 2", "1 3", "4 5");
    assertThat(Read.texts(file, input, 100).lines()).hasSize(5002).endsWith("1|3|1.0", "4|5|1.0");
  }

  private ListedFiles listed(Lister lister) {
    return new ListedFiles(
        store, lister.listing(Volumes.NONE), Volumes.NONE, true, new ListedFiles.KnownBlocks());
  }

  private List<Split> bind(FileStore files) throws IOException {
    EdgeReader reader = Storage.links(files);
    FileInput input = Read.input(directory);
    return reader.bind(input, reader.split(input, 1000), Columns.LINKS, /* textIds= */ false);
  }
}
