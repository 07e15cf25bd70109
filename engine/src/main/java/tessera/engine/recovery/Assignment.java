package tessera.engine.recovery;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import tessera.engine.record.JobRecord;
import tessera.engine.record.JobRecord.Owners;
import tessera.engine.wire.Member;

/** Decides who owns which partitions, moving as few as it can. */
final class Assignment {
  /** Several partitions a worker let a dead one's load be spread; too many make parcels tiny. */
  private static final int PARTITIONS_PER_WORKER = 8;

  private static final int LARGE_CLUSTER = 256;

  /** From this size even an idle spare takes only one at a time, so that they load side by side. */
  private static final int SPREADING_CLUSTER = 32;

  private Assignment() {}

  /**
   * The owners for a job's next epoch.
   *
   * @param members in the order of their seats
   * @param moving whether the last epoch ended by choice, so that newcomers may take a full share
   */
  static Owners of(
      JobRecord record, List<Member> members, boolean moving, ToDoubleFunction<Member> pace) {
    if (record.owners.get().isEmpty()) {
      return first(members, record.spec().partitions());
    }
    Owners before = record.owners.get().get();
    // Before anything is loaded, nothing is lost by dealing the partitions out afresh.
    return record.inputs.get().isEmpty()
        ? first(members, record.spec().partitions())
        : next(before, members, moving && !before.members().containsAll(members), pace);
  }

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
   * Leaves survivors their partitions, and gives the rest to whoever would be done soonest.
   *
   * @param even whether survivors also give up what they have beyond an even share
   * @param pace how long a worker takes over a partition, where 1 is usual
   */
  static Owners next(
      Owners before, List<Member> members, boolean even, ToDoubleFunction<Member> pace) {
    Map<Member, Integer> numbers = new HashMap<>();
    members.forEach(member -> numbers.put(member, numbers.size()));
    int[] owners =
        Arrays.stream(before.owners())
            .map(owner -> numbers.getOrDefault(before.members().get(owner), -1))
            .toArray();
    int[] loads = new int[members.size()];
    Arrays.stream(owners).filter(owner -> owner >= 0).forEach(owner -> loads[owner]++);
    int[] quotas =
        even
            ? evenQuotas(loads, owners.length)
            : quotas(loads, owners.length, members.stream().mapToDouble(pace).toArray());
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

  /** An even share for each. Those who have most now keep the odd ones, so that fewest move. */
  private static int[] evenQuotas(int[] loads, int partitions) {
    int[] quotas = new int[loads.length];
    Arrays.fill(quotas, partitions / loads.length);
    IntStream.range(0, loads.length)
        .boxed()
        .sorted(Comparator.comparingInt(worker -> -loads[worker]))
        .limit(partitions % loads.length)
        .forEach(worker -> quotas[worker]++);
    return quotas;
  }

  /**
   * Adds the partitions that have no owner. The slowest machine sets a round's time, so a fast one
   * often takes another for free; but none goes past an even share, for its memory's sake.
   */
  private static int[] quotas(int[] loads, int partitions, double[] paces) {
    int[] quotas = loads.clone();
    int share = Math.ceilDiv(partitions, loads.length);
    boolean spread = loads.length >= SPREADING_CLUSTER;
    Queue<Integer> takers =
        new PriorityQueue<>(
            Comparator.<Integer, Boolean>comparing(worker -> quotas[worker] >= share)
                .thenComparingInt(worker -> spread ? quotas[worker] - loads[worker] : 0)
                .thenComparingDouble(worker -> (quotas[worker] + 1) * paces[worker])
                .thenComparing(Comparator.reverseOrder()));
    IntStream.range(0, quotas.length).forEach(takers::add);
    for (int left = partitions - Arrays.stream(loads).sum(); left > 0; left--) {
      int taker = takers.remove();
      quotas[taker]++;
      takers.add(taker);
    }
    return quotas;
  }
}
