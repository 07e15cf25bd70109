package tessera.engine.recovery;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tessera.engine.record.JobRecord.Owners;
import tessera.engine.wire.Member;

/** Decides who owns which partitions, moving as few as it can. */
final class Assignment {
  /** Several partitions a worker let a dead one's load be spread; too many make parcels tiny. */
  private static final int PARTITIONS_PER_WORKER = 8;

  private static final int LARGE_CLUSTER = 256;

  private Assignment() {}

  /** Consecutive partitions for each worker, in equal numbers. */
  static Owners first(List<Member> members, int requestedPartitions) {
    int lanes = members.stream().mapToInt(Member::lanes).max().orElse(1);
    int each =
        Math.max(PARTITIONS_PER_WORKER / (members.size() > LARGE_CLUSTER ? 2 : 1), 2 * lanes);
    int[] owners = new int[requestedPartitions > 0 ? requestedPartitions : each * members.size()];
    Arrays.setAll(owners, partition -> (int) ((long) partition * members.size() / owners.length));
    return new Owners(members, owners, members.size());
  }

  /**
   * Leaves survivors their partitions, and gives the rest to whoever has fewest.
   *
   * @param even whether survivors also give up what they have beyond an even share
   */
  static Owners next(Owners before, List<Member> members, boolean even) {
    Map<Member, Integer> numbers = new HashMap<>();
    members.forEach(member -> numbers.put(member, numbers.size()));
    int[] owners =
        Arrays.stream(before.owners())
            .map(owner -> numbers.getOrDefault(before.members().get(owner), -1))
            .toArray();
    int[] loads = new int[members.size()];
    Arrays.stream(owners).filter(owner -> owner >= 0).forEach(owner -> loads[owner]++);
    int[] quotas =
        quotas(loads, (int) Arrays.stream(owners).filter(owner -> owner < 0).count(), even);
    int taker = 0;
    for (int partition = owners.length - 1; partition >= 0; partition--) {
      int owner = owners[partition];
      if (owner < 0 || loads[owner] > quotas[owner]) {
        while (loads[taker] >= quotas[taker]) {
          taker++;
        }
        if (owner >= 0) {
          loads[owner]--;
        }
        loads[taker]++;
        owners[partition] = taker;
      }
    }
    return new Owners(members, owners, Math.max(before.mostWorkers(), members.size()));
  }

  /** How many partitions each should end with. Ties go to the leaves of the tree. */
  private static int[] quotas(int[] loads, int orphans, boolean even) {
    int[] quotas = loads.clone();
    TreeSet<Integer> byQuota =
        new TreeSet<>(
            Comparator.<Integer>comparingInt(worker -> quotas[worker])
                .thenComparing(Comparator.reverseOrder()));
    IntStream.range(0, quotas.length).forEach(byQuota::add);
    for (int left = orphans;
        left > 0 || (even && quotas[byQuota.last()] > quotas[byQuota.first()] + 1);
        left--) {
      if (left <= 0) {
        int fullest = byQuota.removeLast();
        quotas[fullest]--;
        byQuota.add(fullest);
      }
      int emptiest = byQuota.removeFirst();
      quotas[emptiest]++;
      byQuota.add(emptiest);
    }
    return quotas;
  }
}
