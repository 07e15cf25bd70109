package tessera.engine.node.controller;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.membership.Appointments;
import tessera.engine.port.Network.Connection;
import tessera.engine.record.EventLog;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.recovery.Cluster;
import tessera.engine.recovery.JobRun;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;

/**
 * The leading controller, for one term. It ticks the jobs, hands them what workers say, and answers
 * each heartbeat with a directive. Clients go to its {@link Requests}. Lives on the loop.
 *
 * <p>If {@link Vetting} halts it, it does nothing more but tell clients why.
 */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final int REVIEW_TICKS = 5;

  private final Cluster cluster;
  private final Jobs jobs;
  private final Submissions submissions;
  private final Vetting vetting;
  private final Requests requests;
  private final Appointments appointments;

  /** Every heartbeat of such a process says that it starved, and the jobs must hear that once. */
  private final Set<Member> starved = new HashSet<>();

  Leader(Cluster cluster, Controllers controllers, Forwarder forwarder) {
    this.cluster = cluster;
    jobs = new Jobs(cluster);
    submissions = new Submissions(cluster, jobs);
    vetting = new Vetting(cluster.term(), controllers);
    Drains drains = new Drains(cluster);
    requests = new Requests(cluster, jobs, submissions, drains, vetting, controllers, forwarder);
    appointments =
        new Appointments(
            cluster.roster(), cluster.exclusions(), cluster.tuning().mostHeardDirectly());
    appointments.review(Optional.empty());
    if (vetting.halt().isEmpty()) {
      drains.inherit();
      jobs.inherit();
      cluster.leftovers().inherit();
    }
    cluster.roster().heartbeats().forEach(this::vet);
  }

  void tick() {
    if (vetting.halt().isPresent()) {
      return;
    }
    cluster.slowMachines().tick();
    if (cluster.roster().now() % REVIEW_TICKS == 0) {
      appointments.review(seated());
    }
    for (JobRun job : jobs.all()) {
      job.tick();
      EventLog events = job.record().events;
      if (cluster.roster().now() % Ticks.PER_SECOND == 0 && events.hasUnwritten()) {
        cluster.term().write(events.flush(new Term.Changes()));
      }
    }
  }

  Optional<Message.Directive> heard(Message.Heartbeat heartbeat) {
    vet(heartbeat);
    if (vetting.halt().isPresent()) {
      return Optional.empty();
    }
    passOnFailures(heartbeat);
    Member worker = heartbeat.worker();
    for (Message.ReplicaReport report : heartbeat.replicaReports()) {
      jobs.all().forEach(job -> job.rereplication().received(worker, report));
    }
    return Optional.of(
        new Message.Directive(
            cluster.ports().network().address(),
            cluster.term().mark(),
            jobs.horizon(),
            cluster.roster().heartbeatTicks(),
            appointments.routeFor(heartbeat),
            jobs.all().stream().flatMap(job -> job.directiveFor(worker).stream()).toList(),
            jobs.all().stream()
                .flatMap(job -> job.rereplication().tasksFor(worker).stream())
                .toList()));
  }

  void received(Connection from, Message.Envelope envelope) {
    jobs.withId(envelope.job()).ifPresent(job -> job.received(from, envelope));
  }

  void lost(String address) {
    jobs.all().forEach(job -> job.lost(address));
  }

  void asked(Request request, Consumer<Reply> client) {
    requests.answer(request, client);
  }

  void close() {
    cluster.term().end();
    submissions.close();
    jobs.all().forEach(JobRun::close);
    cluster.leftovers().close();
    requests.close();
  }

  private void vet(Message.Heartbeat heartbeat) {
    Optional<Vetting.Halt> halt = vetting.vet(heartbeat.worker().name(), heartbeat.seen());
    if (halt.isPresent()) {
      LOG.error(halt.get().reason());
      close();
    }
  }

  private void passOnFailures(Message.Heartbeat heartbeat) {
    Member worker = heartbeat.worker();
    if (heartbeat.starved() && starved.add(worker)) {
      jobs.all().forEach(job -> job.starved(worker.name()));
    }
    for (Message.JobProgress progress : heartbeat.jobs()) {
      if (progress.failure().isPresent()) {
        jobs.withId(progress.job())
            .ifPresent(job -> job.reported(worker, progress.epoch(), progress.failure().get()));
      }
    }
  }

  /**
   * The members of the largest job. They count while it recovers: that is when go-betweens change.
   */
  private Optional<List<Member>> seated() {
    return jobs.underWay()
        .flatMap(job -> job.record().owners.get().stream())
        .map(JobRecord.Owners::members)
        .max(Comparator.comparingInt(List::size));
  }
}
