package tessera.core.coordinator;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.job.Jobs;
import tessera.core.health.HealthLedger;
import tessera.core.store.Store;
import tessera.protocol.Member;
import tessera.protocol.Message.HandOver;
import tessera.protocol.Reply;

/**
 * Tells the workers that have given notice when they may exit. Jobs move off them and repair copies
 * their files, because the {@link HealthLedger} says that they are leaving. Runs on the event loop.
 *
 * <p>Unlike a {@linkplain Drains drain}, notice cannot hold a worker: it goes when its grace ends.
 * So it is told whether that would take an only copy away. Once it has been told that it would not,
 * it is <em>excused</em>, and no new file may rest on such workers alone. Nothing is recorded, and
 * the worker stays in the membership.
 */
final class Notices {
  private static final Logger LOG = LoggerFactory.getLogger(Notices.class);

  private final HealthLedger health;
  private final Jobs jobs;
  private final Store store;
  private List<Member> leaving = List.of();
  private final Set<Member> released = new HashSet<>();
  private Set<String> lastHolders = Set.of();

  Notices(HealthLedger health, Jobs jobs, Store store) {
    this.health = health;
    this.jobs = jobs;
    this.store = store;
  }

  void tick() {
    Set<Member> known = Set.copyOf(leaving);
    leaving = health.withNotice();
    released.clear();
    for (Member worker : leaving) {
      if (!known.contains(worker)) {
        LOG.info("{} has given notice", worker.name());
        store.reviewSoon();
      }
    }
    lastHolders = leaving.isEmpty() ? Set.of() : store.lastHolders();
    leaving.stream().filter(each -> !lastHolders.contains(each.name())).forEach(health::excuse);
    for (Member worker : store.dispensable(leaving)) {
      if (!lastHolders.contains(worker.name())
          && jobs.all().stream().noneMatch(job -> job.needs(worker))) {
        released.add(worker);
      }
    }
  }

  /** For a scheduler, which asks again until this is accepted, and so tells a new leader too. */
  Reply give(String name) {
    boolean done = health.giveNotice(name).map(released::contains).orElse(false);
    return done ? new Reply.Accepted() : new Reply.Busy();
  }

  HandOver handOverOf(Member worker) {
    if (!leaving.contains(worker) || lastHolders.contains(worker.name())) {
      return HandOver.PENDING;
    }
    return released.contains(worker) ? HandOver.RELEASED : HandOver.COPIED;
  }
}
