package tessera.core.health;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tessera.core.task.Ticks;
import tessera.protocol.Failure;
import tessera.protocol.Member;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;

/**
 * Whether a job runs again after a failure. These are the rules for a job's fate; a {@link Symptom}
 * says which of them a failure may fall under.
 *
 * <ol>
 *   <li><b>The job's own fault ends it.</b> That is an exception, a call of exit, or a lack of
 *       memory in the most room that it has had. A crash or an {@code IOException} of its own code
 *       is its own once it has repeated, on other machines if there are any, with no progress.
 *   <li><b>A machine's fault is that machine's.</b> The job goes on without it, and only a move,
 *       when all is saved, tries it again. The record goes by the worker's name, so a restart does
 *       not clear it. See {@link JobHealth#failedOn}.
 *   <li><b>An outage is waited for.</b> That is a store that most machines cannot use, a driver
 *       that cannot start, or less {@link Room} than the job has had. It is measured in time, since
 *       attempts may follow each other at any rate. No outage ends a serving job.
 * </ol>
 *
 * <p>Progress clears every count: a new round, or a serving job that has nothing left to do.
 */
public final class Retries {
  private static final int MAX_ATTEMPTS = 6;
  private static final int MAX_CRASHES = 3;
  private static final int MAX_PAUSE_TICKS = 10 * Ticks.PER_SECOND;

  /** Long enough for a large HDFS to leave safe mode. */
  private static final int OUTAGE_TICKS = 30 * 60 * Ticks.PER_SECOND;

  /** A job that has yet to load its input has little to lose, and may just be set up wrongly. */
  private static final int FIRST_LOAD_OUTAGE_TICKS = 150 * Ticks.PER_SECOND;

  /** Of a longer time between two failures, the rest was work and not outage. */
  private static final int MAX_GAP_TICKS = 60 * Ticks.PER_SECOND;

  private final boolean serves;
  private final Map<Cause, Integer> exits = new HashMap<>();
  private final Map<String, String> firstToCrash = new HashMap<>();
  private final Set<String> crashedOn = new HashSet<>();
  private final Set<String> excused = new HashSet<>();
  private int storageFailures;
  private int pauses;
  private long outageTicks;
  private long lastOutageTick = -1;
  private long furthestRound = -1;

  /** A serving job may be idle for days, so no number of kills fails it. */
  public Retries(boolean serves) {
    this.serves = serves;
  }

  /** Notes the last round of an attempt, and returns whether no earlier one got as far. */
  public boolean reached(long round) {
    boolean further = round > furthestRound;
    if (further) {
      furthestRound = round;
      progressed();
    }
    return further;
  }

  /** Whether an earlier attempt finished a later round than this. */
  public boolean hasPassed(long round) {
    return round < furthestRound;
  }

  /** Whatever failed before is behind the job. */
  public void progressed() {
    exits.clear();
    firstToCrash.clear();
    crashedOn.clear();
    excused.clear();
    storageFailures = 0;
    pauses = 0;
    outageTicks = 0;
    lastOutageTick = -1;
  }

  /** Counts an attempt that ended after this round, by the exit of a process. */
  public boolean mayRetry(Cause cause, long round) {
    reached(round);
    int attempts = exits.merge(cause, 1, Integer::sum);
    return switch (cause) {
      case EXITED, OUT_OF_MEMORY -> false;
      case FULL_HEAP -> attempts == 1;
      case CRASHED -> attempts < MAX_CRASHES;
      case RESIZED -> true;
      case KILLED -> serves || attempts < MAX_ATTEMPTS;
    };
  }

  /** Whether a full heap has been put down to a machine already. */
  public boolean hadFullHeap() {
    return exits.containsKey(Cause.FULL_HEAP);
  }

  /** Notes executors' crashes, and returns whether each of their machines had one before. */
  public boolean haveCrashedBefore(Collection<Member> workers) {
    return !crashedOn.addAll(workers.stream().map(Member::name).toList());
  }

  /** Notes an executor's crash, and returns whether another machine's crashed in the same way. */
  public boolean isSecondMachine(Member worker, String symptom) {
    return !firstToCrash.computeIfAbsent(symptom, _ -> worker.name()).equals(worker.name());
  }

  /**
   * Counts an attempt that ended after this round, because its storage failed.
   *
   * @param suspects the workers on which it failed. The first time on a machine does not count, for
   *     a few machines
   */
  public boolean mayRetryStorage(long round, Collection<Member> suspects) {
    reached(round);
    if (excused.size() < MAX_ATTEMPTS
        && excused.addAll(suspects.stream().map(Member::name).toList())) {
      return true;
    }
    return ++storageFailures < MAX_ATTEMPTS;
  }

  /**
   * Notes that an outage has ended an attempt, and returns whether the job still waits for it.
   *
   * @param loaded whether the job has ever loaded its input
   */
  public boolean mayWait(long nowTick, boolean loaded) {
    outageTicks += lastOutageTick < 0 ? 0 : Math.min(MAX_GAP_TICKS, nowTick - lastOutageTick);
    lastOutageTick = nowTick;
    return serves || outageTicks < (loaded ? OUTAGE_TICKS : FIRST_LOAD_OUTAGE_TICKS);
  }

  /** How long to wait before the next attempt. A machine's first failure doubles no pause. */
  public long nextPauseTicks() {
    pauses++;
    return Math.min(MAX_PAUSE_TICKS, 2L << Math.clamp(pauses - excused.size(), 0, MAX_ATTEMPTS));
  }

  /**
   * Says what ended, where and how.
   *
   * @param place where the job was, as far as the leader knows
   * @param process such as "the executor on worker-3"
   */
  public static String describe(String place, String process, ProcessExit exit) {
    return "%s: %s %s"
        .formatted(exit.place().isEmpty() ? place : exit.place(), process, exit.description());
  }

  /** How a job fails that may not run again. */
  public static Failure failure(String description, ProcessExit exit) {
    return switch (exit.cause()) {
      case FULL_HEAP, OUT_OF_MEMORY -> new Failure(Failure.Kind.MEMORY, description, exit.stack());
      case EXITED -> new Failure(Failure.Kind.ERROR, description, exit.stack());
      case CRASHED, KILLED, RESIZED ->
          new Failure(
              Failure.Kind.ERROR,
              description + "; the job got no further in several attempts",
              exit.stack());
    };
  }
}
