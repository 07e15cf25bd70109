package tessera.engine.checkpoint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tessera.engine.wire.Member;

/**
 * Which workers keep copies for each other. Groups are small and fixed, so that losing several
 * disks at random seldom loses all copies of anything, and each spans as many racks as it can.
 */
public final class CopyGroups {
  /** Three copies survive any two lost disks. */
  public static final int COPIES = 3;

  private CopyGroups() {}

  /** The other members that hold copies of this one's pieces. */
  static List<Integer> holdersFor(List<Member> members, int self) {
    List<Integer> group = groupOf(members, self);
    Collections.rotate(group, -group.indexOf(self));
    List<Integer> others = new ArrayList<>(group.subList(1, group.size()));
    List<Integer> holders = new ArrayList<>();
    Set<String> racks = new HashSet<>(Set.of(rack(members.get(self))));
    while (holders.size() < COPIES - 1 && !others.isEmpty()) {
      Integer next =
          others.stream()
              .filter(other -> !racks.contains(rack(members.get(other))))
              .findFirst()
              .orElse(others.getFirst());
      others.remove(/* element */ next);
      holders.add(next);
      racks.add(rack(members.get(next)));
    }
    return holders;
  }

  /** Deals the members out in rack order, which keeps a rack's machines apart. */
  private static List<Integer> groupOf(List<Member> members, int self) {
    List<Integer> order =
        IntStream.range(0, members.size())
            .boxed()
            .sorted(Comparator.comparing(member -> rack(members.get(member))))
            .toList();
    int groups = Math.max(1, members.size() / COPIES);
    List<Integer> group = new ArrayList<>();
    for (int at = order.indexOf(self) % groups; at < order.size(); at += groups) {
      group.add(order.get(at));
    }
    return group;
  }

  /** Without a label, a machine is a rack of its own. */
  private static String rack(Member member) {
    return member.rack().isEmpty() ? member.host() : member.rack();
  }
}
