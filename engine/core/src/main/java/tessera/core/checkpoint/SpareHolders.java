package tessera.core.checkpoint;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import tessera.core.checkpoint.UploadChannel.Upload;
import tessera.core.health.Backoff;
import tessera.core.shuffle.EpochContext;
import tessera.core.shuffle.Grid;
import tessera.core.store.Holders;
import tessera.core.store.ReplicaSet;
import tessera.protocol.EpochPlan;
import tessera.protocol.Member;

/**
 * Chooses replacements for holders in a worker's usual {@link ReplicaSet}. A holder that failed or
 * was slow is avoided for a while, so that only one checkpoint is delayed by it. So are the members
 * that the leader has found to lag in the rounds, without any delay. This affects only where this
 * worker's files go, and removes nobody from the job. Used by the task that saves.
 */
final class SpareHolders {
  private static final long MIN_AVOIDED_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_AVOIDED_NANOS = Duration.ofMinutes(10).toNanos();

  /**
   * A slow holder is avoided for this many times the delay that it caused, so retrying it costs at
   * most a tenth of the time.
   */
  private static final int AVOIDANCE_FACTOR = 10;

  /** With fewer holders than the writer, three stripes and their parity, far more is sent. */
  private static final int LEAST_CHEAPLY_STRIPED = 5;

  /** The latest upload to a holder that was abandoned. */
  private record Abandoned(Upload upload, long atNanos, Backoff backoff) {}

  final boolean workersDisks;
  final ReplicaSet usual;
  private final List<Integer> candidates;
  private final LongSupplier clock;
  private final OutsideHolders outside;
  private final Map<Integer, Abandoned> abandonedByHolder = new HashMap<>();
  private final int self;
  private List<Integer> laggards = List.of();

  SpareHolders(EpochContext context, boolean workersDisks, OutsideHolders outside) {
    this.outside = outside;
    EpochPlan plan = context.plan();
    self = context.self();
    this.workersDisks = workersDisks;
    clock = context.scope()::nowNanos;
    List<Member> members = plan.members();
    // In shared storage, a checkpoint file is written once, by its own worker.
    usual =
        workersDisks
            ? ReplicaSet.of(members, Grid.of(plan), self)
            : new ReplicaSet(List.of(self), List.of());
    candidates = workersDisks ? ReplicaSet.spares(members.size(), Grid.of(plan), self) : List.of();
  }

  /**
   * The holders of the next file. An avoided holder that has no replacement still gets its full
   * copy, unless it is stuck and a disk outside the epoch can take that. It does lose its stripe,
   * because a file with fewer stripes is just as safe.
   */
  ReplicaSet place(boolean mayStripe) {
    List<Integer> copies = substituted(usual.copies(), false);
    List<Integer> striped = mayStripe ? substituted(usual.striped(), true) : List.of();
    // Where stripes are possible, only small files are copied, and those burden nobody.
    return striped.size() > ReplicaSet.COPIES
        ? new ReplicaSet(copies, withoutLaggards(striped, true))
        : new ReplicaSet(withoutLaggards(copies, false), List.of());
  }

  /** Keeps the next file off these members, as far as that leaves it as safe. */
  void relieve(List<Integer> members) {
    laggards = members;
  }

  /** Dropping a stripe is best: a spare would add to the sets of disks that can destroy a file. */
  private List<Integer> withoutLaggards(List<Integer> holders, boolean striped) {
    List<Integer> chosen = new ArrayList<>(holders);
    for (int slot = chosen.size() - 1; slot >= 0; slot--) {
      if (chosen.get(slot) == self || !laggards.contains(chosen.get(slot))) {
        continue;
      }
      if (striped && chosen.size() > LEAST_CHEAPLY_STRIPED) {
        chosen.remove(/* index */ slot);
        continue;
      }
      Optional<Integer> spare = replacement(chosen, slot, striped, chosen);
      if (spare.isPresent() && !laggards.contains(spare.get())) {
        chosen.set(slot, spare.get());
      }
    }
    return chosen;
  }

  /**
   * A replacement for one of a file's holders. The file stays on as many racks and machines, unless
   * that would leave a copy unwritten.
   */
  Optional<Integer> replacement(
      List<Integer> holders, int slot, boolean striped, List<Integer> excluded) {
    // A stripe can be dropped but a copy cannot, so even a slow spare may take a copy.
    boolean required = !striped && isStuck(holders.get(slot));
    return candidates.stream()
        .filter(spare -> !excluded.contains(spare))
        .filter(spare -> required ? !isStuck(spare) : !isAvoided(spare))
        .filter(spare -> required || keepsRacks(holders, slot, spare))
        .min(
            Comparator.comparing((Integer spare) -> !keepsRacks(holders, slot, spare))
                .thenComparing(this::isAvoided)
                .thenComparing(laggards::contains))
        .or(() -> required && holders.size() == 1 ? outsider(excluded) : Optional.empty());
  }

  /** For a file's last copy, from which the leader has the others made. */
  private Optional<Integer> outsider(List<Integer> excluded) {
    return outside.offered().stream()
        .filter(each -> workersDisks && !excluded.contains(each) && !isStuck(each))
        .filter(each -> !Holders.isController(outside.workerOf(each)))
        .findFirst();
  }

  String nameOf(int holder) {
    return outside.workerOf(holder).name();
  }

  /** Whether the leader could have the rest made, if the members write only so many copies. */
  boolean mayWriteOnly(int copies) {
    return workersDisks && copies > 0 && copies + outside.offered().size() >= usual.copies().size();
  }

  /** The upload has failed, or holds up the others. */
  void avoid(Upload upload) {
    Abandoned last = abandonedByHolder.get(upload.holder());
    Backoff backoff = last == null ? new Backoff() : last.backoff;
    backoff.failed(clock.getAsLong(), MIN_AVOIDED_NANOS);
    abandonedByHolder.put(upload.holder(), new Abandoned(upload, clock.getAsLong(), backoff));
  }

  /** The holder has finished an upload before any hedged upload did. */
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
        } else if (striped || (isStuck(chosen.get(slot)) && mayWriteOnly(chosen.size() - 1))) {
          chosen.remove(/* index */ slot);
        }
      }
    }
    return chosen;
  }

  private boolean keepsRacks(List<Integer> holders, int slot, int spare) {
    List<Integer> after = new ArrayList<>(holders);
    after.set(slot, spare);
    return spreadOf(after) >= spreadOf(holders);
  }

  private int spreadOf(List<Integer> holders) {
    return ReplicaSet.spread(holders.stream().map(outside::workerOf).toList(), holders.size());
  }

  private boolean isStuck(int holder) {
    Abandoned abandoned = abandonedByHolder.get(holder);
    return abandoned != null && abandoned.upload.isStuck() && isAvoided(holder);
  }

  /** A holder that still owes answers gets nothing more, which bounds what waits in its memory. */
  private boolean isAvoided(int holder) {
    Abandoned abandoned = abandonedByHolder.get(holder);
    if (abandoned == null) {
      return false;
    }
    long lateNanos = Math.max(0, abandoned.upload.answeredNanos - abandoned.atNanos);
    // A write that fails costs little, so a full disk is tried often.
    long nanos =
        abandoned.upload.hasFailed()
            ? MIN_AVOIDED_NANOS
            : Math.max(abandoned.backoff.delay(MIN_AVOIDED_NANOS), AVOIDANCE_FACTOR * lateNanos);
    return abandoned.upload.unanswered() > 0
        || clock.getAsLong() - abandoned.atNanos < lateNanos + Math.min(nanos, MAX_AVOIDED_NANOS);
  }
}
