package tessera.graph.links.bundle;

import java.util.List;
import java.util.function.IntPredicate;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.route.Fan;
import tessera.graph.links.route.KeyBlock;
import tessera.graph.links.route.Route;

/**
 * Partitions that one worker loaded together, and the one route that combines all of their links.
 *
 * @param identity a fingerprint of the partitions that it was built from. They alone decide its
 *     keys, so receivers need not care who built it, or in which epoch
 * @param members those of the partitions that the worker still owns; the slots of the others send
 *     the merge's identity
 * @param links how many it was built from
 */
public record Bundle(
    long identity,
    List<LinkPartition> members,
    long links,
    Route route,
    List<Fan> fans,
    List<KeyBlock> keys,
    List<Popular> popular) {
  static Bundle of(
      List<LinkPartition> members,
      Route route,
      List<Fan> fans,
      List<KeyBlock> keys,
      List<Popular> popular) {
    long identity = members.stream().mapToLong(LinkPartition::partition).reduce(0, Bits::fold);
    return new Bundle(identity, members, linksOf(members), route, fans, keys, popular);
  }

  Bundle keeping(IntPredicate partitions) {
    List<LinkPartition> kept =
        members.stream().filter(each -> partitions.test(each.partition())).toList();
    return new Bundle(identity, kept, links, route, fans, keys, popular);
  }

  /**
   * Whether scanning the links that have left costs less than loading the rest again. It takes most
   * of them, so no two workers keep bundles of one identity that have any keys.
   */
  boolean isWorthKeeping() {
    return !members.isEmpty() && 3 * linksOf(members) >= 2 * links;
  }

  long bytes() {
    return members.stream().mapToLong(LinkPartition::bytes).sum()
        + keys.stream().mapToLong(block -> block.runs().length).sum()
        + route.bytes();
  }

  private static long linksOf(List<LinkPartition> members) {
    return members.stream().mapToLong(LinkPartition::links).sum();
  }
}
