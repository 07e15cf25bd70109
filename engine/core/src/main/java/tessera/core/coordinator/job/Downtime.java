package tessera.core.coordinator.job;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.core.driver.EventFields;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.store.Manifest;
import tessera.protocol.Event;
import tessera.protocol.Event.Field;
import tessera.protocol.spi.Scheduler;

/**
 * Tracks why and for how long a job is interrupted, and reports that in its events. Runs on the
 * event loop.
 */
final class Downtime {
  /** A move loses nothing, and a fault may. */
  private record Interruption(String cause, boolean fault, long sinceNanos) {}

  /** One after which rounds run again, while a serving job's clients may still be waiting. */
  private record Recovery(
      List<Field> fields, String slowestWorker, long lostSinceNanos, long endedNanos) {}

  private static final Duration LONGEST_REPORT_DELAY = Duration.ofSeconds(20);

  private final Scheduler scheduler;
  private final JobMetadata metadata;
  private @Nullable Interruption interruption;
  private @Nullable Recovery unreported;

  /** The events of the moves that have followed it. */
  private final List<List<Field>> unreportedMoves = new ArrayList<>();

  /** For how long the cluster has had no leader since a term, until that has been counted. */
  private LongUnaryOperator leaderlessNanos;

  /** Whether the job has yet to be ready for its first round. */
  private boolean inFirstLoad;

  private boolean preempted;

  RepeatedLoad load = new RepeatedLoad();

  /** The cause says what interrupted the job, if it has run before. */
  Downtime(
      Scheduler scheduler, JobMetadata metadata, String cause, LongUnaryOperator leaderlessNanos) {
    this.scheduler = scheduler;
    this.metadata = metadata;
    this.leaderlessNanos = leaderlessNanos;
    inFirstLoad = metadata.inputs.get().isEmpty();
    if (metadata.ending.get().isEmpty() && metadata.owners.get().isPresent()) {
      blame(cause);
      load.epochBegan(scheduler.nowNanos());
      load.epochEnded(scheduler.nowNanos());
    }
  }

  boolean isOn() {
    return interruption != null;
  }

  /** Whether it is on, and began less than this long ago. */
  boolean isYoungerThan(Duration age) {
    return interruption != null && scheduler.nowNanos() - interruption.sinceNanos < age.toNanos();
  }

  boolean isRebalancing() {
    return interruption != null && !interruption.fault;
  }

  /** What to tell the user during a move. */
  Optional<String> describeMove() {
    return Optional.ofNullable(interruption)
        .filter(each -> !each.fault)
        .map(each -> describeMove(each.cause));
  }

  static String describeMove(String cause) {
    return "moving partitions: " + cause;
  }

  void epochBegan() {
    load.epochBegan(scheduler.nowNanos());
  }

  /** An epoch has ended, by a fault or by choice. Of several faults, the first is the cause. */
  void began(String cause, boolean fault) {
    if (fault) {
      List<Field> fields = new ArrayList<>(List.of(Field.of("cause", cause)));
      if (interruption != null && interruption.fault) {
        // One recovery will count both faults, and this says where to divide it.
        fields.add(Field.seconds("earlier_lost_seconds", lostNanos(interruption.sinceNanos)));
      }
      metadata.events.add("fault", fields);
    }
    // Only now, since the work that this interrupts is not lost to an earlier fault.
    load.epochEnded(scheduler.nowNanos());
    if (interruption == null || (fault && isRebalancing())) {
      interruption = new Interruption(cause, fault, scheduler.nowNanos());
    }
  }

  /** The job gives way. That takes the place of whatever else had interrupted it. */
  void preempted(String cause) {
    if (!preempted && metadata.owners.get().isPresent()) {
      preempted = true;
      interruption = new Interruption(cause, false, scheduler.nowNanos());
    }
  }

  boolean isPreempted() {
    return preempted;
  }

  /** What is left is a move. The event keeps a later fault's cost from including the wait. */
  void endPreemption() {
    if (preempted) {
      preempted = false;
      interruption = new Interruption("it had given way", false, scheduler.nowNanos());
      leaderlessNanos = _ -> 0;
      load = new RepeatedLoad();
      long round = metadata.checkpoint.get().map(Manifest::round).orElse(0L);
      metadata.events.add("continued", Field.of("round", round));
    }
  }

  /** Attributes the whole interruption to this fault, whatever began it. */
  void blame(String cause) {
    long sinceNanos = interruption == null ? scheduler.nowNanos() : interruption.sinceNanos;
    interruption = new Interruption(cause, true, sinceNanos);
  }

  /**
   * Rounds can run again. A fault is reported by {@link #reportRecovery}, and a move after that.
   * Either may be reported under a later epoch, so the event names this one.
   */
  void ended(long epoch, String slowestWorker) {
    long leaderless = interruption == null ? 0 : countTimeWithoutALeader();
    metadata.events.forgetOutages();
    if (interruption != null) {
      long round = metadata.checkpoint.get().map(Manifest::round).orElse(0L);
      long nanos = scheduler.nowNanos() - interruption.sinceNanos + leaderless;
      List<Field> fields = new ArrayList<>();
      fields.add(Field.of("from_round", round));
      fields.add(Field.seconds("seconds", nanos));
      fields.add(Field.of("cause", interruption.cause));
      fields.add(Field.of("workers", metadata.owners.get().orElseThrow().members().size()));
      fields.add(Field.of("epoch", epoch));
      if (interruption.fault) {
        reportRecovery();
        fields.add(Field.of("repeated_rounds", Math.max(0, roundReached() - round)));
        long lost = lostNanos(interruption.sinceNanos - leaderless);
        unreported =
            new Recovery(fields, slowestWorker, scheduler.nowNanos() - lost, scheduler.nowNanos());
      } else {
        unreportedMoves.add(EventFields.withSlowest(fields, slowestWorker));
        reportMoves();
      }
    }
    interruption = null;
    inFirstLoad = false;
  }

  /** Emits the event of a recovery that has ended, with the time that is lost until now. */
  void reportRecovery() {
    if (unreported != null) {
      List<Field> fields = unreported.fields;
      fields.add(Field.seconds("lost_seconds", scheduler.nowNanos() - unreported.lostSinceNanos));
      metadata.events.record("recovery", EventFields.withSlowest(fields, unreported.slowestWorker));
      unreported = null;
      reportMoves();
    }
  }

  private void reportMoves() {
    if (unreported == null) {
      unreportedMoves.forEach(fields -> metadata.events.add("moved", fields));
      unreportedMoves.clear();
    }
  }

  /**
   * A repair may never end, as beside a hung disk, so the event waits only while it advances.
   *
   * @param repairedNanos when it last replaced a file
   */
  boolean isReportOverdue(OptionalLong repairedNanos) {
    return unreported != null
        && isLongAgo(unreported.endedNanos)
        && repairedNanos.stream().allMatch(this::isLongAgo);
  }

  private boolean isLongAgo(long nanos) {
    return scheduler.nowNanos() - nanos > LONGEST_REPORT_DELAY.toNanos();
  }

  boolean hasUnreportedRecovery() {
    return unreported != null;
  }

  /** Returns it. Leaders that did not live to see the job recover have counted none of it. */
  private long countTimeWithoutALeader() {
    long lastRan =
        metadata.events.last(each -> roundOf(each) >= 0).map(Event::serial).orElse(metadata.id);
    long nanos = leaderlessNanos.applyAsLong(Term.of(lastRan));
    leaderlessNanos = _ -> 0;
    metadata.events.phases.countAsRecovery(nanos);
    load.lose(nanos);
    return nanos;
  }

  /** The last round that reached its barrier, under any leader. */
  private long roundReached() {
    return metadata.events.last(each -> roundOf(each) >= 0).map(Downtime::roundOf).orElse(0L);
  }

  /**
   * How long ago the job was last where it is now. That covers the work that must be repeated, the
   * detection of the fault, and the recovery.
   */
  private long lostNanos(long interruptedNanos) {
    if (metadata.job().serves()) {
      // It may have been idle since its last round.
      return scheduler.nowNanos() - interruptedNanos;
    } else if (inFirstLoad) {
      return load.lostNanos(scheduler.nowNanos());
    }
    long round = metadata.checkpoint.get().map(Manifest::round).orElse(0L);
    double keptSeconds =
        metadata
            .events
            .last(each -> roundOf(each) == round || each.kind().equals("loaded"))
            .flatMap(each -> each.get("at"))
            .map(Double::parseDouble)
            .orElse(0.0);
    return metadata.events.elapsedNanos() - (long) (keptSeconds * 1e9);
  }

  /** The round that the job was at when it had an event, or -1 if the event does not say. */
  private static long roundOf(Event event) {
    Optional<String> round =
        switch (event.kind()) {
          case "round", "continued" -> event.get("round");
          default -> event.get("from_round");
        };
    return round.map(Long::parseLong).orElse(-1L);
  }
}
