package tessera.graph.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.step.TaskThread;
import tessera.graph.GraphInput;
import tessera.graph.ids.Bits;
import tessera.graph.ids.IdCounts;
import tessera.graph.ids.PackedIds;
import tessera.graph.ids.Partitioning;
import tessera.graph.layout.CsrEdges;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.Vertices;

/**
 * One thread's means of turning keys into the indexes of vertices. A new partition's vertices are
 * its own sources, targets and listed ids, and the keys of all groups, in the order of their ids.
 * So they are numbered alike whoever owns it, and however the other partitions are grouped.
 */
public final class VertexNumbering {
  /** A partition, and the routes that are to be added to its routing table. */
  public record Routed(EdgePartition partition, Map<Long, int[][]> routes) {}

  private final GraphInput input;
  private final Partitioning partitioning;
  private final IdCounts counts = new IdCounts();
  private long[] ids = new long[0];
  private int[] found = new int[0];
  private int[] degrees = new int[0];

  public VertexNumbering(GraphInput input, Partitioning partitioning) {
    this.input = input;
    this.partitioning = partitioning;
  }

  /** Completes a draft, which cannot be used again, with the keys of all groups. */
  public Routed complete(PartitionDraft draft, long group, ReceivedKeys keys, TaskThread thread) {
    List<PackedIds> lists = new ArrayList<>(draft.listed);
    for (PartitionDraft.Block block : draft.blocks) {
      lists.add(block.sourceIds());
      lists.addAll(block.rowIds());
    }
    lists.addAll(keys.all());
    int count = rank(lists, draft.least, draft.most, thread);

    if (degrees.length < count) {
      degrees = new int[count + count / 8];
    }
    Arrays.fill(degrees, 0, count, 0);
    double[] outWeights = draft.hasWeights ? new double[count] : null;
    List<EdgePartition.Block> blocks = new ArrayList<>();
    for (PartitionDraft.Block block : draft.blocks) {
      thread.checkAborted();
      int endVertex = placeSources(block, outWeights);
      for (int i = 0; i < block.internal().size(); i++) {
        lookUp(block.rowIds().get(i));
        block.internal().get(i).renumber(found);
      }
      blocks.add(new EdgePartition.Block(endVertex, block.sources(), block.internal()));
    }
    draft.blocks.clear();

    boolean sendsAlong = input.use() != GraphInput.Use.FOLLOW;
    EdgePartition partition =
        new EdgePartition(
            draft.partition,
            group,
            draft.edges,
            new Vertices(counts.ids(), degrees, count, outWeights),
            sendsAlong ? blocks : List.of(),
            input.use() == GraphInput.Use.SEND_ALONG ? null : adjacency(draft, count));
    return new Routed(partition, sendsAlong ? keys.translate(counts::lookUp, thread) : Map.of());
  }

  /** Finds new groups' keys in a partition that was completed earlier. Changes nothing. */
  public Routed route(EdgePartition partition, ReceivedKeys keys, TaskThread thread) {
    Map<Long, int[][]> routes =
        keys.translate(
            (wanted, count, indexes) -> {
              for (int i = 0; i < count; i++) {
                indexes[i] = search(partition.vertices(), wanted[i]);
              }
            },
            thread);
    return new Routed(partition, input.use() == GraphInput.Use.FOLLOW ? Map.of() : routes);
  }

  /** Numbers the distinct ids of the lists, and returns how many there are. */
  private int rank(List<PackedIds> lists, long least, long most, TaskThread thread) {
    int longest = lists.stream().mapToInt(PackedIds::count).max().orElse(0);
    if (ids.length < longest) {
      ids = new long[longest];
      found = new int[longest];
    }
    counts.reset(least, most, lists.stream().mapToLong(PackedIds::count).sum());
    for (PackedIds list : lists) {
      thread.checkAborted();
      list.unpack(ids);
      counts.add(ids, list.count(), found);
    }
    return counts.rank();
  }

  private void lookUp(PackedIds list) {
    list.unpack(ids);
    counts.lookUp(ids, list.count(), found);
  }

  /** Returns the index after the block's last source. */
  private int placeSources(PartitionDraft.Block block, double @Nullable [] outWeights) {
    lookUp(block.sourceIds());
    int sources = block.sourceIds().count();
    block.edgeEnds().unpack(ids);
    for (int i = 0; i < sources; i++) {
      degrees[found[i]] = (int) (ids[i] - (i == 0 ? 0 : ids[i - 1]));
    }
    double[] bySource = block.outWeights();
    if (bySource != null && outWeights != null) {
      for (int i = 0; i < sources; i++) {
        outWeights[found[i]] = bySource[i];
      }
    }
    return found[sources - 1] + 1;
  }

  private CsrEdges adjacency(PartitionDraft draft, int count) {
    int[] starts = new int[count + 1];
    for (int vertex = 0; vertex < count; vertex++) {
      starts[vertex + 1] = starts[vertex] + degrees[vertex];
    }
    boolean wideIds = Bits.toHold(partitioning.most()) > Integer.SIZE;
    return new CsrEdges(starts, draft.targets(wideIds));
  }

  private static int search(Vertices vertices, long id) {
    int index = vertices.search(id);
    if (index < 0) {
      throw new BadInputException(
          "the input changed while the job ran: vertex " + Long.toUnsignedString(id) + " is new");
    }
    return index;
  }
}
