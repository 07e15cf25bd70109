package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.Term;
import tessera.core.store.Safety;
import tessera.core.store.Store;
import tessera.protocol.Member;
import tessera.protocol.Message.HandOver;
import tessera.protocol.Reply;
import tessera.protocol.Since;

/**
 * The workers that are leaving, by a drain or with notice. Jobs move off them and repair copies
 * their files, because the {@link HealthLedger} says that they are leaving. {@link Safety} says
 * when they may go. Runs on the event loop.
 *
 * <pre>
 * drain:  requested --no job and no saved file needs the worker--> released
 * notice: pending --it has no only copy--> may exit --nothing needs it--> released
 * </pre>
 *
 * <p>While a drain is only requested, a job that cannot do without the worker goes on using it. A
 * released worker may be stopped and erased at any time, so nothing uses it again. Drains are
 * recorded, so that a new leader goes on where the last one stopped.
 *
 * <p>A drain ends with its process, and the leader may not yet know that a worker has restarted. So
 * a drain is confirmed only once the process has echoed a stamp that was made after the request.
 * The drain of a worker that has long been silent only takes it out of the membership.
 *
 * <p>Notice is a drain with a deadline: the worker goes when its grace ends. Once it has been told
 * that it may exit, no new file may be on such workers alone. The worker repeats its notice with
 * each heartbeat, so nothing is recorded. It may return, so it stays in the membership.
 */
final class Drains {
  private static final Logger LOG = LoggerFactory.getLogger(Drains.class);
  static final String KEY = "drained";

  /** Workers that were drained and never came back are forgotten, oldest first, beyond this. */
  private static final int MAX_REMEMBERED = 2000;

  /** Of the workers, those that are not requested are released. */
  private record Listed(List<Member> workers, @Since(9) List<Member> requested) {}

  private record Unconfirmed(Member worker, long stamp, Consumer<Reply> client) {}

  private final Term term;
  private final HealthLedger health;
  private final FailureDetector failureDetector;
  private final Jobs jobs;
  private final Store store;
  private final LongSupplier newStamp;
  private final List<Unconfirmed> unconfirmed = new ArrayList<>();
  private final List<Member> drained = new ArrayList<>();
  private final List<Member> requested = new ArrayList<>();
  private Map<Member, HandOver> withNotice = Map.of();

  /** Workers must be sent each new stamp, which they echo in their heartbeats. */
  Drains(
      Term term,
      HealthLedger health,
      FailureDetector failureDetector,
      Jobs jobs,
      Store store,
      LongSupplier newStamp) {
    this.jobs = jobs;
    this.store = store;
    this.newStamp = newStamp;
    this.term = term;
    this.health = health;
    this.failureDetector = failureDetector;
  }

  /** Takes over the drains of earlier leaders. */
  void inherit() {
    Listed listed = term.inherited(KEY, Listed.class).orElse(new Listed(List.of(), List.of()));
    drained.addAll(listed.workers);
    requested.addAll(listed.requested);
    drained.forEach(health::drain);
    drained.stream().filter(each -> !requested.contains(each)).forEach(health::release);
  }

  private void add(Member worker) {
    if (drained.contains(worker)) {
      return;
    }
    health.drain(worker);
    drained.removeIf(earlier -> earlier.name().equals(worker.name()));
    drained.add(worker);
    drained.subList(0, Math.max(0, drained.size() - MAX_REMEMBERED)).clear();
    requested.add(worker);
    requested.retainAll(drained);
    record();
  }

  private void releaseUnneeded(List<Member> workers) {
    store
        .mayLeave(workers, /* haveDeadline= */ false, this::runsAJob)
        .forEach(
            (worker, verdict) -> {
              if (verdict == HandOver.RELEASED && requested.remove(worker)) {
                health.release(worker);
                record();
              }
            });
  }

  /** Returns whether a drained worker has been released, now or earlier. */
  private boolean tryRelease(Member worker) {
    if (!health.isReleased(worker)) {
      releaseUnneeded(List.of(worker));
    }
    return health.isReleased(worker);
  }

  /** The write is ordered before any that confirms a reply to the client. */
  private void record() {
    term.write(new Term.Changes().put(KEY, Listed.class, new Listed(drained, requested)));
  }

  /**
   * Replies "accepted" once nothing needs the worker, and this same process has answered since.
   * Until then, and if it has ended, the client must ask again.
   */
  void drain(String name, Consumer<Reply> client) {
    Optional<Member> worker =
        failureDetector.workers().stream().filter(each -> each.name().equals(name)).findFirst();
    worker.ifPresent(this::add);
    // One that died during its drain had left the membership already, and so was never lost.
    boolean wasDrained = drained.stream().anyMatch(each -> each.name().equals(name));
    if (worker.isEmpty() && (store.isLost(name) || (wasDrained && store.isLongGone(name)))) {
      drainLost(name, client);
    } else if (worker.isEmpty()) {
      String message =
          "no worker named %s is answering; status lists them. A dead one can be drained once it has been silent for 10 s (33 s if the leader has just started)";
      client.accept(Reply.badInput(message.formatted(name)));
    } else if (!tryRelease(worker.get())) {
      client.accept(new Reply.Busy());
    } else {
      unconfirmed.add(new Unconfirmed(worker.get(), newStamp.getAsLong(), client));
    }
  }

  /** Its process may only be cut off, and is then drained like any other when it returns. */
  private void drainLost(String name, Consumer<Reply> client) {
    if (!store.forget(name)) {
      client.accept(new Reply.Busy());
      return;
    }
    failureDetector.lostWorkers().stream()
        .filter(each -> each.name().equals(name))
        .forEach(this::add);
    client.accept(new Reply.Accepted());
  }

  /** In words that follow the worker's name; empty if it is not being drained. */
  Optional<String> describe(Member worker) {
    if (!health.isDrained(worker)) {
      return Optional.empty();
    }
    if (tryRelease(worker)) {
      return Optional.of("is drained");
    }
    return jobOn(worker)
        .or(() -> store.whoNeeds(worker))
        .map(user -> "is being drained, but " + user + " still needs it");
  }

  private Optional<String> jobOn(Member worker) {
    return jobs.all().stream().filter(job -> job.needs(worker)).map(JobRun::name).findFirst();
  }

  private boolean runsAJob(Member worker) {
    return jobOn(worker).isPresent();
  }

  /** For a scheduler, which asks again until this is accepted, and so tells a new leader too. */
  Reply giveNotice(String name) {
    boolean done =
        health.giveNotice(name).map(this::handOverOf).equals(Optional.of(HandOver.RELEASED));
    return done ? new Reply.Accepted() : new Reply.Busy();
  }

  HandOver handOverOf(Member worker) {
    return withNotice.getOrDefault(worker, HandOver.PENDING);
  }

  void tick() {
    releaseUnneeded(requested.stream().filter(failureDetector::isAlive).toList());
    confirm();
    judgeNotices();
  }

  private void judgeNotices() {
    List<Member> leaving = health.withNotice();
    for (Member worker : leaving) {
      if (!withNotice.containsKey(worker)) {
        LOG.info("{} has given notice", worker.name());
        store.reviewSoon();
      }
    }
    withNotice = store.mayLeave(leaving, /* haveDeadline= */ true, this::runsAJob);
    leaving.stream()
        .filter(each -> handOverOf(each) != HandOver.PENDING)
        .forEach(health::allowExit);
  }

  private void confirm() {
    for (Unconfirmed drain : List.copyOf(unconfirmed)) {
      boolean alive = failureDetector.isAlive(drain.worker);
      if (!alive || failureDetector.processes(drain.worker).followed() >= drain.stamp) {
        unconfirmed.remove(drain);
        drain.client.accept(alive ? new Reply.Accepted() : new Reply.Busy());
      }
    }
  }
}
