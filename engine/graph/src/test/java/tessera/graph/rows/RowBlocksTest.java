package tessera.graph.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowBlocksTest {
  private final Random random = new Random(1);
  private final RowBlocks coding = new RowBlocks();

  @Test
  void rowsComeBackWhateverTheyRepeat() {
    for (int attempt = 0; attempt < 2000; attempt++) {
      long[] menu = random.longs(random.nextInt(8)).toArray();
      RowBatch rows = new RowBatch(random.nextBoolean());
      for (int source = random.nextInt(30); source < 30; source++) {
        add(source, Arrays.copyOf(menu, random.nextInt(menu.length + 1)), random.nextInt(3), rows);
      }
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
