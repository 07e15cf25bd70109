package tessera.graph.kept;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Output;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.table.OwnedTables;
import tessera.graph.Graph;
import tessera.graph.GraphColumn;
import tessera.graph.VertexIds;
import tessera.graph.view.VertexCursor;
import tessera.protocol.Failure;
import tessera.protocol.Placement;
import tessera.protocol.rows.TypedLines;

/**
 * A {@link GraphColumn} in one process. Its graph's table opens it, and kernels read it when they
 * first ask.
 */
public final class ColumnTable implements KernelInput {
  private final GraphColumn column;
  private final AtomicLong bytes = new AtomicLong();
  private @Nullable KeptGraphTable table;

  public ColumnTable(GraphColumn column) {
    this.column = column;
  }

  @Override
  public void follow(List<KernelInput> earlier) {
    table = (KeptGraphTable) earlier.get(column.graph().index());
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) {
    return new Loaded(Map.of(), new byte[0]);
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    throw new IllegalStateException("loading a column takes no step");
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    KeptGraphTable.Attached graph = Objects.requireNonNull(table).attached();
    Column.Type type = ColumnParts.typeOf(graph.source().piece(column.column()).type());
    Map<Integer, long[]> values = new ConcurrentHashMap<>();
    Map<Integer, long[]> positions = new ConcurrentHashMap<>();
    bytes.set(0);
    return run -> {
      VertexIds ids = graph.view(run).ids();
      long[] own =
          once(
              values,
              run,
              () -> ColumnParts.read(graph, column.column(), run.partition(), run.thread()));
      // The gaps among the saved numbers of names depend on the pages that the graph once had.
      boolean hasGaps =
          type == Column.Type.ID
              && graph.source().hasNames()
              && !ids.areNamedNumbers()
              && graph.renumbering.isEmpty();
      Read read = () -> graph.source().order.positionsOf(own);
      return new View(
          column, type, own, hasGaps ? () -> once(positions, run, read) : () -> own, ids);
    };
  }

  @FunctionalInterface
  private interface Read {
    long[] values() throws IOException;
  }

  private long[] once(Map<Integer, long[]> byPartition, KernelRun run, Read read) {
    // Reading waits, so it must not hold the map's lock.
    long[] values = byPartition.get(run.partition());
    if (values == null) {
      try {
        values = read.values();
      } catch (IOException | UncheckedIOException e) {
        throw run.failInput(new Failure.At("reading the column " + column.column(), e));
      }
      byPartition.put(run.partition(), values);
      bytes.addAndGet((long) Long.BYTES * values.length);
    }
    return values;
  }

  @Override
  public long bytes() {
    return bytes.get();
  }

  @Override
  public String name() {
    return column.name();
  }

  /** The numbers are what {@link #getDouble} gives for the values. */
  private record View(
      GraphColumn column, Column.Type type, long[] values, Supplier<long[]> numbers, VertexIds ids)
      implements GraphColumn.View {
    @Override
    public long getLong(int index) {
      if (type == Column.Type.DOUBLE) {
        throw new BadInputException(
            "the column " + column.column() + " holds doubles, and this job needs integers");
      }
      return values[index];
    }

    @Override
    public long getLong(Graph.Vertex vertex) {
      return getLong(indexOf(vertex));
    }

    @Override
    public double getDouble(int index) {
      if (type == Column.Type.DOUBLE) {
        return Double.longBitsToDouble(values[index]);
      }
      long bits = numbers.get()[index];
      boolean unsigned =
          bits < 0 && (type == Column.Type.UINT64 || (type == Column.Type.ID && !ids.areSigned()));
      return unsigned ? 2.0 * ((bits >>> 1) | (bits & 1)) : (double) bits;
    }

    @Override
    public double getDouble(Graph.Vertex vertex) {
      return getDouble(indexOf(vertex));
    }

    @Override
    public Output.Lines write(Output.Lines lines, int index) {
      return type == Column.Type.ID
          ? ids.write(lines, values[index])
          : TypedLines.addTo(lines, type.rowType().orElseThrow(), values[index]);
    }

    private int indexOf(Graph.Vertex vertex) {
      return ((VertexCursor) vertex).indexIn(column.graph());
    }
  }
}
