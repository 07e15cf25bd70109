package tessera.core.coordinator.job;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tessera.core.health.Attempt;
import tessera.core.health.Decision;
import tessera.core.health.Fate;
import tessera.core.health.JobHealth;
import tessera.core.health.Patience;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.store.Manifest;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Failure;
import tessera.protocol.Fault;
import tessera.protocol.Frames;
import tessera.protocol.Member;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;
import tessera.protocol.Wire;

/**
 * A job's attempts since its last progress. It takes down the facts of each {@link Setback}, and
 * has {@link Fate} decide. Runs on the event loop.
 *
 * <p>Progress is a round that no attempt has reached before, more of the first load or of the
 * output than any has had, or a serving job that has nothing left to do. Rounds count anew once the
 * job has lost its checkpoint. Between two faults of disks, more of the load is no progress: how
 * much is read before the first write fails is chance, and a worker that is left out drops it
 * again.
 *
 * <p>Attempts that may be the job's own fault are recorded, so that they count under the next
 * leader too. That one waits for an outage afresh.
 */
final class Attempts {
  /** On a large cluster an epoch outlives a machine's fault by this long, to hear of others. */
  private static final int GATHERING_TICKS = 2 * Ticks.PER_SECOND;

  /** A serving job may wait for an outage without end, and the oldest then add nothing. */
  private static final int MAX_REMEMBERED = 2048;

  /** More than any rule allows a job. */
  private static final int MAX_RECORDED = 16;

  private final TickClock clock;
  private final JobMetadata metadata;
  private final JobHealth health;
  private final EpochMembers members;
  private final List<Attempt> sinceProgress = new ArrayList<>();
  private long furthestRound = -1;
  private long furthestLoad;

  /** The same as those, for work that has had to be done again since a loss. */
  private long regainedRound = -1;

  private long regainedLoad;

  /** Of the epochs that began at the present one's checkpoint. */
  private long mostParts;

  private long savedRound;

  /** What the present epoch's workers have reported, and when that is to be acted on. */
  private final Map<Member, Failure> gathered = new LinkedHashMap<>();

  private long gatheredTick;
  private Optional<Long> checkpointAtStart = Optional.empty();
  private boolean restored;

  Attempts(TickClock clock, JobMetadata metadata, JobHealth health, EpochMembers members) {
    this.clock = clock;
    this.metadata = metadata;
    this.health = health;
    this.members = members;
    metadata
        .failedAttempts
        .get()
        .filter(earlier -> earlier.build() == Frames.BUILD)
        .ifPresent(this::inherit);
  }

  void epochBegan() {
    gathered.clear();
    mostParts = checkpoint().equals(checkpointAtStart) ? mostParts : 0;
    regainedRound = checkpointRound() < savedRound ? checkpointRound() : regainedRound;
    checkpointAtStart = checkpoint();
    restored = false;
  }

  /** The epoch is set up, and runs rounds. */
  void epochRestored() {
    restored = true;
  }

  /** Forgets the earlier attempts, if this epoch has got further. */
  void noteProgress(Epoch epoch) {
    noteProgress(epoch, /* mayEndForADisk= */ true);
  }

  private void noteProgress(Epoch epoch, boolean mayEndForADisk) {
    boolean afterADisk = !sinceProgress.isEmpty() && isOfADisk(sinceProgress.getLast().end());
    long partOfLoad = afterADisk && mayEndForADisk ? 0 : epoch.loadProgress();
    long load = metadata.inputs.get().isEmpty() ? partOfLoad : Long.MAX_VALUE;
    long parts = epoch.finishedParts();
    if (epoch.round() > regainedRound || parts > mostParts) {
      regainedRound = Math.max(regainedRound, epoch.round());
      mostParts = Math.max(mostParts, parts);
      forget();
    }
    savedRound = checkpointRound();
    if (epoch.round() > furthestRound || load > furthestLoad || epoch.isIdle()) {
      furthestLoad = Math.max(furthestLoad, load);
      furthestRound = Math.max(furthestRound, epoch.round());
      forget();
      if (restored) {
        members.sufficed(epoch.members());
      }
    }
  }

  private static boolean isOfADisk(Attempt.End end) {
    return end instanceof Attempt.Faults faults && faults.first() instanceof Fault.OfDisk;
  }

  /** The job has got further, or has failed and may be resumed. */
  void forget() {
    sinceProgress.clear();
    if (metadata.failedAttempts.get().isPresent()) {
      Term.Changes changes = new Term.Changes();
      metadata.failedAttempts.clear(changes);
      metadata.term.write(changes);
    }
  }

  /** The job is preempted. The wait is no part of an outage, and what it does again is progress. */
  void startAfresh() {
    forget();
    furthestLoad = 0;
    regainedLoad = 0;
    regainedRound = Math.min(regainedRound, checkpointRound());
  }

  /** Adds the epoch to the attempts. If the job is to go on, the blame has been laid on return. */
  Decision decide(Epoch epoch, Setback setback) {
    noteProgress(epoch, isOfADisk(setback.end()));
    List<String> eligible = health.eligible().stream().map(Member::name).toList();
    int least = Readiness.leastWorkers(metadata);
    sinceProgress.add(
        new Attempt(clock.now(), epoch.members().size(), eligible, least, setback.end()));
    if (sinceProgress.size() > MAX_REMEMBERED) {
      sinceProgress.removeFirst();
    }
    regainedLoad =
        setback.end() instanceof Attempt.Deaths ? 0 : Math.max(regainedLoad, epoch.loadProgress());
    Decision decision = Fate.decide(sinceProgress, patience());
    if (decision instanceof Decision.Retry retry) {
      if (sinceProgress.getLast().mayBeTheJobsFault()) {
        record();
      }
      Map<String, String> reasons = new LinkedHashMap<>();
      setback.reasons().forEach((worker, reason) -> reasons.put(worker.name(), reason));
      layBlame(retry, worker -> reasons.getOrDefault(worker, setback.cause()));
    }
    return decision;
  }

  private void layBlame(Decision.Retry retry, UnaryOperator<String> reasonOfWorker) {
    retry.pardoned().forEach(health::pardon);
    boolean small = retry.remedy() == Decision.Remedy.LEAVE_OUT_SMALL_WORKERS;
    for (Decision.Blame blame : retry.blamed()) {
      health.failedOn(
          blame, small ? "it has too little memory" : reasonOfWorker.apply(blame.worker()));
    }
  }

  /** With how far the job had got, since the next leader would take any round for a new one. */
  private void record() {
    List<byte[]> latest =
        sinceProgress.reversed().stream()
            .filter(Attempt::mayBeTheJobsFault)
            .limit(MAX_RECORDED)
            .map(each -> Wire.encode(Attempt.class, each))
            .toList();
    metadata.term.write(
        metadata.failedAttempts.changeTo(
            new JobMetadata.FailedAttempts(
                Frames.BUILD, latest.reversed(), regainedRound, furthestLoad, mostParts)));
  }

  private void inherit(JobMetadata.FailedAttempts earlier) {
    for (byte[] encoded : earlier.attempts()) {
      Attempt old = Wire.decode(Attempt.class, encoded);
      sinceProgress.add(
          new Attempt(clock.now(), old.members(), old.eligible(), old.least(), old.end()));
      // Or the job would spend its remaining attempts on machines that it had ruled out.
      if (Fate.decide(sinceProgress, patience()) instanceof Decision.Retry retry) {
        layBlame(retry, _ -> "the job failed on it under an earlier leader");
      }
    }
    furthestRound = earlier.round();
    regainedRound = earlier.round();
    furthestLoad = earlier.load();
    mostParts = earlier.parts();
    savedRound = checkpointRound();
    checkpointAtStart = checkpoint();
  }

  private Patience patience() {
    return Patience.of(
        metadata.job().serves(),
        metadata.inputs.get().isPresent() || checkpoint().isPresent(),
        Term.of(metadata.id) < metadata.term.version().term());
  }

  Setback deaths(List<Member> workers) {
    members.experience.workersDied();
    String cause = Epoch.names(workers) + " stopped answering";
    Map<Member, String> reasons = new LinkedHashMap<>();
    workers.forEach(each -> reasons.put(each, "it keeps dying or pausing"));
    return new Setback(
        new Attempt.Deaths(workers.stream().map(Member::name).toList()),
        cause,
        new Failure(Failure.Kind.ERROR, cause, ""),
        reasons);
  }

  Setback driverExited(Epoch epoch, ProcessExit exit) {
    String place = epoch.driverPlace();
    String cause =
        exit.describe(place, "the driver")
            + (exit.cause() == Cause.FULL_HEAP
                ? "; TESSERA_DRIVER_HEAP on the controllers sets its size"
                : "");
    Attempt.End end =
        epoch.hasDriverStarted()
            ? exits(epoch, Map.of(Attempt.DRIVER, exit.cause()), Map.of(), Optional.empty())
            : new Attempt.NoDriver();
    return new Setback(end, cause, exit.toFailure(cause), Map.of());
  }

  Setback executorsExited(Epoch epoch, String place, Map<Member, ProcessExit> exits) {
    Map.Entry<Member, ProcessExit> worst =
        Collections.max(exits.entrySet(), Comparator.comparing(each -> each.getValue().cause()));
    ProcessExit exit = worst.getValue();
    String cause = exit.describe(place, "the executor on " + worst.getKey().name());
    Map<String, Cause> causes = new LinkedHashMap<>();
    Map<String, String> signatures = new LinkedHashMap<>();
    Map<Member, String> reasons = new LinkedHashMap<>();
    exits.forEach(
        (worker, its) -> {
          causes.put(worker.name(), its.cause());
          signatures.put(
              worker.name(), its.cause() == Cause.CRASHED ? place + its.description() : place);
          reasons.put(worker, "its executor " + its.description());
        });
    Optional<Attempt.NoRoom> room =
        exit.cause() == Cause.FULL_HEAP || exit.cause() == Cause.OUT_OF_MEMORY
            ? Optional.of(noRoom(epoch, List.of(worst.getKey())))
            : Optional.empty();
    return new Setback(
        exits(epoch, causes, signatures, room), cause, exit.toFailure(cause), reasons);
  }

  private Attempt.Exits exits(
      Epoch epoch,
      Map<String, Cause> causes,
      Map<String, String> signatures,
      Optional<Attempt.NoRoom> room) {
    boolean saved =
        !checkpoint().equals(checkpointAtStart)
            || (!restored && epoch.loadProgress() > regainedLoad);
    return new Attempt.Exits(causes, signatures, epoch.isIdle(), saved, room);
  }

  /** A failure in the driver, or in the epoch's tasks on the leader. */
  Setback driverFailed(Epoch epoch, Failure failure) {
    Attempt.End end =
        failure.fault().equals(new Fault.NoRoom(/* estimated= */ true))
            ? noRoom(epoch, List.of())
            : new Attempt.Faults(
                Map.of(Attempt.DRIVER, failure.fault()), epoch.isReadingSharedCheckpoint());
    return new Setback(end, failure.message(), failure, Map.of());
  }

  /** A worker has reported a failure. Empty while others may be about to report the same. */
  Optional<Setback> workerFailed(Epoch epoch, Member worker, Failure failure) {
    Map<Member, String> reason = Map.of(worker, failure.message());
    if (failure.fault() instanceof Fault.NoRoom) {
      return Optional.of(
          new Setback(noRoom(epoch, List.of(worker)), failure.message(), failure, reason));
    }
    if (Fate.isFinal(failure.fault(), /* inDriver= */ false)) {
      gathered.clear();
      gatheredTick = clock.now();
    } else if (gathered.isEmpty()) {
      gatheredTick = clock.now() + (Fate.isLarge(health.eligible().size()) ? GATHERING_TICKS : 0);
    }
    gathered.putIfAbsent(worker, failure);
    return gatheredFailures(epoch);
  }

  /** The failures that workers have reported, once it is time to act on them. */
  Optional<Setback> gatheredFailures(Epoch epoch) {
    if (gathered.isEmpty() || clock.now() < gatheredTick) {
      return Optional.empty();
    }
    Map<String, Fault> faults = new LinkedHashMap<>();
    Map<Member, String> reasons = new LinkedHashMap<>();
    gathered.forEach(
        (worker, failure) -> {
          Member culprit =
              failure.fault() instanceof Fault.OfHolder(int rank)
                  ? epoch.members().get(rank)
                  : worker;
          faults.putIfAbsent(culprit.name(), failure.fault());
          reasons.putIfAbsent(culprit, failure.message());
        });
    Failure first = gathered.values().iterator().next();
    Attempt.End end = new Attempt.Faults(faults, epoch.isReadingSharedCheckpoint());
    return Optional.of(new Setback(end, first.message(), first, reasons));
  }

  private Attempt.NoRoom noRoom(Epoch epoch, List<Member> full) {
    noteProgress(epoch);
    return members.lackedRoom(full, /* repeating= */ !restored || epoch.round() < furthestRound);
  }

  private long checkpointRound() {
    return metadata.checkpoint.get().map(Manifest::round).orElse(0L);
  }

  private Optional<Long> checkpoint() {
    return metadata.checkpoint.get().map(Manifest::id);
  }
}
