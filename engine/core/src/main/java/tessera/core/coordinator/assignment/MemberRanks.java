package tessera.core.coordinator.assignment;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tessera.protocol.Member;

/**
 * Gives each member of an epoch its rank, which determines its neighbours in the grid and the
 * command tree. Workers keep their ranks across epochs and jobs where possible: new connections
 * cost handshakes, and on a large cluster some fail. Runs on the event loop.
 */
public final class MemberRanks {
  private List<Member> latest = List.of();

  /**
   * Orders the members so that as many as possible keep their ranks.
   *
   * @param own the job's last members; a new job starts from the ranks that any job used last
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
