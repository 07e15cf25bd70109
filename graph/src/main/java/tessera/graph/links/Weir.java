package tessera.graph.links;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.graph.links.bundle.Confluence;
import tessera.graph.links.route.KeyBlock;

/**
 * Holds back the values for one table that pass a relay, merges those for the same page, and lets
 * them go when all have come. It is used again in every round of one epoch and dies with it, so a
 * round that is repeated meets nothing of the first try.
 */
public final class Weir {
  private final Placement placement;
  private final int worker;
  private final long silence;
  private final LongBinaryOperator merge;
  private final byte[] header;
  private final @Nullable Pool[] byPartition;
  private final List<Pool> pools;
  private final long[][] scratch;
  private final AtomicLong bytes = new AtomicLong();

  /**
   * Takes no room until values come.
   *
   * @param silence the merge's identity
   * @param header what each parcel begins with
   */
  public Weir(
      LinkTable table,
      Placement placement,
      int worker,
      long silence,
      LongBinaryOperator merge,
      byte[] header) {
    this.placement = placement;
    this.worker = worker;
    this.silence = silence;
    this.merge = merge;
    this.header = header;
    Map<Integer, Confluence> confluences = table.heldLinks().confluences();
    pools = confluences.entrySet().stream().map(Pool::new).toList();
    byPartition = new Pool[placement.partitions()];
    pools.forEach(pool -> byPartition[pool.partition] = pool);
    int lanes = pools.isEmpty() ? 0 : placement.machines().get(worker).lanes();
    scratch = new long[lanes][KeyBlock.MAX_KEYS];
  }

  /** Callable from any thread. */
  public long bytes() {
    return bytes.get();
  }

  /**
   * Is offered a parcel from just after its header, and returns whether it took it.
   *
   * @param slot below the number of lanes, and not the same in two calls at once
   */
  public boolean hold(ByteBuffer parcel, int slot) {
    Label label = Label.read(parcel);
    Pool pool = byPartition[label.partition()];
    if (pool == null || label.channel() != KeyBlock.ROUTE || label.bundles().length != 1) {
      return false;
    }
    int bundle = Arrays.binarySearch(pool.confluence.bundles(), label.bundles()[0]);
    if (bundle < 0) {
      return false;
    }
    label.unpack(parcel, scratch[slot]);
    pool.add(bundle, label.firstKey(), scratch[slot], label.count());
    return true;
  }

  /** Sends on all that was held. No more may come until the next round. */
  public void release(Lanes lanes) throws IOException {
    // Each relay starts elsewhere, so that they do not all send to the same worker at once.
    int first = (int) ((long) pools.size() * worker / placement.workers());
    lanes.forEach(
        pools.size(), (lane, item) -> pools.get((first + item) % pools.size()).release(lane));
  }

  /** The totals for one partition. */
  private final class Pool {
    private final int partition;
    private final Confluence confluence;
    private final BitSet arrived = new BitSet();
    private long[] totals = new long[0];

    /** The bundles that arrived last time. The owner may have forgotten any others. */
    private BitSet usual = new BitSet();

    private long[] usualBundles = new long[0];

    /** The places of their keys, unless those are all the places. */
    private int @Nullable [] usualPlaces;

    Pool(Map.Entry<Integer, Confluence> entry) {
      partition = entry.getKey();
      confluence = entry.getValue();
    }

    synchronized void add(int bundle, int firstKey, long[] values, int count) {
      if (totals.length == 0) {
        totals = new long[confluence.keys()];
        Arrays.fill(totals, silence);
        bytes.addAndGet((long) Long.BYTES * totals.length);
      }
      int[] places = confluence.places()[bundle];
      Objects.checkFromIndexSize(firstKey, count, places.length);
      arrived.set(bundle);
      for (int i = 0; i < count; i++) {
        int place = places[firstKey + i];
        totals[place] = merge.applyAsLong(totals[place], values[i]);
      }
    }

    /** Holds no lock, as sending may wait. The end of the hop orders it after every add. */
    void release(Lane lane) {
      if (arrived.isEmpty()) {
        return;
      }
      if (!arrived.equals(usual)) {
        adapt();
      }
      long[] values = scratch[lane.index()];
      int[] places = usualPlaces;
      int keys = places == null ? totals.length : places.length;
      for (int first = 0; first < keys; first += KeyBlock.MAX_KEYS) {
        int count = Math.min(KeyBlock.MAX_KEYS, keys - first);
        if (places == null) {
          System.arraycopy(totals, first, values, 0, count);
        } else {
          gather(places, first, values, count);
        }
        new Label(partition, usualBundles, KeyBlock.ROUTE, first, count)
            .send(header, values, placement.ownerOf(partition), lane);
      }
      Arrays.fill(totals, silence);
      arrived.clear();
    }

    private void gather(int[] places, int first, long[] values, int count) {
      for (int i = 0; i < count; i++) {
        values[i] = totals[places[first + i]];
      }
    }

    private void adapt() {
      usual = (BitSet) arrived.clone();
      int[] present = usual.stream().toArray();
      usualBundles = IntStream.of(present).mapToLong(each -> confluence.bundles()[each]).toArray();
      usualPlaces =
          present.length == confluence.bundles().length
              ? null
              : Confluence.union(
                  IntStream.of(present).mapToObj(each -> confluence.places()[each]).toList());
    }
  }
}
