package tessera.graph.kept;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.kernel.kept.Keeper;
import tessera.core.step.InputTable;
import tessera.core.step.TaskThread;
import tessera.core.table.dense.DenseKeys;
import tessera.graph.Graph;
import tessera.graph.saved.GraphManifest;
import tessera.graph.saved.Import;
import tessera.graph.saved.PageWriter;
import tessera.graph.saved.PartFiles;
import tessera.graph.saved.UnwritableIds;
import tessera.protocol.KeptInfo;
import tessera.protocol.Wire;

/**
 * Keeps a graph that was loaded to be saved, with the columns of the kept graph that it was made
 * from.
 */
record GraphKeeper(KeptGraphTable.Attached graph, BuiltForm built, InputTable.Loaded loaded)
    implements Keeper {
  /** The metadata has an entry for each block, and a reader holds one at a time. */
  private static final int IDS_PER_BLOCK = 1 << 17;

  @Override
  public Map<String, String> pieces() {
    boolean carries =
        graph.input.keptName().isPresent() && graph.input.edgeOptions().grouping().isEmpty();
    return carries ? graph.source().types() : Map.of(KeptInfo.BASE, "graph");
  }

  @Override
  public byte[] write(String piece, String type, int partition, TaskThread thread, Segments part)
      throws IOException {
    DenseKeys vertices = graph.verticesOf(partition);
    if (!piece.equals(KeptInfo.BASE)) {
      return ColumnParts.write(
          ColumnParts.read(graph, piece, partition, thread), /* lasting= */ false, vertices, part);
    }
    Graph.View own = graph.view(partition, thread);
    PageWriter rowPages = new PageWriter(part);
    PageWriter namePages = new PageWriter(part);
    GraphManifest manifest =
        PartFiles.write(
            own,
            /* weighted= */ true,
            () -> Import.verticesOf(own),
            partition,
            () -> rowPages,
            () -> namePages);
    var files = new PartFiles.Part(PartFiles.rowBytes(manifest), part.length(), manifest);
    part.flush();
    List<VertexOrder.Block> ids =
        VertexOrder.write(vertices, Math.min(IDS_PER_BLOCK, part.maxBytes() / Long.BYTES), part);
    new PageIndex(rowPages.pages(), namePages.pages()).write(part);
    return Wire.encode(
        KeptGraph.Summary.class,
        new KeptGraph.Summary(
            files,
            ids,
            own.ids() instanceof Import.Names names ? names.unwritable() : new UnwritableIds(),
            built.write(partition, graph.placement, part),
            partition == 0 ? built.describe(loaded, graph.placement) : Optional.empty()));
  }
}
