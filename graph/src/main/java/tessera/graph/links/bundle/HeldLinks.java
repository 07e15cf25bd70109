package tessera.graph.links.bundle;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.engine.step.Lanes;
import tessera.graph.links.ids.Cut;
import tessera.graph.links.ids.Ranges;
import tessera.graph.links.route.KeyBlock;

/**
 * What a worker holds of the links under one cut, from epoch to epoch. Each call changes it wholly
 * or not at all, so it is whole wherever an epoch ends.
 */
public final class HeldLinks {
  private final Cut cut;
  private final Ranges ranges;
  private final @Nullable LinkPartition[] members;
  private final List<Bundle> bundles = new ArrayList<>();
  private final NavigableMap<Integer, Confluence> confluences = new TreeMap<>();
  private long[] heard = new long[0];
  private volatile long bytes;
  private volatile List<Popular> popular = List.of();

  public HeldLinks(Cut cut, int partitions) {
    this.cut = cut;
    ranges = cut.ranges();
    members = new LinkPartition[partitions];
  }

  public Cut cut() {
    return cut;
  }

  public Ranges ranges() {
    return ranges;
  }

  public List<Bundle> bundles() {
    return bundles;
  }

  public List<LinkPartition> members() {
    return bundles.stream().flatMap(bundle -> bundle.members().stream()).toList();
  }

  public boolean holds(int partition) {
    return members[partition] != null;
  }

  public LinkPartition member(int partition) {
    return Objects.requireNonNull(members[partition], "the partition is on another worker");
  }

  /** The bundles whose keys every settled member has, ascending. */
  public long[] heard() {
    return heard;
  }

  /** By partition, for those whose values this worker can combine if they pass it. */
  public NavigableMap<Integer, Confluence> confluences() {
    return confluences;
  }

  /** Replaces what is known of the values for partitions that have just been sent all keys. */
  public void learn(int[] partitions, Map<Integer, Confluence> learnt) {
    Arrays.stream(partitions).forEach(confluences::remove);
    confluences.putAll(learnt);
    refresh();
  }

  public void add(Bundle bundle) {
    bundles.add(bundle);
    refresh();
  }

  public void keepOnly(IntPredicate partitions) {
    bundles.replaceAll(bundle -> bundle.keeping(partitions));
    bundles.removeIf(bundle -> !bundle.isWorthKeeping());
    refresh();
  }

  /**
   * Gives each member its state, now that all have the keys of the live bundles.
   *
   * @param keys those that have just arrived, by partition and then by bundle
   */
  public void settle(Map<Integer, Map<Long, List<KeyBlock>>> keys, long[] live, Lanes lanes)
      throws IOException {
    Settler settler = new Settler(cut, ranges, live);
    List<LinkPartition> all = members();
    LinkPartition.Settled[] states = new LinkPartition.Settled[all.size()];
    lanes.forEach(
        all.size(),
        (lane, item) -> {
          LinkPartition member = all.get(item);
          states[item] =
              settler.settle(member, keys.getOrDefault(member.partition(), Map.of()), lane);
        });
    // Nothing has changed up to here, and nothing from here on can be aborted.
    for (int i = 0; i < states.length; i++) {
      all.get(i).settle(states[i]);
    }
    heard = live;
    refresh();
  }

  public long bytes() {
    return bytes;
  }

  public List<Popular> popular() {
    return popular;
  }

  private void refresh() {
    popular = bundles.stream().flatMap(bundle -> bundle.popular().stream()).toList();
    Arrays.fill(members, null);
    members().forEach(member -> members[member.partition()] = member);
    bytes =
        bundles.stream().mapToLong(Bundle::bytes).sum()
            + confluences.values().stream().mapToLong(Confluence::bytes).sum();
  }
}
