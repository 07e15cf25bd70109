package tessera.core.coordinator.assignment;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tessera.protocol.Member;

/**
 * The order of an epoch's members, which decides their neighbours in the grid and the tree. Workers
 * keep their seats from epoch to epoch and from job to job: new paths cost handshakes, and on a
 * large cluster some do not work. Lives on the loop.
 */
public final class MemberRanks {
  private List<Member> latest = List.of();

  /**
   * Orders the members so that as many as can keep their numbers.
   *
   * @param own the job's last members; a new job takes the seats that were last used by any
   */
  public List<Member> rank(List<Member> members, Optional<List<Member>> own) {
    List<Member> before = own.orElse(latest);
    Set<Member> staying = new HashSet<>(before.subList(0, Math.min(before.size(), members.size())));
    staying.retainAll(new HashSet<>(members));
    Iterator<Member> others =
        members.stream().filter(member -> !staying.contains(member)).iterator();
    List<Member> ranked = new ArrayList<>();
    for (int rank = 0; rank < members.size(); rank++) {
      ranked.add(
          rank < before.size() && staying.contains(before.get(rank))
              ? before.get(rank)
              : others.next());
    }
    latest = ranked;
    return ranked;
  }
}
