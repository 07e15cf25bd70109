package tessera.graph.kept;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.stage.Block;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.formats.expressions.Expression;
import tessera.graph.VertexCondition;
import tessera.graph.ids.Bits;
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
 * The job has pinned the graph and its columns, so every epoch selects the same.
 */
final class VertexSelection implements Subgraph {
  private static final String SELECT = "selecting vertices";
  private static final String GATHER = "gathering the selected vertices";
  private static final int VERTICES_PER_BATCH = 1 << 15;

  /**
   * The selected vertices of one block.
   *
   * @param words a bit for each id from the first on; or else the ids, if that takes less room
   */
  private record Selected(int block, long first, boolean isBitmap, long[] words) {
    static Selected of(int block, long first, long[] ids) {
      long span = ids.length == 0 ? 0 : ids[ids.length - 1] - first;
      if (Long.compareUnsigned(span, (long) Long.SIZE * ids.length) >= 0) {
        return new Selected(block, first, false, ids);
      }
      BitSet bits = new BitSet();
      Arrays.stream(ids).forEach(id -> bits.set((int) (id - first)));
      return new Selected(block, first, true, bits.toLongArray());
    }

    boolean has(long id) {
      if (isBitmap) {
        long word = (id - first) >>> 6;
        return word < words.length && (words[(int) word] >>> (id - first) & 1) != 0;
      }
      int above = Bits.firstAbove(words, 0, words.length, id);
      return above > 0 && words[above - 1] == id;
    }
  }

  private record Gathered(long[] firstIds, Selected[] blocks) {
    boolean has(long id) {
      return blocks[Bits.firstAbove(firstIds, 0, firstIds.length, id) - 1].has(id);
    }
  }

  private final Expression condition;
  private final Supplier<KeptGraph> graph;
  private volatile @Nullable Gathered gathered;

  VertexSelection(Expression condition, Supplier<KeptGraph> graph) {
    this.condition = condition;
    this.graph = graph;
  }

  /** On a worker. */
  void define(StageRunner runner) {
    runner.define(SELECT, (_, _) -> this::select);
    runner.define(GATHER, (_, _) -> this::gather);
  }

  long bytes() {
    Gathered all = gathered;
    return all == null
        ? 0
        : Arrays.stream(all.blocks).mapToLong(each -> (long) Long.BYTES * each.words.length).sum();
  }

  @Override
  public void distribute(Stages stages) throws IOException {
    Stage select = Stage.of(SELECT, new byte[0], tasks());
    stages.decide("selected vertices", select.identity(), Long.class, () -> count(stages, select));
    // What is gathered is a worker's state and no result, so each epoch has them make sure.
    Stage gather = Stage.of(GATHER, new byte[0], stages.placement().workers()).reading(select);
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
      byte[] result = Wire.encode(Selected.class, Selected.of(at, ids[0], chosen));
      task.output().add(0, result, 0, result.length);
      count += chosen.length;
    }
    return Wire.encode(Long.class, count);
  }

  private byte[] gather(Task task) {
    if (gathered == null) {
      Selected[] blocks = new Selected[graph.get().order.blocks.size()];
      for (Block block : task.read(0, 0)) {
        task.thread().checkAborted();
        Selected some = Wire.decode(Selected.class, block.bytes().read(new byte[0]));
        blocks[some.block] = some;
      }
      gathered = new Gathered(Arrays.stream(blocks).mapToLong(Selected::first).toArray(), blocks);
    }
    return new byte[0];
  }

  @Override
  public RowSink filter(RowSink output) {
    return new Filter(id -> Objects.requireNonNull(gathered).has(id), output);
  }

  /** A vertex may have no row, so the selected targets of a row that is dropped each get one. */
  private static final class Filter implements RowSink {
    private final LongPredicate isSelected;
    private final RowSink output;
    private @Nullable RowBatch targets;

    Filter(LongPredicate isSelected, RowSink output) {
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
          if (!isSelected.test(rows.targets[edge])) {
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
