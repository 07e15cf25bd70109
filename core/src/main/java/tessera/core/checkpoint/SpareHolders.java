package tessera.core.checkpoint;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import tessera.core.shuffle.Grid;
import tessera.core.wire.Member;
import tessera.core.wire.Plan;

/**
 * Who stands in for one worker's usual {@link ReplicaSet}, and for how long. A holder that failed
 * or was slow is left out of the next checkpoint files too, so that only one checkpoint pays for
 * finding out. This only places one worker's files; it takes nobody out of a job. For the saving
 * task.
 */
final class SpareHolders {
  private static final long LEAST_AVOIDED_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MOST_AVOIDED_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int MOST_DOUBLINGS = 7;

  /** Trying a slow holder again then takes at most a tenth of its time. */
  private static final int AVOIDED_PER_LATE_NANO = 10;

  /** An upload that was given up, when, and how many were just before it. */
  private record Strike(Upload upload, long atNanos, int earlier) {}

  private final List<Member> members;
  private final boolean workersDisks;
  private final ReplicaSet usual;
  private final List<Integer> candidates;
  private final LongSupplier clock;
  private final Map<Integer, Strike> strikes = new HashMap<>();

  SpareHolders(Plan plan, int self, boolean workersDisks, LongSupplier clock) {
    this.workersDisks = workersDisks;
    this.clock = clock;
    members = plan.members();
    // In shared storage, a checkpoint file is written once, by its own worker.
    usual =
        workersDisks
            ? ReplicaSet.of(members, Grid.of(plan), self)
            : new ReplicaSet(List.of(self), List.of());
    candidates = workersDisks ? ReplicaSet.spares(members.size(), Grid.of(plan), self) : List.of();
  }

  boolean areWorkersDisks() {
    return workersDisks;
  }

  ReplicaSet usual() {
    return usual;
  }

  /**
   * The holders of the next checkpoint file. An avoided holder without a stand-in keeps its copy,
   * since there are never fewer copies; but it loses its stripe, since fewer stripes are as safe.
   */
  ReplicaSet place(boolean mayStripe) {
    List<Integer> copies = substituted(usual.copies(), false);
    List<Integer> striped = mayStripe ? substituted(usual.striped(), true) : List.of();
    return new ReplicaSet(copies, striped.size() > ReplicaSet.COPIES ? striped : List.of());
  }

  /**
   * A stand-in for one of a checkpoint file's holders. The checkpoint file stays on as many racks,
   * unless that would leave a copy unwritten.
   */
  Optional<Integer> replacement(
      List<Integer> holders, int slot, boolean striped, List<Integer> excluded) {
    // A stripe can be done without, but a copy cannot, so for a copy even a slow spare will do.
    boolean required = !striped && hasFailed(holders.get(slot));
    return candidates.stream()
        .filter(spare -> !excluded.contains(spare))
        .filter(spare -> required ? !hasFailed(spare) : !isAvoided(spare))
        .filter(spare -> required || keepsRacks(holders, slot, spare))
        .min(
            Comparator.comparing((Integer spare) -> !keepsRacks(holders, slot, spare))
                .thenComparing(this::isAvoided));
  }

  /** The upload has failed, or holds up the others. */
  void avoid(Upload upload) {
    Strike last = strikes.get(upload.holder());
    int earlier = last == null ? 0 : Math.min(last.earlier + 1, MOST_DOUBLINGS);
    strikes.put(upload.holder(), new Strike(upload, clock.getAsLong(), earlier));
  }

  /** The holder has finished an upload before any backup did. */
  void forgive(int holder) {
    strikes.remove(holder);
  }

  private List<Integer> substituted(List<Integer> holders, boolean striped) {
    List<Integer> chosen = new ArrayList<>(holders);
    for (int slot = chosen.size() - 1; slot >= 0; slot--) {
      if (isAvoided(chosen.get(slot))) {
        Optional<Integer> spare = replacement(chosen, slot, striped, chosen);
        if (spare.isPresent()) {
          chosen.set(slot, spare.get());
        } else if (striped) {
          chosen.remove(/* index */ slot);
        }
      }
    }
    return chosen;
  }

  private boolean keepsRacks(List<Integer> holders, int slot, int spare) {
    List<Integer> after = new ArrayList<>(holders);
    after.set(slot, spare);
    return ReplicaSet.racks(members, after) >= ReplicaSet.racks(members, holders);
  }

  private boolean hasFailed(int holder) {
    Strike strike = strikes.get(holder);
    return strike != null && strike.upload.hasFailed() && isAvoided(holder);
  }

  /** A holder that still owes answers gets nothing more, which bounds what waits in its memory. */
  private boolean isAvoided(int holder) {
    Strike strike = strikes.get(holder);
    if (strike == null) {
      return false;
    }
    long lateNanos = Math.max(0, strike.upload.answeredNanos() - strike.atNanos);
    // A write that fails costs little, so a full disk is tried often.
    long nanos =
        strike.upload.hasFailed()
            ? LEAST_AVOIDED_NANOS
            : Math.max(LEAST_AVOIDED_NANOS << strike.earlier, AVOIDED_PER_LATE_NANO * lateNanos);
    return strike.upload.unanswered() > 0
        || clock.getAsLong() - strike.atNanos < lateNanos + Math.min(nanos, MOST_AVOIDED_NANOS);
  }
}
