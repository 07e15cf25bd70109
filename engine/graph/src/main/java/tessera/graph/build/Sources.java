package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.graph.ids.IdIndex;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.KeyBlock;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;

/** The sources of one partition, in blocks, as a first pass over its rows finds them. */
final class Sources {
  /** Hubs are chosen from a histogram, in which all degrees from this one up count alike. */
  static final int GREATEST_DEGREE = 4095;

  /**
   * One source block.
   *
   * @param degrees at most {@link Integer#MAX_VALUE}
   * @param hugeDegrees by slot, those that are greater
   * @param largestWeights each source's, and absent if the graph has none
   */
  record Block(
      long first,
      IdBlock ids,
      LocalFile.Block<int[]> degrees,
      Map<Integer, Long> hugeDegrees,
      LocalFile.@Nullable Block<double[]> largestWeights) {}

  final List<Block> blocks = new ArrayList<>();

  /** The ids of the rows that have no edges. */
  final List<IdBlock> listed = new ArrayList<>();

  int count;
  long edges;
  private @Nullable IdIndex index;
  private int builtBlocks;

  /**
   * Writes blocks of so many sources, and at last adds to a histogram that all partitions share.
   */
  Sources(
      RowCursor cursor, int capacity, boolean hasWeights, LocalFile file, long[] degreeHistogram)
      throws IOException {
    Scan scan = new Scan(capacity, hasWeights, file);
    while (cursor.next()) {

      scan.add(cursor.batch());
    }
    scan.writeSources();
    scan.writeListed();
    synchronized (degreeHistogram) {
      Arrays.setAll(degreeHistogram, degree -> degreeHistogram[degree] + scan.histogram[degree]);
    }
  }

  /**
   * For building blocks, on any threads. It takes up to 20 bytes for each source, until all blocks
   * are {@linkplain #built built}.
   */
  synchronized IdIndex index() {
    if (index == null) {
      long[] ids = new long[count];
      for (int block = 0, at = 0; at < count; at += blocks.get(block++).ids.count()) {
        blocks.get(block).ids.unpack(ids, at);
      }
      index = new IdIndex(ids, count);
    }
    return index;
  }

  /** One more of its blocks has its edges. */
  synchronized void built() {
    index = ++builtBlocks == blocks.size() ? null : index;
  }

  /** The sources and listed vertices that have not been written yet. */
  private final class Scan {
    private final LocalFile file;
    private final long[] ids;
    private final long[] degrees;
    private final long[] histogram = new long[GREATEST_DEGREE + 1];
    private final double @Nullable [] largestWeights;
    private int held;
    private final long[] listedIds = new long[KeyBlock.MAX_KEYS];
    private int heldListed;

    Scan(int capacity, boolean hasWeights, LocalFile file) {
      this.file = file;
      ids = new long[capacity];
      degrees = new long[capacity];
      largestWeights = hasWeights ? new double[capacity] : null;
    }

    void add(RowBatch batch) {
      for (int row = 0; row < batch.rows; row++) {
        if (batch.starts[row] < batch.starts[row + 1]) {
          addSource(batch, row);
        } else {
          if (heldListed == listedIds.length) {
            writeListed();
          }
          listedIds[heldListed++] = batch.sources[row];
        }
      }
      edges += batch.edges();
    }

    private void addSource(RowBatch batch, int row) {
      if (held == 0 || ids[held - 1] != batch.sources[row]) {
        if (held == ids.length) {
          writeSources();
        }
        ids[held++] = batch.sources[row];
      }
      int slot = held - 1;
      degrees[slot] += batch.starts[row + 1] - batch.starts[row];
      if (largestWeights != null) {
        for (int edge = batch.starts[row]; edge < batch.starts[row + 1]; edge++) {
          largestWeights[slot] = Math.max(largestWeights[slot], batch.weights[edge]);
        }
      }
    }

    void writeSources() {
      if (held == 0) {
        return;
      }
      Map<Integer, Long> huge = new HashMap<>();
      int[] clamped = countDegrees(huge);
      blocks.add(
          new Block(
              ids[0],
              IdBlock.write(ids, 0, held, file),
              file.append(clamped, 0, held),
              Map.copyOf(huge),
              largestWeights == null ? null : file.append(largestWeights, 0, held)));

      Arrays.fill(degrees, 0);
      if (largestWeights != null) {
        Arrays.fill(largestWeights, 0);
      }
      count = Math.addExact(count, held);
      held = 0;
    }

    /** Adds them to the histogram, and returns them as far as they fit in an {@code int}. */
    private int[] countDegrees(Map<Integer, Long> huge) {
      int[] clamped = new int[held];
      for (int slot = 0; slot < held; slot++) {
        clamped[slot] = (int) Math.min(degrees[slot], Integer.MAX_VALUE);
        histogram[Math.min(clamped[slot], GREATEST_DEGREE)]++;
        if (degrees[slot] > Integer.MAX_VALUE) {
          huge.put(slot, degrees[slot]);
        }
      }
      return clamped;
    }

    void writeListed() {
      listed.add(IdBlock.write(listedIds, 0, heldListed, file));
      heldListed = 0;
    }
  }
}
