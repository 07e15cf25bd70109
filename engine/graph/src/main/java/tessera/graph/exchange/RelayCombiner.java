package tessera.graph.exchange;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.primitive.Fold;
import tessera.graph.layout.EdgeFold;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.RelayTable;
import tessera.protocol.Placement;

/**
 * Holds back the totals for one table that pass a relay, merges those for the same vertex, and
 * sends them on when all have come. It is used again in every round of one epoch and ends with it,
 * so a round that is repeated meets nothing of the first try.
 */
public final class RelayCombiner {
  private final Placement placement;
  private final int worker;
  private final EdgeFold combiner;
  private final long identity;
  private final byte[] prefix;
  private final @Nullable Totals[] byPartition;
  private final List<Totals> all;
  private final long[][] scratch;
  private final AtomicLong bytes = new AtomicLong();

  /** Takes no room until values come. Each message begins with the prefix. */
  public RelayCombiner(
      LocalGraph graph, Placement placement, int worker, Fold fold, byte[] prefix) {
    this.placement = placement;
    this.worker = worker;
    this.prefix = prefix;
    combiner = new EdgeFold(fold, false);
    identity = fold.identity();
    all = graph.relayTables().entrySet().stream().map(Totals::new).toList();
    byPartition = new Totals[placement.partitions()];
    all.forEach(totals -> byPartition[totals.partition] = totals);
    int threads = all.isEmpty() ? 0 : placement.machines().get(worker).threads();
    scratch = new long[threads][KeyBlock.MAX_KEYS];
  }

  /** Callable from any thread. */
  public long bytes() {
    return bytes.get();
  }

  /**
   * Is offered a message from just after its prefix, and returns whether it took it.
   *
   * @param slot below the number of threads, and not the same in two calls at once
   */
  public boolean hold(ByteBuffer message, int slot) {
    ValueHeader header = ValueHeader.read(message);
    Totals totals = byPartition[header.partition()];
    if (totals == null
        || header.channel() != ExternalEdges.TOTALS
        || header.groups().length != 1
        || header.coding() != ValueHeader.Coding.PLAIN) {
      return false;
    }
    int group = Arrays.binarySearch(totals.table.groups(), header.groups()[0]);
    if (group < 0) {
      return false;
    }
    header.unpack(message, scratch[slot]);
    totals.add(group, header.firstKey(), scratch[slot], header.count());
    return true;
  }

  /** Sends on all that was held. No more may come until the next round. */
  public void release(TaskThreads threads) throws IOException {
    // Each relay starts elsewhere, so that they do not all send to the same worker at once.
    int first = (int) ((long) all.size() * worker / placement.workers());
    threads.forEach(
        all.size(), (thread, item) -> all.get((first + item) % all.size()).release(thread));
  }

  /** The totals for one partition. */
  private final class Totals {
    private final int partition;
    private final RelayTable table;
    private final BitSet arrived = new BitSet();
    private long[] totals = new long[0];

    /** The groups that arrived last time. The owner may have forgotten any others. */
    private BitSet usual = new BitSet();

    private long[] usualGroups = new long[0];

    /** The ranks of their keys, unless those are all the keys. */
    private int @Nullable [] usualRanks;

    Totals(Map.Entry<Integer, RelayTable> entry) {
      partition = entry.getKey();
      table = entry.getValue();
    }

    synchronized void add(int group, int firstKey, long[] values, int count) {
      if (totals.length == 0) {
        totals = new long[table.keys()];
        Arrays.fill(totals, identity);
        bytes.addAndGet((long) Long.BYTES * totals.length);
      }
      arrived.set(group);
      combiner.mergeAll(values, 0, count, table.ranks()[group], firstKey, totals);
    }

    /** Holds no lock, as sending may wait. The end of the hop orders it after every add. */
    void release(TaskThread thread) {
      if (arrived.isEmpty()) {
        return;
      }
      if (!arrived.equals(usual)) {
        adapt();
      }
      int[] ranks = usualRanks;
      int keys = ranks == null ? totals.length : ranks.length;
      int owner = placement.ownerOf(partition);
      for (int first = 0; first < keys; first += KeyBlock.MAX_KEYS) {
        int count = Math.min(KeyBlock.MAX_KEYS, keys - first);
        ValueHeader header =
            new ValueHeader(partition, usualGroups, ExternalEdges.TOTALS, first, count);
        if (ranks == null) {
          header.send(prefix, totals, first, owner, thread);
        } else {
          header.send(
              prefix, gather(ranks, first, count, scratch[thread.index()]), 0, owner, thread);
        }
      }
      Arrays.fill(totals, identity);
      arrived.clear();
    }

    private long[] gather(int[] ranks, int first, int count, long[] values) {
      for (int i = 0; i < count; i++) {
        values[i] = totals[ranks[first + i]];
      }
      return values;
    }

    private void adapt() {
      usual = (BitSet) arrived.clone();
      int[] present = usual.stream().toArray();
      usualGroups = IntStream.of(present).mapToLong(each -> table.groups()[each]).toArray();
      usualRanks =
          present.length == table.groups().length
              ? null
              : RelayTable.union(IntStream.of(present).mapToObj(i -> table.ranks()[i]).toList());
    }
  }
}
