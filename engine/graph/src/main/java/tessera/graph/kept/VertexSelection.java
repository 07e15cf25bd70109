package tessera.graph.kept;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.formats.expressions.Expression;
import tessera.graph.GraphInput;
import tessera.graph.VertexCondition;
import tessera.graph.load.Subgraph;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowSink;
import tessera.protocol.Wire;

/**
 * The subgraph that a {@code --where} on a kept graph's columns induces: the vertices for which it
 * is true, and the edges between them. See journal/decisions/questioning-a-graph.md.
 *
 * <pre>
 * select   tasks test the columns, a block of the {@link VertexOrder} at a time
 * gather   every worker fetches all their results, since an edge may lead anywhere
 * filter   the tasks that read the saved rows drop all others
 * </pre>
 *
 * A vertex may have no row, so a selected target of a row that is dropped gets an empty one. In a
 * graph that is saved, a row keeps its page for good. So such a job first finds the {@link
 * UnlinkedVertices}, and only those get one.
 *
 * <p>The job has pinned the graph and its columns, so every epoch selects the same.
 */
final class VertexSelection implements Subgraph {
  private static final String SELECT = "selecting vertices";
  private static final String GATHER = "gathering the selected vertices";
  private static final String GATHER_UNLINKED = "gathering the unlinked vertices";
  private static final int VERTICES_PER_BATCH = 1 << 15;

  private final Expression condition;
  private final Supplier<KeptGraph> graph;
  private final Optional<UnlinkedVertices> unlinked;

  /** By the stage that has gathered them. */
  private final Map<String, VertexSet> gathered = new ConcurrentHashMap<>();

  VertexSelection(Expression condition, KeptFiles files, GraphInput input) {
    this.condition = condition;
    graph = files::shown;
    unlinked =
        Optional.of(new UnlinkedVertices(input.files(), files, () -> gathered(GATHER)))
            .filter(_ -> input.use() == GraphInput.Use.SAVE);
  }

  /** On a worker. */
  void define(StageRunner runner) {
    runner.define(SELECT, (_, _) -> this::select);
    runner.define(GATHER, (_, _) -> task -> gather(GATHER, task));
    runner.define(GATHER_UNLINKED, (_, _) -> task -> gather(GATHER_UNLINKED, task));
    unlinked.ifPresent(each -> each.define(runner));
  }

  long bytes() {
    return gathered.values().stream().mapToLong(VertexSet::bytes).sum();
  }

  @Override
  public void distribute(Stages stages) throws IOException {
    Stage select = Stage.of(SELECT, new byte[0], tasks());
    stages.decide("selected vertices", select.identity(), Long.class, () -> count(stages, select));
    distribute(stages, GATHER, select);
    if (unlinked.isPresent()) {
      distribute(stages, GATHER_UNLINKED, unlinked.get().stage(stages, select));
    }
  }

  /** What is gathered is a worker's state and no result, so each epoch has them make sure. */
  private static void distribute(Stages stages, String kind, Stage pieces) throws IOException {
    Stage gather = Stage.of(kind, new byte[0], stages.placement().workers()).reading(pieces);
    stages.drop(gather);
    stages.place(gather, worker -> worker);
  }

  private long count(Stages stages, Stage select) {
    long count =
        stages.summaries(select).stream().mapToLong(each -> Wire.decode(Long.class, each)).sum();
    if (count == 0) {
      throw new BadInputException("--where is true for no vertex of the graph");
    }
    stages.note("--where keeps %d of %d vertices".formatted(count, graph.get().order.count()));
    return count;
  }

  private int tasks() {
    return Math.min(graph.get().order.blocks.size(), graph.get().summaries.size());
  }

  private byte[] select(Task task) throws IOException {
    KeptGraph kept = graph.get();
    List<VertexOrder.Placed> blocks = kept.order.blocks;
    int from = (int) ((long) blocks.size() * task.index() / tasks());
    int to = (int) ((long) blocks.size() * (task.index() + 1) / tasks());
    Map<String, DataInputStream> columns = new HashMap<>();
    List<String> names = VertexCondition.columnsOf(condition);
    for (String name : names) {
      columns.put(
          name, new DataInputStream(ColumnParts.open(kept, name, blocks.get(from).position())));
    }
    long count = 0;
    for (int at = from; at < to; at++) {
      task.thread().checkAborted();
      long[] ids = kept.order.idsOf(blocks.get(at));
      Map<String, VertexCondition.Stored> values = new HashMap<>();
      for (String name : names) {
        ByteBuffer bytes =
            ByteBuffer.allocate(ids.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        Objects.requireNonNull(columns.get(name)).readFully(bytes.array());
        values.put(
            name,
            new VertexCondition.Stored(
                ColumnParts.typeOf(kept.piece(name).type()),
                index -> bytes.getLong(index * Long.BYTES)));
      }
      IntPredicate holds =
          VertexCondition.bind(condition, name -> Objects.requireNonNull(values.get(name)));
      long[] chosen =
          IntStream.range(0, ids.length).filter(holds).mapToLong(index -> ids[index]).toArray();
      VertexSet.Piece.of(at, ids[0], chosen).addTo(task);
      count += chosen.length;
    }
    return Wire.encode(Long.class, count);
  }

  private byte[] gather(String kind, Task task) {
    if (!gathered.containsKey(kind)) {
      gathered.put(kind, VertexSet.of(VertexSet.Piece.readBy(task)));
    }
    return new byte[0];
  }

  private VertexSet gathered(String kind) {
    return Objects.requireNonNull(gathered.get(kind));
  }

  @Override
  public RowSink filter(RowSink output) {
    return new Filter(
        gathered(GATHER)::has,
        gathered(unlinked.isPresent() ? GATHER_UNLINKED : GATHER)::has,
        output);
  }

  private static final class Filter implements RowSink {
    private final LongPredicate isSelected;
    private final LongPredicate needsRow;
    private final RowSink output;
    private @Nullable RowBatch targets;

    Filter(LongPredicate isSelected, LongPredicate needsRow, RowSink output) {
      this.needsRow = needsRow;
      this.isSelected = isSelected;
      this.output = output;
    }

    /** It moves what stays to the front of the batch. */
    @Override
    public void add(RowBatch rows) {
      RowBatch withoutRows = targets == null ? new RowBatch(rows.weighted) : targets;
      targets = withoutRows;
      int keptRows = 0;
      int keptEdges = 0;
      for (int row = 0, edge = 0; row < rows.rows; row++) {
        boolean stays = isSelected.test(rows.sources[row]);
        for (int end = rows.starts[row + 1]; edge < end; edge++) {
          if (!(stays ? isSelected : needsRow).test(rows.targets[edge])) {
            continue;
          } else if (!stays) {
            withoutRows.addVertex(rows.targets[edge]);
            continue;
          } else if (rows.weighted) {
            rows.weights[keptEdges] = rows.weights[edge];
          }
          rows.targets[keptEdges++] = rows.targets[edge];
        }
        if (stays) {
          rows.sources[keptRows++] = rows.sources[row];
          rows.starts[keptRows] = keptEdges;
        }
      }
      rows.rows = keptRows;
      if (keptRows > 0) {
        output.add(rows);
      }
      passOnTargets(VERTICES_PER_BATCH);
    }

    @Override
    public void finish() {
      passOnTargets(1);
      output.finish();
    }

    private void passOnTargets(int least) {
      if (targets != null && targets.rows >= least) {
        output.add(targets);
        targets.clear();
      }
    }
  }
}
