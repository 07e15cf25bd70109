package tessera.core.coordinator.job;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.Owners;
import tessera.core.store.ReplicaSet;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/**
 * When an epoch should make way for more workers, if there are no rounds for a {@link Balancer} to
 * judge by. Nobody knows how long the job will last, so they wait until doing without them has cost
 * as much as taking them in. Each method is called at every tick.
 */
final class Newcomers {
  /** However much newcomers would add, they first show for this many set-ups that they stay. */
  private static final int SET_UPS_OF_PROOF = 4;

  /** How long an executor usually takes to start, at most. */
  private static final int START_TICKS = 2 * Ticks.PER_SECOND;

  /** What a new epoch costs a load: the tasks that are running. */
  private static final double INTERRUPTION_TICKS = 0.5 * Ticks.PER_SECOND;

  /** Owners give up what they have begun for more than one newcomer to so many members. */
  static final int MEMBERS_PER_HELPER = 6;

  /** Clients wait while tables are restored, so one move gives each thread only about so much. */
  private static final long RESTORED_BYTES = 64 << 20;

  private final HealthLedger ledger;
  private final JobMetadata metadata;
  private final EpochMembers next;
  private final Set<Member> members;
  private long waitedTicks;
  private int waiting;
  private @Nullable Owners shares;

  Newcomers(HealthLedger ledger, JobMetadata metadata, EpochMembers next, List<Member> members) {
    this.ledger = ledger;
    this.metadata = metadata;
    this.next = next;
    this.members = Set.copyOf(members);
  }

  List<Member> among(List<Member> workers) {
    return workers.stream().filter(each -> !members.contains(each)).toList();
  }

  /** Whether a worker has only just come, and will be ready in a moment. */
  boolean areStillStarting(ExecutorAllocation executors) {
    return among(ledger.eligible()).stream()
        .anyMatch(
            each -> ledger.ticksAlive(each) < START_TICKS && executors.executorOn(each).isEmpty());
  }

  /** Whether a first load should go on with these workers. */
  boolean shouldHelpWithLoad(List<Member> workers) {
    int added = among(workers).size();
    // Workers often come together, so it waits until no more have come for a moment.
    waitedTicks = added == waiting ? waitedTicks + 1 : 0;
    waiting = added;
    return waitedTicks >= Ticks.PER_SECOND
        && (MEMBERS_PER_HELPER * added > members.size()
            || (!next.experience.haveOwnersBegun()
                && waitedTicks * added > INTERRUPTION_TICKS * members.size()));
  }

  /** For a job that serves or is short of memory: shares by memory, if it is time for them. */
  Optional<Owners> byMemory(List<Member> workers, double setUpTicks, long tableBytes) {
    Owners present = metadata.owners.get().orElseThrow();
    if (shares == null || !shares.members().equals(workers)) {
      shares = spreadByMemory(present, workers);
    }
    int[] before = Assignment.survivingOwners(present, workers);
    int[] has = counts(before, workers);
    int[] due = counts(shares.owners(), workers);
    List<Member> underused =
        IntStream.range(0, has.length)
            .filter(
                each ->
                    !members.contains(workers.get(each))
                        || (!wasRelieved(workers.get(each))
                            && (due[each] > has[each] + 1 || (has[each] == 0 && due[each] > 0))))
            .mapToObj(workers::get)
            .toList();
    waitedTicks = underused.isEmpty() ? 0 : waitedTicks + 1;
    boolean shortOfCopies = members.size() < ReplicaSet.COPIES && metadata.job().serves();
    double setUps =
        shortOfCopies
            ? 0
            : Math.max(SET_UPS_OF_PROOF, (double) workers.size() / Math.max(1, underused.size()));
    long ticks = Ticks.PER_SECOND + (long) (setUps * setUpTicks);
    if (waitedTicks < ticks
        || underused.stream().allMatch(each -> ledger.ticksAlive(each) < ticks)) {
      return Optional.empty();
    }
    return Optional.of(inPart(shares, tableBytes));
  }

  /** As much of a move as clients can wait for. */
  Owners inPart(Owners aim, long tableBytes) {
    List<Member> workers = aim.members();
    int[] before = Assignment.survivingOwners(metadata.owners.get().orElseThrow(), workers);
    long[] taken = new long[workers.size()];
    int[] after = aim.owners().clone();
    for (int partition = 0; partition < after.length; partition++) {
      int owner = after[partition];
      if (taken[owner] >= RESTORED_BYTES * workers.get(owner).threads()) {
        after[partition] = before[partition];
      } else if (owner != before[partition]) {
        taken[owner] += tableBytes / after.length;
      }
    }
    return new Owners(workers, after, aim.mostWorkers());
  }

  /** Its share is the {@link Balancer}'s matter, or the two would undo each other's moves. */
  private boolean wasRelieved(Member worker) {
    return !next.isTight() && next.experience.speeds.wasRelieved(worker);
  }

  /**
   * A worker with less memory than most gets less. One with more gets more only if memory is short.
   */
  private Owners spreadByMemory(Owners present, List<Member> workers) {
    double median =
        workers.stream().mapToDouble(next::tableRoom).sorted().toArray()[workers.size() / 2];
    double most = next.isTight() ? Double.MAX_VALUE : median;
    return Assignment.spread(
        present, workers, each -> Math.min(most, next.tableRoom(each)) / slownessOf(each));
  }

  private double slownessOf(Member worker) {
    return wasRelieved(worker)
        ? Math.max(1, next.experience.speeds.slownessOf(worker).orElse(1.0))
        : 1;
  }

  private static int[] counts(int[] owners, List<Member> workers) {
    int[] counts = new int[workers.size()];
    Arrays.stream(owners).forEach(owner -> counts[owner]++);
    return counts;
  }
}
