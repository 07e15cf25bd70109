package tessera.graph.kept;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.core.stage.Block;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.graph.rows.RowBatch;
import tessera.graph.saved.SavedGraph;
import tessera.protocol.Wire;

/**
 * Finds the selected vertices to which no selected vertex links.
 *
 * <pre>
 * mark       a task for each worker reads its share of the saved rows, and marks their targets
 * subtract   a task for each that has selected vertices takes all marks away from those
 * </pre>
 *
 * @param selected only on a worker, once it has gathered them
 */
record UnlinkedVertices(FileInput graph, FileStore files, Supplier<VertexSet> selected) {
  private static final String MARK = "following the links of selected vertices";
  private static final String SUBTRACT = "finding unlinked vertices";

  private record Share(List<Split> frames) {}

  /** On a worker. */
  void define(StageRunner runner) {
    runner.define(MARK, (_, _) -> this::mark);
    runner.define(SUBTRACT, (_, _) -> UnlinkedVertices::subtract);
  }

  /** In the driver. The results of both stages are {@link VertexSet.Piece}s. */
  Stage stage(Stages stages, Stage select) throws IOException {
    List<Split> frames = SavedGraph.at(graph, files).orElseThrow().splits(files);
    int tasks = stages.placement().workers();
    Stage mark =
        Stage.of(MARK, new byte[0], tasks)
            .withArguments(
                task ->
                    Wire.encode(
                        Share.class,
                        new Share(
                            frames.subList(
                                (int) ((long) frames.size() * task / tasks),
                                (int) (frames.size() * (task + 1L) / tasks)))));
    return Stage.of(SUBTRACT, new byte[0], select.tasks())
        .reading(select, task -> new int[] {task})
        .reading(mark);
  }

  private byte[] mark(Task task) throws IOException {
    VertexSet all = selected.get();
    BitSet[] linked = new BitSet[all.pieces().length];
    Arrays.setAll(linked, _ -> new BitSet());
    for (Split frame : Wire.decode(Share.class, task.argument()).frames) {
      task.thread().checkAborted();
      SavedGraph.read(frame, files, /* weighted= */ false, rows -> mark(rows, all, linked));
    }
    for (int block = 0; block < linked.length; block++) {
      byte[] bits = linked[block].toByteArray();
      if (bits.length > 0) {
        task.output().add(0, block, block, 0, bits, 0, bits.length);
      }
    }
    return new byte[0];
  }

  private static void mark(RowBatch rows, VertexSet all, BitSet[] linked) {
    for (int row = 0; row < rows.rows; row++) {
      int end = all.has(rows.sources[row]) ? rows.starts[row + 1] : 0;
      for (int edge = rows.starts[row]; edge < end; edge++) {
        VertexSet.Piece piece = all.pieceOf(rows.targets[edge]);
        int place = piece.placeOf(rows.targets[edge]);
        if (place >= 0) {
          linked[piece.block()].set(place);
        }
      }
    }
  }

  private static byte[] subtract(Task task) {
    List<VertexSet.Piece> pieces = VertexSet.Piece.readBy(task);
    int first = pieces.getFirst().block();
    BitSet[] linked = new BitSet[pieces.size()];
    Arrays.setAll(linked, _ -> new BitSet());
    for (Block marks : task.read(1, 0, first, pieces.getLast().block())) {
      task.thread().checkAborted();
      linked[(int) marks.first() - first].or(BitSet.valueOf(marks.bytes().read(new byte[0])));
    }
    pieces.forEach(piece -> piece.without(linked[piece.block() - first]).addTo(task));
    return new byte[0];
  }
}
