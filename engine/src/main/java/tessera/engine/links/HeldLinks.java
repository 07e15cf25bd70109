package tessera.engine.links;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a worker holds of the links under one cut, from epoch to epoch. Steps change it only by
 * single calls that cannot be aborted, so it is whole wherever an epoch ends.
 */
final class HeldLinks {
  private final Cut cut;
  private final Ranges ranges;
  private final @Nullable LinkPartition[] members;
  private final List<Bundle> bundles = new ArrayList<>();
  private final SortedMap<Integer, Confluence> confluences = new TreeMap<>();
  private long[] heard = new long[0];
  private volatile long bytes;
  private volatile List<Popular> popular = List.of();

  HeldLinks(Cut cut, int partitions) {
    this.cut = cut;
    ranges = cut.ranges();
    members = new LinkPartition[partitions];
  }

  Cut cut() {
    return cut;
  }

  Ranges ranges() {
    return ranges;
  }

  List<Bundle> bundles() {
    return bundles;
  }

  List<LinkPartition> members() {
    return bundles.stream().flatMap(bundle -> bundle.members().stream()).toList();
  }

  boolean holds(int partition) {
    return members[partition] != null;
  }

  LinkPartition member(int partition) {
    return Objects.requireNonNull(members[partition], "the partition is on another worker");
  }

  /** The bundles whose keys every settled member has, ascending. */
  long[] heard() {
    return heard;
  }

  /** By partition, for those whose values this worker can combine if they pass it. */
  SortedMap<Integer, Confluence> confluences() {
    return confluences;
  }

  /** Replaces what is known of the values for partitions that have just been sent all keys. */
  void learn(int[] partitions, Map<Integer, Confluence> learnt) {
    Arrays.stream(partitions).forEach(confluences::remove);
    confluences.putAll(learnt);
    refresh();
  }

  void add(Bundle bundle) {
    bundles.add(bundle);
    refresh();
  }

  void keepOnly(IntPredicate partitions) {
    bundles.replaceAll(bundle -> bundle.keeping(partitions));
    bundles.removeIf(bundle -> !bundle.isWorthKeeping());
    refresh();
  }

  /** Gives each of the {@link #members} its state, now that all have these bundles' keys. */
  void settle(List<LinkPartition.Settled> states, long[] live) {
    List<LinkPartition> all = members();
    for (int i = 0; i < all.size(); i++) {
      all.get(i).settle(states.get(i));
    }
    heard = live;
    refresh();
  }

  long bytes() {
    return bytes;
  }

  List<Popular> popular() {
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
