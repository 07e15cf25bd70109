package tessera.graph.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.stage.Block;
import tessera.formats.Storage;

class RowBlocksTest {
  private final Random random = new Random(1);
  private final RowBlocks coding = new RowBlocks();
  private final BlockTrimmer trimmer = new BlockTrimmer();

  @Test
  void rowsComeBackWhateverTheyRepeat() {
    for (int attempt = 0; attempt < 2000; attempt++) {
      RowBatch rows = someRows();
      int length = coding.encode(rows, false);
      RowBatch read = new RowBatch(rows.weighted);
      new RowBlocks().decode(coding.encoded(), length, true, read);
      assertThat(contentsOf(read)).isDeepEqualTo(contentsOf(rows));
    }
  }

  @Test
  void menuThatRowsShareIsStoredOnce() {
    long[] menu = random.longs(50).toArray();
    RowBatch rows = new RowBatch(false);
    for (int source = 0; source < 100; source++) {
      add(source, menu, 1, rows);
    }
    assertThat(coding.encode(rows, false)).isLessThan(2000);
  }

  @Test
  void blockIsReadRowByRowBetweenAnyRows(@TempDir Path directory) {
    BlockReader reader = new BlockReader();
    try (LocalFiles files = new LocalFiles(Storage.localDisk(directory))) {
      LocalFile file = files.create();
      for (int attempt = 0; attempt < 2000; attempt++) {
        RowBatch rows = someRows();
        reader.open(StoredBlock.write(rows, 0, coding, file).bytes(), coding);
        int wanted = random.nextInt(rows.rows);
        int end = wanted + 1 + random.nextInt(rows.rows - wanted);
        assertThat(reader.select(new Extent(rows.sources[wanted], rows.sources[end - 1]), null))
            .isTrue();
        RowBatch read = new RowBatch(rows.weighted);
        while (reader.appendRow(reader.source(), read)) {
          assertThat(reader.degree())
              .isEqualTo(rows.starts[wanted + read.rows + 1] - rows.starts[wanted + read.rows]);
        }
        assertThat(contentsOf(read)).isDeepEqualTo(contentsOf(rows, wanted, end));
      }
    }
  }

  @Test
  void trimmedBlockHasTheWantedRowsAndOnlyThoseBeforeThemWhoseTargetsTheyRepeat(
      @TempDir Path directory) {
    try (LocalFiles files = new LocalFiles(Storage.localDisk(directory))) {
      LocalFile file = files.create();
      for (int attempt = 0; attempt < 2000; attempt++) {
        RowBatch rows = someRows();
        int from = random.nextInt(rows.rows);
        int to = from + 1 + random.nextInt(Math.min(rows.rows - from, (rows.rows + 1) / 2));
        StoredBlock stored = StoredBlock.write(rows, 0, coding, file);
        // The tag says only that the rows are long, and of precedence 3.
        Block whole = new Block(0, 0, stored.first(), stored.last(), 3L << 32, stored.bytes());
        Extent wanted = new Extent(rows.sources[from], rows.sources[to - 1]);
        StoredBlock trimmed =
            StoredBlock.of(trimmer.trim(whole, wanted).stream().toList()).getFirst();
        RowBatch read = new RowBatch(rows.weighted);
        trimmed.read(coding, read);

        int first = to - read.rows;
        assertThat(first).isBetween(0, from);
        assertThat(contentsOf(read)).isDeepEqualTo(contentsOf(rows, first, to));
        assertThat(new Extent(trimmed.first(), trimmed.last())).isEqualTo(read.extent());
        assertThat(trimmed.precedence()).isEqualTo(3);
        for (int row = first + 1; row <= from; row++) {
          assertThat(rows.targets[rows.starts[row]]).isEqualTo(rows.targets[rows.starts[first]]);
        }
      }
    }
  }

  private RowBatch someRows() {
    long[] menu = random.longs(random.nextInt(8)).toArray();
    RowBatch rows = new RowBatch(random.nextBoolean());
    for (int source = random.nextInt(30); source < 30; source++) {
      add(source, Arrays.copyOf(menu, random.nextInt(menu.length + 1)), random.nextInt(3), rows);
    }
    return rows;
  }

  private static Object[][] contentsOf(RowBatch rows, int from, int to) {
    RowBatch some = new RowBatch(rows.weighted);
    some.addRows(rows, from, to);
    return contentsOf(some);
  }

  private void add(long source, long[] menu, int others, RowBatch rows) {
    long[] targets = random.longs(menu.length + others).toArray();
    System.arraycopy(menu, 0, targets, 0, menu.length);
    rows.addVertex(source);
    for (long target : targets) {
      rows.addEdges(new long[] {source}, new long[] {target}, random.doubles(1).toArray(), 0, 1);
    }
  }

  private static Object[][] contentsOf(RowBatch rows) {
    return new Object[][] {
      Arrays.stream(rows.sources, 0, rows.rows).boxed().toArray(),
      Arrays.stream(rows.starts, 0, rows.rows + 1).boxed().toArray(),
      Arrays.stream(rows.targets, 0, rows.edges()).boxed().toArray(),
      Arrays.stream(rows.weights, 0, rows.weighted ? rows.edges() : 0).boxed().toArray()
    };
  }
}
