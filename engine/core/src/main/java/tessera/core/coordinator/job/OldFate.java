package tessera.core.coordinator.job;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tessera.core.health.Attempt;
import tessera.core.health.Decision;
import tessera.core.health.JobHealth.Evidence;
import tessera.core.health.Judge;
import tessera.core.health.Patience;
import tessera.core.health.Retries;
import tessera.core.health.Symptom;
import tessera.core.input.LocalFile;
import tessera.core.metadata.JobMetadata;
import tessera.protocol.Failure;
import tessera.protocol.Member;
import tessera.protocol.ProcessExit.Cause;

/**
 * The decisions by counters and messages, made beside the new ones and never acted on. With {@code
 * -Dfate.compare=true} it prints a line for each, which begins with "FATE".
 */
final class OldFate {
  private static final boolean ON = Boolean.getBoolean("fate.compare");

  private final boolean serves;
  private final Retries retries;
  private final Map<String, Evidence> unanswered = new HashMap<>();
  private final Map<String, Integer> exclusions = new HashMap<>();
  private final Set<String> conclusive = new TreeSet<>();
  private boolean outgrown;
  private Attempt last;
  private boolean loaded;
  private long pause;

  OldFate(boolean serves) {
    this.serves = serves;
    retries = new Retries(serves);
    retries.reached(0);
  }

  void progressed() {
    retries.progressed();
    unanswered.clear();
    outgrown = false;
  }

  void compare(
      JobMetadata metadata,
      Epoch epoch,
      List<Attempt> attempts,
      Patience patience,
      Setback setback,
      Decision decision) {
    if (!ON) {
      return;
    }
    last = attempts.getLast();
    loaded = metadata.inputs.get().isPresent() || metadata.checkpoint.get().isPresent();
    conclusive.clear();
    pause = 0;
    String remedy = decide(epoch, patience, setback);
    String old = remedy.equals("FAIL") ? remedy : remedy + " " + pause + " " + conclusive;
    String now = "FAIL";
    if (decision instanceof Decision.Retry retry) {
      Set<String> names = new TreeSet<>();
      retry.blamed().stream()
          .filter(Decision.Blame::conclusive)
          .forEach(b -> names.add(b.worker()));
      now = retry.remedy() + " " + retry.pauseTicks() + " " + names;
    }
    String kind = last.end().getClass().getSimpleName();
    System.out.println(
        old.equals(now)
            ? "FATE same " + kind + " " + remedy
            : "FATE DIFF old=%s new=%s n=%d serves=%s %s | %s"
                .formatted(old, now, attempts.size(), serves, last.end(), setback.cause()));
  }

  private String decide(Epoch epoch, Patience patience, Setback setback) {
    List<Member> on = List.copyOf(setback.reasons().keySet());
    switch (last.end()) {
      case Attempt.Deaths _ -> {
        if (last.members() - on.size() >= Judge.fewestKept(last.members())) {
          on.forEach(each -> failedOn(each.name(), Evidence.ABSENCE, false));
        }
        return "NONE";
      }
      case Attempt.NoDriver _ -> {
        return mayWait()
            ? later("WAIT_FOR_DRIVER")
            : retries.mayRetry(Cause.CRASHED, 0) ? "NONE" : "FAIL";
      }
      case Attempt.NoRoom room -> {
        return moreRoom(room, on);
      }
      case Attempt.Exits exits -> {
        return exited(exits, on, setback);
      }
      case Attempt.Faults faults -> {
        return storageFailed(faults, on, patience, setback);
      }
    }
  }

  private String exited(Attempt.Exits exits, List<Member> on, Setback setback) {
    Cause worst = exits.worst();
    if (exits.room().isPresent() && (worst == Cause.OUT_OF_MEMORY || !retries.hadFullHeap())) {
      String remedy = moreRoom(exits.room().get(), on);
      if (!remedy.equals("FAIL")) {
        return remedy;
      }
    }
    boolean idle = worst == Cause.CRASHED && exits.idle();
    boolean same =
        !on.isEmpty()
            && worst == Cause.CRASHED
            && retries.haveCrashedBefore(on)
            && last.members() > on.size()
            && canDoWithout(on);
    boolean mayRetry = idle || same || retries.mayRetry(worst, 0);
    for (Member worker : on) {
      Cause cause = exits.causes().get(worker.name());
      if (cause != Cause.RESIZED) {
        boolean crashed = cause != Cause.KILLED;
        String symptom = exits.place() + setback.reasons().get(worker);
        mayRetry &= idle || !(crashed && retries.isSecondMachine(worker, symptom));
        failedOn(worker.name(), Evidence.EXIT, crashed);
      }
    }
    return mayRetry ? "NONE" : "FAIL";
  }

  private String moreRoom(Attempt.NoRoom room, List<Member> on) {
    if (room.leftOut()) {
      return "TAKE_BACK_WORKERS";
    } else if (room.uneven()) {
      return "SPREAD_BY_MEMORY";
    }
    outgrown |= room.hadAllRoom();
    List<Member> small = on.stream().filter(each -> room.small().contains(each.name())).toList();
    if (!outgrown) {
      return mayWait() ? "WAIT_FOR_MEMORY" : "FAIL";
    } else if (!small.isEmpty() && retries.mayRetryStorage(0, small)) {
      small.forEach(each -> failedOn(each.name(), Evidence.EXIT, true));
      return "LEAVE_OUT_SMALL_WORKERS";
    }
    return "FAIL";
  }

  private String storageFailed(
      Attempt.Faults faults, List<Member> on, Patience patience, Setback setback) {
    Failure failure = setback.failure();
    Symptom symptom = Symptom.of(failure, !on.isEmpty());
    if (symptom == Symptom.OWN || symptom == Symptom.MEMORY) {
      return "FAIL";
    }
    boolean storage = failure.kind() == Failure.Kind.STORAGE;
    boolean alone =
        on.size() <= Math.max(1, last.members() / 8)
            && tessera.core.health.Fate.isLarge(last.eligible().size());
    setback
        .reasons()
        .forEach(
            (worker, why) ->
                failedOn(
                    worker.name(),
                    LocalFile.DiskException.isIn(why) ? Evidence.DISK : Evidence.STORE,
                    alone || LocalFile.DiskException.isFailedWrite(why)));
    boolean everywhere = pardonIfOutage() || on.isEmpty();
    if (faults.restoring() && storage) {
      return "WAIT_FOR_CHECKPOINT";
    }
    boolean attemptsLeft = retries.mayRetryStorage(0, on);
    boolean patient = mayWait();
    boolean rulingOut = on.stream().anyMatch(w -> exclusions.getOrDefault(w.name(), 9) <= 2);
    boolean mayRetry =
        switch (symptom) {
          case LOCAL_DISK -> attemptsLeft || patient || rulingOut;
          case UNREACHABLE -> attemptsLeft || patient;
          case UNKNOWN_STORE ->
              (patience.knowsItsStores() || !everywhere) && (attemptsLeft || patient);
          case REFUSED ->
              (storage || !everywhere)
                  && (attemptsLeft || (serves && (storage || canDoWithout(on))));
          case OWN_IO -> attemptsLeft;
          case OWN, MEMORY -> false;
        };
    return mayRetry ? later("WAIT_FOR_STORAGE") : "FAIL";
  }

  private boolean pardonIfOutage() {
    List<String> all = last.eligible();
    List<String> cutOff = all.stream().filter(w -> unanswered.get(w) == Evidence.STORE).toList();
    List<String> diskless = all.stream().filter(w -> unanswered.get(w) == Evidence.DISK).toList();
    List<String> pardoned =
        2 * cutOff.size() > all.size()
            ? cutOff
            : diskless.size() == all.size() ? diskless : List.of();
    for (Set<String> names : List.of(unanswered.keySet(), exclusions.keySet(), conclusive)) {
      names.removeAll(new HashSet<>(pardoned));
    }
    return !pardoned.isEmpty();
  }

  private void failedOn(String worker, Evidence evidence, boolean enough) {
    Evidence before = unanswered.put(worker, evidence);
    exclusions.putIfAbsent(worker, 0);
    if (enough
        || (before != null && (before == Evidence.ABSENCE) == (evidence == Evidence.ABSENCE))) {
      conclusive.add(worker);
      exclusions.merge(worker, 1, Integer::sum);
    }
  }

  private boolean canDoWithout(List<Member> on) {
    return last.eligible().size() - on.size() >= last.least();
  }

  private boolean mayWait() {
    return retries.mayWait(last.endedTick(), loaded);
  }

  private String later(String remedy) {
    pause = retries.nextPauseTicks();
    return remedy;
  }
}
