package tessera.graph.built;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Work;
import tessera.core.table.OwnedTables;
import tessera.core.table.mail.MailPartition;
import tessera.core.table.mail.MessageBatches;
import tessera.graph.BuiltGraph;
import tessera.graph.load.RowSource;
import tessera.graph.load.RowStage;
import tessera.graph.rows.RowLimits;
import tessera.graph.rows.RowOutput;
import tessera.graph.rows.RowWriter;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** A stage that writes each partition's messages as rows, on the partition's owner. */
final class MailRows implements RowSource {
  private static final String KIND = "reading added edges";

  private final BuiltGraph.Messages messages;
  private final Supplier<OwnedTables> tables;

  /** Only workers ask for the tables. */
  MailRows(BuiltGraph.Messages messages, Supplier<OwnedTables> tables) {
    this.messages = messages;
    this.tables = tables;
  }

  static boolean areEmpty(Stages stages) {
    return stages.summaries(written(stages)).stream()
        .allMatch(each -> Wire.decode(Boolean.class, each));
  }

  /** No other worker could run a task, so none is left for a later stage to ask for. */
  private static Stage written(Stages stages) {
    Placement placement = stages.placement();
    Stage stage =
        Stage.of(KIND, Wire.encode(Integer.class, placement.partitions()), placement.partitions())
            .preferring(placement::ownerOf);
    stages.place(stage, placement::ownerOf);
    return stage;
  }

  @Override
  public Scanned scan(Stages stages) {
    return new Scanned(again(stages, new byte[0]), new byte[0], Map.of(), new double[0]);
  }

  @Override
  public List<RowStage> again(Stages stages, byte[] recorded) {
    return List.of(new RowStage(written(stages), List.of()));
  }

  @Override
  public void define(StageRunner runner, Function<Placement.Machine, RowOutput> outputs) {
    runner.define(
        KIND,
        (partitions, machine) -> {
          // The graph's own output would add the reverse edges a second time.
          var output =
              new RowOutput(
                  RowLimits.of(machine),
                  outputs.apply(machine).weighted(),
                  /* addsReverses= */ false,
                  Wire.decode(Integer.class, partitions));
          Work work = task -> Wire.encode(Boolean.class, write(task.index(), output.writer(task)));
          return work.atMost(output.maxThreads());
        });
  }

  /** Returns whether there was nothing to write. */
  private boolean write(int partition, RowWriter rows) {
    MailPartition edges = tables.get().mail(messages.edges()).partition(partition);
    MailPartition vertices = tables.get().mail(messages.vertices()).partition(partition);
    long[] sources = new long[MessageBatches.MAX_LONGS];
    long[] targets = new long[sources.length];
    double[] weights = new double[sources.length];
    int stride = 1 + messages.edges().width();
    MessageBatches batches = edges.unsorted();
    for (int count; (count = batches.next() / stride) > 0; ) {
      long[] batch = batches.messages();
      for (int i = 0; i < count; i++) {
        sources[i] = batch[i * stride];
        targets[i] = batch[i * stride + 1];
        weights[i] = Double.longBitsToDouble(batch[i * stride + stride - 1]);
      }
      rows.addEdges(sources, targets, weights, count);
    }
    batches = vertices.unsorted();
    for (int count; (count = batches.next() / 2) > 0; ) {
      for (int i = 0; i < count; i++) {
        sources[i] = batches.messages()[2 * i];
      }
      rows.addVertices(sources, count);
    }
    rows.finishScattered();
    return edges.size() + vertices.size() == 0;
  }
}
