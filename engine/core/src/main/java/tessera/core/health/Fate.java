package tessera.core.health;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tessera.core.health.Attempt.Deaths;
import tessera.core.health.Attempt.Exits;
import tessera.core.health.Attempt.Faults;
import tessera.core.health.Attempt.NoDriver;
import tessera.core.health.Attempt.NoRoom;
import tessera.core.health.Decision.Blame;
import tessera.core.health.Decision.Remedy;
import tessera.core.health.JobHealth.Evidence;
import tessera.core.spi.PeerHosts;
import tessera.core.task.Ticks;
import tessera.protocol.Fault;
import tessera.protocol.ProcessExit.Cause;

/**
 * Decides whether a job runs again, as a pure function of its attempts since its last progress.
 *
 * <ol>
 *   <li><b>The job's own fault ends it.</b> That is an exception, a call of exit, or a lack of
 *       memory in the most room that it has had. A crash or an {@code IOException} of its own code
 *       is its own once it has repeated, on other machines if there are any.
 *   <li><b>A machine's fault is that machine's.</b> The job goes on without it: see {@link
 *       JobHealth#failedOn}. No number of deaths ends a job.
 *   <li><b>An outage is waited for.</b> That is a store that most machines cannot use, a driver
 *       that cannot start, or less {@link Room} than the job has had. It is measured in time, since
 *       attempts may follow each other at any rate.
 * </ol>
 *
 * <p>The transcripts in {@code src/test/resources/fate} show each rule at work.
 */
public final class Fate {
  private static final int MAX_ATTEMPTS = 6;
  private static final int MAX_CRASHES = 3;
  private static final int MAX_PAUSE_TICKS = 10 * Ticks.PER_SECOND;

  /** Of a longer time between two failures, the rest was work and not outage. */
  private static final int MAX_GAP_TICKS = 60 * Ticks.PER_SECOND;

  /** If storage fails on more than one worker in this many, the store may be at fault. */
  private static final int WORKERS_PER_CULPRIT = 8;

  private static final Decision FAIL = new Decision.Fail();

  private final List<Attempt> attempts;
  private final Attempt last;
  private final Patience patience;

  /** What the attempts hold against each worker, oldest first. An outage erases it. */
  private final Map<String, List<Evidence>> charges = new LinkedHashMap<>();

  /** Those for whom the last attempt did so. */
  private List<String> pardoned = List.of();

  /** Whether every disk has failed at some time, so that each has been tried. */
  private boolean allDisksFailed;

  private Fate(List<Attempt> attempts, Patience patience) {
    this.attempts = attempts;
    this.patience = patience;
    last = attempts.getLast();
    for (Attempt attempt : attempts) {
      for (Blame blame : blameIn(attempt)) {
        charges.computeIfAbsent(blame.worker(), _ -> new ArrayList<>()).add(blame.evidence());
      }
      pardoned = attempt.end() instanceof Faults ? inOutage(attempt.eligible()) : List.of();
      allDisksFailed |= !lastChargedWith(Evidence.DISK, pardoned).isEmpty();
      pardoned.forEach(charges::remove);
    }
  }

  /** What follows from the last of these attempts. */
  public static Decision decide(List<Attempt> sinceProgress, Patience patience) {
    Fate fate = new Fate(sinceProgress, patience);
    return switch (fate.last.end()) {
      case Deaths _ -> fate.retry(Remedy.NONE);
      case NoDriver _ -> fate.isPatient() ? fate.retry(Remedy.WAIT_FOR_DRIVER) : FAIL;
      case Exits exits -> fate.afterExits(exits);
      case Faults faults -> fate.afterFaults(faults);
      case NoRoom room -> fate.moreRoom(room).orElse(FAIL);
    };
  }

  /** The same for a job that is being admitted, and whose driver has ended in these ways. */
  public static boolean mayRestartDriver(List<Cause> exits) {
    List<Attempt> attempts =
        exits.stream()
            .map(
                each ->
                    new Exits(
                        Map.of(Attempt.DRIVER, each), Map.of(), false, false, Optional.empty()))
            .map(end -> new Attempt(0, 0, List.of(), 0, end))
            .toList();
    return decide(attempts, Patience.OF_NEW_JOB) instanceof Decision.Retry;
  }

  /** Whether a fault of a driver or of an executor fails the job whatever came before. */
  public static boolean isFinal(Fault fault, boolean inDriver) {
    return switch (fault) {
      case Fault.OfJob _ -> true;
      // The driver's own heap is the same on any workers.
      case Fault.NoRoom(boolean estimated) -> inDriver && !estimated;
      case Fault.OfMachine _, Fault.MissingFile _ -> inDriver;
      case Fault.OfJobIo _,
          Fault.OfDisk _,
          Fault.OfHolder _,
          Fault.Outage _,
          Fault.UnknownStore _,
          Fault.Refused _ ->
          false;
    };
  }

  private Decision afterFaults(Faults faults) {
    Fault fault = faults.first();
    if (isFinal(fault, last.workers().isEmpty())) {
      return FAIL;
    }
    if (awaitsCheckpoint(faults)) {
      return retry(Remedy.WAIT_FOR_CHECKPOINT);
    }
    boolean everywhere = !pardoned.isEmpty() || last.workers().isEmpty();
    boolean attemptsLeft = strikes(each -> endedAlike(each, fault)) < MAX_ATTEMPTS;
    boolean mayRetry =
        switch (fault) {
          case Fault.Outage _ -> attemptsLeft || isPatient();
          case Fault.OfDisk _, Fault.OfHolder _ ->
              attemptsLeft || isPatientWithDisks() || isRulingOutDisks();
          case Fault.UnknownStore _, Fault.MissingFile _ ->
              (patience.knowsItsStores() || !everywhere) && (attemptsLeft || isPatient());
          case Fault.Refused _ -> attemptsLeft || patience.isEndless();
          case Fault.OfMachine _ ->
              !everywhere && (attemptsLeft || (patience.isEndless() && last.isAvoidable()));
          case Fault.OfJobIo _ -> attemptsLeft;
          case Fault.OfJob _, Fault.NoRoom _ -> false;
        };
    return mayRetry ? retry(Remedy.WAIT_FOR_STORAGE) : FAIL;
  }

  /**
   * That wait has its own limit, and counts towards no other. A disk that takes no restored data
   * says nothing of the checkpoint, which must not be given up for it.
   */
  private static boolean awaitsCheckpoint(Faults faults) {
    Fault fault = faults.first();
    return faults.restoring()
        && (fault instanceof Fault.Outage
            || fault instanceof Fault.Refused
            || fault.equals(new Fault.OfDisk(/* writing= */ false)));
  }

  private static boolean endedAlike(Attempt attempt, Fault fault) {
    return attempt.end() instanceof Faults faults
        && !awaitsCheckpoint(faults)
        && faults.first().getClass() == fault.getClass();
  }

  /** Whether the job is closer to doing without a worker, and so has other disks left to try. */
  private boolean isRulingOutDisks() {
    return !allDisksFailed
        && last.workers().stream()
            .map(worker -> charges.getOrDefault(worker, List.of()).size())
            .anyMatch(count -> count > 0 && count <= JobHealth.FAILURES_OF_UNUSABLE);
  }

  /** A crash is first its machine's fault, and the job's if a second machine crashes alike. */
  private Decision afterExits(Exits exits) {
    List<Attempt> earlier = attempts.subList(0, attempts.size() - 1);
    boolean hadFullHeap = earlier.stream().anyMatch(each -> counts(each, Cause.FULL_HEAP));
    Optional<Decision> inMoreRoom =
        exits
            .room()
            .filter(_ -> exits.worst() == Cause.OUT_OF_MEMORY || !hadFullHeap)
            .flatMap(this::moreRoom);
    boolean mayRetry =
        switch (exits.worst()) {
          case RESIZED -> true;
          case KILLED ->
              patience.isEndless()
                  || attempts.stream().filter(each -> counts(each, Cause.KILLED)).count()
                      < MAX_ATTEMPTS;
          case CRASHED -> exits.idle() || (!hasSpread(exits) && crashes() < MAX_CRASHES);
          case FULL_HEAP -> !hadFullHeap && !hasSpread(exits);
          case EXITED, OUT_OF_MEMORY -> false;
        };
    return inMoreRoom.orElseGet(() -> mayRetry ? retry(Remedy.NONE) : FAIL);
  }

  /** Whether an attempt ended by such an exit, and no exception below applies. */
  private static boolean counts(Attempt attempt, Cause cause) {
    return attempt.end() instanceof Exits exits
        && exits.worst() == cause
        && !(cause == Cause.CRASHED && exits.idle())
        && !(cause == Cause.KILLED && exits.saved())
        && exits.room().filter(Fate::mayGetMore).isEmpty();
  }

  /** Whether two machines have ended in this way in the same step. */
  private boolean hasSpread(Exits exits) {
    Map<String, Set<String>> alike = new HashMap<>();
    for (Attempt attempt : attempts) {
      if ((attempt.equals(last) || counts(attempt, exits.worst()))
          && attempt.end() instanceof Exits other) {
        for (String worker : attempt.workers()) {
          if (other.causes().get(worker) == exits.worst()) {
            alike
                .computeIfAbsent(other.signatures().getOrDefault(worker, ""), _ -> new HashSet<>())
                .add(worker);
          }
        }
      }
    }
    return exits.signatures().values().stream()
        .anyMatch(each -> alike.getOrDefault(each, Set.of()).size() > 1);
  }

  /** More crashes on the same machines do not count, if the job can do without those. */
  private int crashes() {
    Set<String> machines = new HashSet<>();
    int crashes = 0;
    for (Attempt attempt : attempts) {
      if (counts(attempt, Cause.CRASHED)) {
        List<String> workers = attempt.workers();
        boolean known = !workers.isEmpty() && !machines.addAll(workers);
        crashes += known && attempt.members() > workers.size() && attempt.isAvoidable() ? 0 : 1;
      }
    }
    return crashes;
  }

  /** Empty if the job had all the room that it can hope for. */
  private Optional<Decision> moreRoom(NoRoom room) {
    // Once it has failed in all its room, a failure in less says nothing new.
    boolean outgrown =
        attempts.stream()
            .flatMap(each -> roomIn(each).stream())
            .anyMatch(each -> each.hadAllRoom() && !each.leftOut() && !each.uneven());
    if (room.leftOut()) {
      return Optional.of(inMoreRoom(Remedy.TAKE_BACK_WORKERS, List.of()));
    } else if (room.uneven()) {
      return Optional.of(inMoreRoom(Remedy.SPREAD_BY_MEMORY, List.of()));
    } else if (!outgrown) {
      return Optional.of(inMoreRoom(Remedy.WAIT_FOR_MEMORY, List.of())).filter(_ -> isPatient());
    }
    boolean attemptsLeft =
        strikes(each -> roomIn(each).filter(had -> !had.small().isEmpty()).isPresent())
            < MAX_ATTEMPTS;
    return Optional.of(inMoreRoom(Remedy.LEAVE_OUT_SMALL_WORKERS, room.small()))
        .filter(_ -> !room.small().isEmpty() && attemptsLeft);
  }

  private static boolean mayGetMore(NoRoom room) {
    return room.leftOut() || room.uneven() || !room.hadAllRoom() || !room.small().isEmpty();
  }

  private static Optional<NoRoom> roomIn(Attempt attempt) {
    return switch (attempt.end()) {
      case NoRoom room -> Optional.of(room);
      case Exits exits -> exits.room();
      case Deaths _, NoDriver _, Faults _ -> Optional.empty();
    };
  }

  private static Decision inMoreRoom(Remedy remedy, List<String> without) {
    List<Blame> blamed =
        without.stream().map(each -> new Blame(each, Evidence.EXIT, true)).toList();
    return new Decision.Retry(remedy, 0, blamed, List.of());
  }

  /** Counts such attempts. The first on a machine does not count, for a few machines. */
  private int strikes(Predicate<Attempt> such) {
    Set<String> failedOnce = new HashSet<>();
    int strikes = 0;
    for (Attempt attempt : attempts) {
      if (such.test(attempt)
          && !(failedOnce.size() < MAX_ATTEMPTS && failedOnce.addAll(attempt.workers()))) {
        strikes++;
      }
    }
    return strikes;
  }

  /** Whether the outage is still short enough to be waited for. */
  private boolean isPatient() {
    return outageTicks() < patience.outageTicks();
  }

  /** Disks that could not take the job's result get less time. */
  private boolean isPatientWithDisks() {
    boolean refusedResult =
        attempts.stream()
            .anyMatch(
                each ->
                    each.end() instanceof Faults faults
                        && faults.first() instanceof Fault.OfHolder);
    return (refusedResult && !patience.isEndless())
        ? outageTicks() < Patience.RESULT_TICKS
        : isPatient();
  }

  private long outageTicks() {
    List<Attempt> failed =
        attempts.stream().filter(each -> pauses(each) || roomIn(each).isPresent()).toList();
    long ticks = 0;
    for (int at = 1; at < failed.size(); at++) {
      ticks += Math.min(MAX_GAP_TICKS, failed.get(at).endedTick() - failed.get(at - 1).endedTick());
    }
    return ticks;
  }

  private static boolean pauses(Attempt attempt) {
    return attempt.end() instanceof NoDriver
        || (attempt.end() instanceof Faults faults && !awaitsCheckpoint(faults));
  }

  private Decision retry(Remedy remedy) {
    boolean waits = remedy == Remedy.WAIT_FOR_STORAGE || remedy == Remedy.WAIT_FOR_DRIVER;
    long pauseTicks =
        waits ? Math.min(MAX_PAUSE_TICKS, 2L << Math.min(strikes(Fate::pauses), MAX_ATTEMPTS)) : 0;
    List<Blame> blamed =
        blameIn(last).stream()
            .filter(blame -> !pardoned.contains(blame.worker()))
            .map(
                blame ->
                    new Blame(
                        blame.worker(), blame.evidence(), blame.conclusive() || isRepeated(blame)))
            .toList();
    return new Decision.Retry(remedy, pauseTicks, blamed, pardoned);
  }

  /** A death says nothing of a machine's disk or executors, nor they of its deaths. */
  private boolean isRepeated(Blame blame) {
    List<Evidence> all = charges.getOrDefault(blame.worker(), List.of());
    return all.size() > 1
        && (all.get(all.size() - 2) == Evidence.ABSENCE) == (blame.evidence() == Evidence.ABSENCE);
  }

  /** What one attempt says against its workers, by itself. */
  private static List<Blame> blameIn(Attempt attempt) {
    List<String> workers = attempt.workers();
    return switch (attempt.end()) {
      // Deaths of many at once are no evidence against any of them.
      case Deaths _ when attempt.members() - workers.size() < Judge.fewestKept(attempt.members()) ->
          List.of();
      case Deaths _ ->
          workers.stream().map(each -> new Blame(each, Evidence.ABSENCE, false)).toList();
      case Exits exits ->
          workers.stream()
              .filter(each -> exits.causes().get(each) != Cause.RESIZED)
              .map(each -> new Blame(each, Evidence.EXIT, exits.causes().get(each) != Cause.KILLED))
              .toList();
      case Faults faults -> {
        // On a small cluster the others had no time to fail too, so one failure proves little.
        boolean alone =
            isLarge(attempt.eligible().size())
                && workers.size() <= Math.max(1, attempt.members() / WORKERS_PER_CULPRIT);
        yield workers.stream()
            .map(
                each ->
                    switch (Objects.requireNonNull(faults.faults().get(each))) {
                      case Fault.OfDisk(boolean writing) ->
                          new Blame(each, Evidence.DISK, alone || writing);
                      case Fault.OfHolder _ -> new Blame(each, Evidence.DISK, true);
                      default -> new Blame(each, Evidence.STORE, alone);
                    })
            .toList();
      }
      case NoDriver _, NoRoom _ -> List.of();
    };
  }

  /** Whether an epoch of so many workers should outlive a fault for a moment, to hear of others. */
  public static boolean isLarge(int workers) {
    return workers >= PeerHosts.WORKERS_WITH_ONE_TO_SPARE;
  }

  /** Those that could not use a store, if they are most; or whose disks failed, if they are all. */
  private List<String> inOutage(List<String> eligible) {
    if (2 * charges.size() <= eligible.size()) {
      return List.of();
    }
    List<String> cutOff = lastChargedWith(Evidence.STORE, eligible);
    List<String> diskless = lastChargedWith(Evidence.DISK, eligible);
    return 2 * cutOff.size() > eligible.size()
        ? cutOff
        : diskless.size() == eligible.size() ? diskless : List.of();
  }

  private List<String> lastChargedWith(Evidence evidence, List<String> workers) {
    return workers.stream()
        .filter(each -> charges.containsKey(each) && charges.get(each).getLast() == evidence)
        .toList();
  }
}
