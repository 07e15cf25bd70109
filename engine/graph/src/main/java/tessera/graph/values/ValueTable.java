package tessera.graph.values;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.DoubleTable;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.kernel.KernelInput;
import tessera.core.stage.OwnedSplits;
import tessera.core.stage.OwnedSplits.Layout;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.graph.VertexIds;
import tessera.graph.VertexValues;
import tessera.graph.ids.Bits;
import tessera.graph.names.TextIds;
import tessera.protocol.Failure;
import tessera.protocol.Placement;

/** An earlier job's results. Loading only deals out the splits; kernels read them when they ask. */
public final class ValueTable implements KernelInput {
  private final VertexValues values;
  private final EdgeReader source;
  private final OwnedSplits<Split> splits;

  public ValueTable(VertexValues values, EdgeReader source, LocalFiles files) {
    splits =
        new OwnedSplits<>(
            files, (_, _, _) -> (read, _) -> OwnedSplits.Read.deferred(read.split(), read));
    this.values = values;
    this.source = source;
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return run -> view(run.partition(), run.thread());
  }

  /** Those of a partition that this worker owns. */
  public List<Split> splitsOf(int partition) {
    return splits.of(partition).stream().map(OwnedSplits.Held::split).toList();
  }

  private VertexValues.View view(int partition, TaskThread thread) {
    return new VertexValues.View() {
      @Override
      public void forEach(VertexIds ids, DoubleTable.Visitor visitor) {
        if (values.idsOnly()) {
          read(Columns.IDS, ids, (id, hash, _) -> visitor.visit(id, (double) hash));
        } else {
          read(Columns.VALUES, ids, (id, _, value) -> visitor.visit(id, value));
        }
      }

      @Override
      public void forEachWeighted(VertexIds ids, VertexValues.WeightedVisitor visitor) {
        read(Columns.WEIGHTED_IDS, ids, visitor);
      }

      private void read(Columns columns, VertexIds ids, VertexValues.WeightedVisitor visitor) {
        for (OwnedSplits.Held<Split> held : splits.of(partition)) {
          try {
            if (ids instanceof TextIds text) {
              text.readValues(source, held.split(), columns, visitor);
            } else {
              EdgeReader.Sink sink = numbersTo(visitor, columns, ids.areSigned(), thread);
              held.verify(source.read(held.split(), columns, sink).checksum());
            }
          } catch (IOException e) {
            // Placed, so that it counts as a fault of storage and not as a bug in the kernel.
            throw new Failure.At("reading " + held.split().location(), e);
          }
        }
      }
    };
  }

  private static EdgeReader.Sink numbersTo(
      VertexValues.WeightedVisitor visitor, Columns columns, boolean signed, TaskThread thread) {
    return (ids, signs, numbers, count) -> {
      thread.checkAborted();
      for (int i = 0; i < count; i++) {
        boolean fits = ids[i] >= 0 || (signs[i] < 0) == signed;
        if (fits || columns != Columns.VALUES) {
          long hash = Bits.fold(0, ids[i]) >>> 11;
          visitor.visit(ids[i], fits ? hash : ~hash, numbers[i]);
        }
      }
    };
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    Scan.Source files = splitBytes -> List.of(source.split(values.location(), splitBytes));
    if (recorded.isPresent()) {
      Layout layout = Layout.decode(recorded.get().layout());
      OwnedSplits.reload(steps, files, layout, values.location());
      return recorded.get();
    }
    Scan scan = Scan.list(files, steps.placement());
    int[] partitions = scan.assignToPartitions(steps.placement());
    Layout layout = OwnedSplits.load(steps, scan, partitions, new byte[0]).layout();
    return new Loaded(Map.of(), layout.encode());
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    return splits.step(placement, worker, common, own);
  }

  @Override
  public long bytes() {
    return 0;
  }

  @Override
  public String name() {
    return values.name();
  }
}
