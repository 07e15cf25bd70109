package tessera.core.coordinator.job;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.health.FailureDetector;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.Membership;
import tessera.core.store.ReplicaSet;
import tessera.core.store.StoreCopy;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Event.Field;
import tessera.protocol.Member;

/**
 * Whether a job's next epoch can begin: it needs enough workers, and every part of its checkpoint.
 * Without a part, it turns to the copy in its store if it may. Otherwise a job whose tables hold
 * outside updates waits indefinitely, and any other soon recomputes from its input. Runs on the
 * event loop.
 */
final class Readiness {
  /** After a restart of everything, workers get this long to find the controller again. */
  private static final int STARTUP_GRACE_TICKS = 8 * Ticks.PER_SECOND;

  /** How long a batch job waits for a checkpoint's holders before it recomputes instead. */
  private static final int TIMEOUT_TICKS = 12 * Ticks.PER_SECOND;

  /** The least for which it waits for a store that has the last copy of its checkpoint. */
  private static final int STORE_TIMEOUT_TICKS = 60 * Ticks.PER_SECOND;

  /** For this long after a fault, a batch job lets serving jobs recover first. */
  private static final Duration YIELDING = Duration.ofSeconds(10);

  private final FailureDetector failureDetector;
  private final TickClock clock;
  private final JobMetadata metadata;
  private final Dataset dataset;
  private final Downtime downtime;
  final StoreFallback fallback;
  private final BooleanSupplier servingJobRecovers;
  private final boolean inheritedCheckpoint;
  private long missedSinceTick = -1;
  private boolean holdersWereAbsent;

  /** Why the last epoch could not restore an irreplaceable checkpoint, until the store is tried. */
  private Optional<String> unreadable = Optional.empty();

  /** Whether an epoch has got as far as the restore during the present wait. */
  private boolean hasReloaded;

  Readiness(
      FailureDetector failureDetector,
      TickClock clock,
      JobMetadata metadata,
      Dataset dataset,
      Downtime downtime,
      StoreFallback fallback,
      BooleanSupplier servingJobRecovers) {
    this.failureDetector = failureDetector;
    this.clock = clock;
    this.metadata = metadata;
    this.dataset = dataset;
    this.downtime = downtime;
    this.servingJobRecovers = servingJobRecovers;
    this.fallback = fallback;
    inheritedCheckpoint = metadata.checkpoint.get().isPresent();
  }

  /**
   * A job that takes outside updates never confirms them on one disk alone, if it once had enough
   * workers for all its copies.
   */
  static int leastWorkers(JobMetadata metadata) {
    int most = metadata.owners.get().map(JobMetadata.Owners::mostWorkers).orElse(0);
    boolean onDisks = metadata.job().serves() && metadata.spec().checkpoints().isEmpty();
    return onDisks && most >= ReplicaSet.COPIES ? 2 : 1;
  }

  /** How many workers its next epoch needs. */
  static int neededWorkers(JobMetadata metadata) {
    return metadata.owners.get().isEmpty()
        ? Math.max(1, metadata.spec().minWorkers())
        : leastWorkers(metadata);
  }

  /**
   * What the job is waiting for, if anything.
   *
   * @param inherited whether its last epoch was under another leader
   */
  Optional<String> waitReason(int eligible, boolean inherited) {
    int least = neededWorkers(metadata);
    List<Member> before = metadata.owners.get().map(JobMetadata.Owners::members).orElse(List.of());
    boolean returning =
        inherited
            && clock.now() < STARTUP_GRACE_TICKS
            && !before.stream().map(Member::name).allMatch(failureDetector.names()::contains);
    if (eligible >= least && !returning) {
      return awaitHoldersOrDiscard();
    }
    // After an outage, the first worker to return must not decide that the others are gone.
    resetTimeout();
    return Optional.of(
        eligible < least
            ? "waiting for workers: it needs " + least + " and has " + eligible
            : "waiting for its workers to return");
  }

  /** Jobs that recover together share the same cores, and a serving job's clients are waiting. */
  boolean yieldsToServingJob() {
    return !metadata.job().serves()
        && downtime.isYoungerThan(YIELDING)
        && servingJobRecovers.getAsBoolean();
  }

  private Optional<String> awaitHoldersOrDiscard() {
    if (unreadable.isPresent()
        && fallback.replace(unreadable.get()) == StoreFallback.Outcome.READING) {
      return unreadable.map(Readiness::readingTheStore);
    }
    unreadable = Optional.empty();
    Set<String> alive = dataset.liveHolders().keySet();
    Optional<Manifest.SavedFile> missing =
        metadata.checkpoint.get().flatMap(manifest -> RestorePlan.outOfReach(manifest, alive));
    if (missing.isEmpty()) {
      if (holdersWereAbsent) {
        resetTimeout();
      }
      return Optional.empty();
    }
    holdersWereAbsent = true;
    List<String> absent =
        missing.get().holders().stream().filter(holder -> !alive.contains(holder)).toList();
    String why = "none of " + absent + " is answering";
    return switch (mayBeDialling()
        ? StoreFallback.Outcome.NO_COPY
        : fallback.doWithout(alive, why)) {
      case TURNED -> Optional.empty();
      case READING -> Optional.of(readingTheStore(why));
      case NO_COPY ->
          waitOrDiscard(why) && !reloadsMeanwhile()
              ? Optional.of(
                  "waiting for "
                      + absent
                      + ", which hold part of its checkpoint"
                      + fallback.offer())
              : Optional.empty();
    };
  }

  private static String readingTheStore(String why) {
    return "reading the copy in its store, because " + why;
  }

  private boolean mayBeDialling() {
    return inheritedCheckpoint && clock.now() < Membership.REDIALLED_TICKS;
  }

  /** It may have the one good copy, so the job must not go back to its store yet. */
  private boolean holderMayBeDialling() {
    return mayBeDialling()
        && !metadata.checkpoint.get().stream()
            .flatMap(manifest -> manifest.files().stream())
            .flatMap(file -> file.holders().stream())
            .allMatch(dataset.liveHolders()::containsKey);
  }

  /** The lost input is needed whether or not the holders return, so the survivors begin with it. */
  private boolean reloadsMeanwhile() {
    List<Member> members = metadata.owners.get().map(JobMetadata.Owners::members).orElse(List.of());
    return !hasReloaded
        && !metadata.isIrreplaceable()
        && !mayBeDialling()
        && metadata.inputs.get().filter(inputs -> !inputs.loaded().isEmpty()).isPresent()
        && 2 * members.stream().filter(failureDetector::isAlive).count() > members.size();
  }

  /**
   * An epoch could not read a file. Returns whether to go on waiting for it. If not, it has
   * discarded the checkpoint.
   */
  boolean keepWaitingOrDiscard(String why) {
    hasReloaded = true;
    unreadable = Optional.of(why).filter(_ -> metadata.isIrreplaceable() && !holderMayBeDialling());
    return waitOrDiscard(why);
  }

  private boolean waitOrDiscard(String why) {
    missedSinceTick = missedSinceTick < 0 ? clock.now() : missedSinceTick;
    if (metadata.isIrreplaceable()
        || mayBeDialling()
        || clock.now() - missedSinceTick < timeoutTicks()) {
      return true;
    }
    discardCheckpoint(why);
    return false;
  }

  /**
   * Absent workers seldom return, but a store does. So a job that has turned to its store waits for
   * as long as it took to get that far, which is what giving up would cost.
   */
  private long timeoutTicks() {
    return fallback
        .ageOfCopyInUse()
        .map(age -> Math.max(STORE_TIMEOUT_TICKS, age.toSeconds() * Ticks.PER_SECOND))
        .orElse((long) TIMEOUT_TICKS);
  }

  /** Gives up the checkpoint, so that the next epoch starts from the store's copy or the input. */
  void discardCheckpoint(String why) {
    if (fallback.tryWholeCopy(why)) {
      resetTimeout();
      return;
    }
    dataset.storeCopy().ifPresent(StoreCopy::forget);
    String message =
        "the checkpoint cannot be restored, because " + why + "; recomputing from the input";
    metadata.events.add("checkpoint_lost", Field.of("message", message));
    downtime.blame(message);
    Term.Changes changes = new Term.Changes();
    metadata.checkpoint.clear(changes);
    dataset.recordErasure();
    metadata.term.write(metadata.events.flush(changes), dataset::committed);
  }

  /** Makes the next wait for missing files a full one. */
  void resetTimeout() {
    holdersWereAbsent = false;
    hasReloaded = false;
    missedSinceTick = -1;
  }
}
