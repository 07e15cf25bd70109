package tessera.graph.dictionary;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.RowStore;
import tessera.graph.rows.StoredBlock;

/**
 * As much of the input as one thread could hold in memory, now on its worker's disk: the distinct
 * names in sorted order, and the rows, in which a name's position stands for it.
 */
final class Chunk {
  final int precedence;
  final KeyRun names;

  private final List<StoredBlock> rows;
  private final LocalFile file;
  private volatile @Nullable DeltaList ids;

  Chunk(int precedence, KeyRun names, List<StoredBlock> rows, LocalFile file) {
    this.precedence = precedence;
    this.names = names;
    this.rows = rows;
    this.file = file;
  }

  /** Whether the ids of its names are known. */
  boolean isResolved() {
    return ids != null;
  }

  void resolve(long[] idOfName) {
    DeltaList list = new DeltaList(file);
    Arrays.stream(idOfName).forEach(list::add);
    list.finish();
    ids = list;
  }

  /** Hands over the rows of a resolved chunk with their ids, in the order of their sources. */
  void translate(RowStore.Writer sink, boolean weighted, TaskThread thread) {
    long[] idOfName = new long[Math.toIntExact(names.size())];
    DeltaList.decode(Objects.requireNonNull(ids).encoded(), 0, idOfName, 0);
    RowBlocks coding = new RowBlocks();
    RowBatch batch = new RowBatch(weighted);

    for (StoredBlock block : rows) {
      thread.checkAborted();
      block.read(coding, batch);
      replace(batch.sources, batch.rows, idOfName);
      replace(batch.targets, batch.edges(), idOfName);
      sink.addRows(batch);
    }
  }

  void delete() {
    file.close();
  }

  private static void replace(long[] positions, int count, long[] ids) {
    for (int i = 0; i < count; i++) {
      positions[i] = ids[(int) positions[i]];
    }
  }
}
