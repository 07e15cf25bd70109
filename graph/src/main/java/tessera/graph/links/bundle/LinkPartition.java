package tessera.graph.links.bundle;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.graph.Graph;

/**
 * A partition as part of a bundle. It is <em>bare</em> until every bundle has sent it keys: only
 * then does it know the pages that are targets alone, and can number its pages.
 */
public final class LinkPartition {
  private final int partition;
  private final long links;
  private final int firstSlot;
  private final int slotCount;
  private final @Nullable Adjacency adjacency;
  private @Nullable Sources sources;
  private @Nullable Settled settled;
  private long[] unpacked = new long[0];

  /** What each relay last combined, by the first of its bundles. */
  private final Map<Long, Combined> combined = new HashMap<>();

  private record Combined(long[] bundles, int[] pages) {}

  /**
   * A partition with its pages.
   *
   * @param slots each page's, from the member's first; pages that are not sources share the last
   */
  record Settled(Pages pages, int[] slots, Inflow inflow) {
    Settled with(Inflow other) {
      return new Settled(pages, slots, other);
    }
  }

  LinkPartition(
      int partition, long links, int firstSlot, Sources sources, @Nullable Adjacency adjacency) {
    this.partition = partition;
    this.links = links;
    this.firstSlot = firstSlot;
    this.sources = sources;
    this.adjacency = adjacency;
    slotCount = sources.count() + 1;
  }

  public int partition() {
    return partition;
  }

  public long links() {
    return links;
  }

  /** Where its slots begin among those of its bundle. */
  public int firstSlot() {
    return firstSlot;
  }

  public int endSlot() {
    return firstSlot + slotCount;
  }

  public Pages pages() {
    return settled().pages();
  }

  /** Each page's slot, from the {@link #firstSlot}. Read only. */
  public int[] slots() {
    return settled().slots();
  }

  public void forEachEdge(int page, Graph.EdgeVisitor visitor) {
    if (adjacency == null) {
      throw new IllegalStateException("following links needs GraphInput.Use.FOLLOW or BOTH");
    }
    adjacency.forEachEdge(slots()[page], visitor);
  }

  /** Room for values that have arrived. Hold this member's monitor while using it. */
  public long[] unpacked(int count) {
    if (unpacked.length < count) {
      unpacked = new long[count];
    }
    return unpacked;
  }

  /**
   * The page of each key on one bundle's channel, or on the routes of several that a relay has
   * combined. For several, hold this member's monitor.
   */
  public int[] pagesOf(long[] bundles, int channel) {
    Inflow inflow = settled().inflow();
    if (bundles.length == 1) {
      return inflow.pages(bundles[0], channel);
    }
    Combined known = combined.get(bundles[0]);
    if (known == null || !Arrays.equals(known.bundles, bundles)) {
      List<int[]> each =
          Arrays.stream(bundles).mapToObj(one -> inflow.pages(one, channel)).toList();
      known = new Combined(bundles, Confluence.union(each));
      combined.put(bundles[0], known);
    }
    return known.pages;
  }

  public boolean isBare() {
    return settled == null;
  }

  /** Of a member that is bare. */
  Sources sources() {
    return Objects.requireNonNull(sources);
  }

  Settled settled() {
    return Objects.requireNonNull(settled, "the partition has not been loaded");
  }

  /** What a bare member would be with these pages, which include its sources, and no inflow. */
  Settled withPages(long[] ids) {
    Sources own = sources();
    double[] sourceWeights = own.outWeights();
    int[] degrees = new int[ids.length];
    double[] outWeights = sourceWeights == null ? null : new double[ids.length];
    int[] slots = new int[ids.length];
    Arrays.fill(slots, slotCount - 1);
    for (int source = 0, page = 0; source < own.count(); source++) {
      while (ids[page] != own.ids()[source]) {
        page++;
      }
      degrees[page] = own.degrees()[source];
      slots[page] = own.slots()[source];
      if (sourceWeights != null && outWeights != null) {
        outWeights[page] = sourceWeights[source];
      }
    }
    return new Settled(new Pages(ids, degrees, outWeights), slots, Inflow.NONE);
  }

  void settle(Settled state) {
    settled = state;
    sources = null;
    combined.clear();
  }

  long bytes() {
    long followed = adjacency == null ? 0 : adjacency.bytes();
    return settled == null
        ? followed + 16L * slotCount
        : followed + settled.pages.bytes() + 4L * settled.slots.length + settled.inflow.bytes();
  }
}
