package tessera.graph.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.core.input.LocalFiles;
import tessera.formats.Storage;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.ids.Bits;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.load.FileRows;
import tessera.graph.load.GraphFiles;
import tessera.graph.load.GraphTable;

@Tag("slow")
class SharedListsTest {
  @AutoClose
  private final LocalFiles files =
      new LocalFiles(Storage.localDisk(Path.of(System.getProperty("java.io.tmpdir"))));

  private final ListedEdges source = new ListedEdges();
  private GraphInput input =
      new GraphInput("links", Optional.empty(), false, false, GraphInput.Use.BOTH);

  static IntStream seeds() {
    return IntStream.range(0, 16);
  }

  /**
   * Menus are nested, cut short, changed, longer than any list, and more than there is room for.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyMergeGetsWhatAPlainLoopGivesIt(int seed) throws IOException {
    Random random = new Random(Bits.fold(1, seed));
    int pages = 3000;
    int sitePages = seed == 0 ? 2 : 2 + random.nextInt(100);
    for (int page = 0; page < pages; page++) {
      int site = page / sitePages;
      int menu = seed == 0 ? 140 : 3 + site * 7 % (seed % 5 == 0 ? 300 : 30);
      int section = random.nextInt(4);
      int links = random.nextInt(10) == 0 ? random.nextInt(menu) : menu + random.nextInt(12);
      for (int link = 0; link < links; link++) {
        long list = link < menu ? site : link < menu + 5 ? Bits.fold(site, section) : ~page;
        long salt = random.nextInt(500) == 0 ? random.nextLong() : link;
        source.add(page, Math.floorMod(Bits.fold(Bits.fold(7, list), salt), 2 * pages));
      }
    }
    BlockSizes sizes =
        seed % 2 == 0
            ? BlockSizes.DEFAULT
            : new BlockSizes(40 + random.nextInt(300), 50 + random.nextInt(3000), seed % 3, 30, 1);

    List<PartitionGroup> groups = load(1 + seed % 3, 1 + seed, sizes, seed % 4 < 2 ? 0 : 1 << 30);

    assertThat(groups.stream().flatMap(group -> group.members().stream()))
        .anyMatch(
            each -> each.blocks().stream().anyMatch(block -> block.sources().lists() != null));
  }

  @Test
  void menusOfInterleavedSectionsTakeLittleRoom() throws IOException {
    input = new GraphInput("links", Optional.empty(), false, false, GraphInput.Use.SEND_ALONG);
    for (int page = 0; page < 4000; page++) {
      for (int link = 0; link < 40; link++) {
        source.add(page, page - page % 400 + (link < 20 ? link : link + 20 * (page % 5)));
      }
    }

    PartitionGroup group = load(1, 1, BlockSizes.DEFAULT, 0).getFirst();

    assertThat(group.files().edges().bytes()).isLessThan(group.edges() / 4);
  }

  @Test
  void costsCountEachFarTotalAtBothEndsAndSharedEdgesOnce() throws IOException {
    for (int page = 0; page < 2000; page++) {
      for (int link = 0; link < 10; link++) {
        source.add(page, (page - page % 10 + link + 1000) % 2000);
      }
    }

    List<PartitionGroup> groups = load(2, 2, BlockSizes.DEFAULT, 0);

    // Edges, vertices, totals sent and received, and a list and its first row for each site.
    long expected = 20_000 + 8 * (2 * 2000 + 2 * 2000) + 4 * 4000;
    assertThat(
            groups.stream().flatMap(group -> group.costs().values().stream()).reduce(0L, Long::sum))
        .isBetween(expected * 9 / 10, expected * 101 / 100);
  }

  private List<PartitionGroup> load(int workers, int partitions, BlockSizes sizes, long tableBytes)
      throws IOException {
    List<GraphTable> tables =
        IntStream.range(0, workers).mapToObj(_ -> table(sizes, tableBytes)).toList();
    int[] owners = IntStream.range(0, partitions).map(each -> each % workers).toArray();
    FakeSteps steps = new FakeSteps(tables, owners, new Random(1));
    table(sizes, 0).load(steps, Optional.empty());
    new Probe(source, input).check(steps);
    return tables.stream().flatMap(table -> table.local().groups().stream()).toList();
  }

  private GraphTable table(BlockSizes sizes, long tableBytes) {
    return new GraphTable(
        new Graph(0, "links", input, Graph.Reservation.NONE),
        input,
        new FileRows(input, GraphFiles.of(input, source, Storage.files())),
        sizes,
        files,
        tableBytes);
  }
}
