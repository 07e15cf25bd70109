package tessera.graph.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.step.TaskThread;
import tessera.graph.build.GroupBuilder.PartitionDraft;
import tessera.graph.ids.Bits;
import tessera.graph.ids.IdCounts;
import tessera.graph.ids.IdIndex;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.RoutingTable;
import tessera.graph.layout.VertexBlock;
import tessera.graph.layout.Vertices;

/**
 * One thread's means of turning ids into the indexes of vertices. A new partition's vertices are
 * its own sources, targets and listed ids, and the keys of all groups, in the order of their ids.
 * So they are numbered alike whoever owns it, and however the other partitions are grouped.
 */
final class VertexNumbering {
  /** What counting and sorting a scattered id take at most. */
  static final int BYTES_PER_SORTED_ID = 128;

  private final int maxSortedIds;
  private final IdCounts counts = new IdCounts();
  private long[] vertexIds = new long[0];
  private long[] ids = new long[KeyBlock.MAX_KEYS];
  private int[] found = new int[KeyBlock.MAX_KEYS];
  private int[] degrees = new int[0];
  private final Map<Integer, Long> hugeDegrees = new HashMap<>();

  /** It sorts no more ids at once than fit in so many bytes. */
  VertexNumbering(long sortBytes) {
    maxSortedIds = Math.clamp(sortBytes / BYTES_PER_SORTED_ID, 1 << 10, 1 << 28);
  }

  /** Completes a draft with the keys of all groups. */
  EdgePartition complete(
      PartitionDraft draft, GroupBuilder group, List<IdBlock> keys, TaskThread thread) {
    List<IdBlock> lists = new ArrayList<>(keys);
    lists.addAll(draft.sources().listed);
    draft.sources().blocks.forEach(block -> lists.add(block.ids()));
    List<PartitionDraft.Block> drafted = List.copyOf(draft.blocks().values());
    drafted.forEach(block -> block.internal().forEach(rows -> lists.add(rows.targets())));
    int count = listVertices(lists, draft, thread);
    IdIndex index = new IdIndex(vertexIds, count);
    if (degrees.length < count) {
      degrees = new int[count + count / 8];
    }
    Arrays.fill(degrees, 0, count, 0);
    hugeDegrees.clear();
    double[] outWeights = group.hasWeights ? new double[count] : null;
    List<EdgePartition.Block> blocks = new ArrayList<>();
    for (int i = 0; i < drafted.size(); i++) {
      thread.checkAborted();
      PartitionDraft.Block block = drafted.get(i);
      int endVertex = placeSources(draft.sources().blocks.get(i), block, index, outWeights);
      if (group.sendsAlong) {
        List<EdgePartition.InternalRows> internal =
            block.internal().stream().map(rows -> withTargets(rows, index, group.files())).toList();
        blocks.add(new EdgePartition.Block(endVertex, block.sources(), internal));
      }
    }
    Vertices vertices = new Vertices(index, degrees, hugeDegrees, outWeights);
    if (draft.adjacency() != null) {
      draft.adjacency().complete(vertices);
    }
    return new EdgePartition(
        draft.partition(),
        draft.sources().edges,
        vertices,
        blocks,
        draft.adjacency(),
        new RoutingTable());
  }

  /** The indexes of some vertices. Valid until the next call. */
  int[] lookUp(IdBlock list, IdIndex vertices) {
    list.unpack(ids, 0);
    vertices.indexesOf(ids, list.count(), found);
    for (int i = 0; i < list.count(); i++) {
      if (found[i] < 0) {
        throw new BadInputException(
            "the input changed while the job ran: vertex "
                + Long.toUnsignedString(ids[i])
                + " is new");
      }
    }
    return found;
  }

  /**
   * Puts the distinct ids of the lists in {@link #vertexIds}, ascending, and returns how many there
   * are. If they are too many to sort at once, it takes one interval of ids after another.
   */
  private int listVertices(List<IdBlock> lists, PartitionDraft draft, TaskThread thread) {
    int longest = lists.stream().mapToInt(IdBlock::count).max().orElse(0);
    if (ids.length < longest) {
      ids = new long[longest];
      found = new int[longest];
    }
    long words = ((draft.most() - draft.least()) >>> 6) + 1;
    if (words <= Math.min(maxSortedIds, lists.stream().mapToLong(IdBlock::count).sum())) {
      return listDense(lists, draft.least(), new long[(int) words], thread);
    }
    int count = 0;
    for (long least = draft.least(); ; ) {
      long most = draft.most();
      while (!countBetween(least, most, lists, thread)) {
        int median = counts.sort() / 2;
        most = counts.ids()[median];
      }
      int distinct = counts.sort();
      if (vertexIds.length < count + distinct) {
        vertexIds = Arrays.copyOf(vertexIds, count + distinct + distinct / 8);
      }
      System.arraycopy(counts.ids(), 0, vertexIds, count, distinct);
      count += distinct;
      if (most == draft.most()) {
        return count;
      }
      least = most + 1;
    }
  }

  /** The same by a bit for each possible id. */
  private int listDense(List<IdBlock> lists, long least, long[] bits, TaskThread thread) {
    for (IdBlock list : lists) {
      thread.checkAborted();
      list.unpack(ids, 0);
      mark(list.count(), least, bits);
    }
    int count = Math.toIntExact(Arrays.stream(bits).map(Long::bitCount).sum());
    vertexIds = vertexIds.length < count ? new long[count + count / 8] : vertexIds;
    for (int word = 0, next = 0; word < bits.length; word++) {
      next = list(bits[word], least + (long) word * Long.SIZE, next);
    }
    return count;
  }

  private void mark(int count, long least, long[] bits) {
    for (int i = 0; i < count; i++) {
      bits[(int) ((ids[i] - least) >>> 6)] |= 1L << (ids[i] - least);
    }
  }

  private int list(long word, long firstId, int from) {
    int next = from;
    for (long rest = word; rest != 0; rest &= rest - 1) {
      vertexIds[next++] = firstId + Long.numberOfTrailingZeros(rest);
    }
    return next;
  }

  /** Counts the ids of an interval. Gives up, and returns false, if they are too many. */
  private boolean countBetween(long least, long most, List<IdBlock> lists, TaskThread thread) {
    long listed = lists.stream().mapToLong(IdBlock::count).sum();
    // Dense ids may be given 32 cells for each that is expected.
    counts.reset(least, most, Math.min(listed, maxSortedIds / 8));
    for (IdBlock list : lists) {
      thread.checkAborted();
      list.unpack(ids, 0);
      int from = least == 0 ? 0 : Bits.firstAbove(ids, 0, list.count(), least - 1);
      int count = Bits.firstAbove(ids, from, list.count(), most) - from;
      System.arraycopy(ids, from, ids, 0, count);
      counts.add(ids, count, found);
      if (counts.hashedIds() > maxSortedIds) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index after the block's last source. */
  private int placeSources(
      Sources.Block sources,
      PartitionDraft.Block block,
      IdIndex index,
      double @Nullable [] outWeights) {
    int[] vertices = lookUp(sources.ids(), index);
    int[] degreeBySlot = sources.degrees().read(new int[0]);
    placeDegrees(vertices, degreeBySlot);
    sources.hugeDegrees().forEach((slot, degree) -> hugeDegrees.put(vertices[slot], degree));
    if (outWeights != null) {
      double[] bySlot = Objects.requireNonNull(block.outWeights()).read(new double[0]);
      for (int slot = 0; slot < bySlot.length; slot++) {
        outWeights[vertices[slot]] = bySlot[slot];
      }
    }
    return vertices[degreeBySlot.length - 1] + 1;
  }

  private void placeDegrees(int[] vertices, int[] bySlot) {
    for (int slot = 0; slot < bySlot.length; slot++) {
      degrees[vertices[slot]] = bySlot[slot];
    }
  }

  private EdgePartition.InternalRows withTargets(
      PartitionDraft.Rows rows, IdIndex index, GroupFiles files) {
    return new EdgePartition.InternalRows(
        Objects.requireNonNull(rows.rows()),
        VertexBlock.write(
            lookUp(rows.targets(), index), rows.targets().count(), files.forEdges(rows.toSinks())),
        rows.toSinks());
  }
}
