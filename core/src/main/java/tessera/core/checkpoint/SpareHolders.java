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
import tessera.protocol.Member;
import tessera.protocol.Plan;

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
  private record Abandoned(Upload upload, long atNanos, int earlier) {}

  private final List<Member> members;
  private final boolean workersDisks;
  private final ReplicaSet usual;
  private final List<Integer> candidates;
  private final LongSupplier clock;
  private final Map<Integer, Abandoned> abandonedByHolder = new HashMap<>();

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
    Abandoned last = abandonedByHolder.get(upload.holder());
    int earlier = last == null ? 0 : Math.min(last.earlier + 1, MOST_DOUBLINGS);
    abandonedByHolder.put(upload.holder(), new Abandoned(upload, clock.getAsLong(), earlier));
  }

  /** The holder has finished an upload before any backup did. */
  void stopAvoiding(int holder) {
    abandonedByHolder.remove(holder);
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
    Abandoned abandoned = abandonedByHolder.get(holder);
    return abandoned != null && abandoned.upload.hasFailed() && isAvoided(holder);
  }

  /** A holder that still owes answers gets nothing more, which bounds what waits in its memory. */
  private boolean isAvoided(int holder) {
    Abandoned abandoned = abandonedByHolder.get(holder);
    if (abandoned == null) {
      return false;
    }
    long lateNanos = Math.max(0, abandoned.upload.answeredNanos() - abandoned.atNanos);
    // A write that fails costs little, so a full disk is tried often.
    long nanos =
        abandoned.upload.hasFailed()
            ? LEAST_AVOIDED_NANOS
            : Math.max(LEAST_AVOIDED_NANOS << abandoned.earlier, AVOIDED_PER_LATE_NANO * lateNanos);
    return abandoned.upload.unanswered() > 0
        || clock.getAsLong() - abandoned.atNanos < lateNanos + Math.min(nanos, MOST_AVOIDED_NANOS);
  }
}
