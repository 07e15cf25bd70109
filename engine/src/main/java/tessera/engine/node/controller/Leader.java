package tessera.engine.node.controller;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
import tessera.engine.transport.Forwarder;
import tessera.engine.wire.JobSpec;
import tessera.engine.wire.JobState;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Processes;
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
  private final Drains drains;
  private final Requests requests;
  private final Appointments appointments;

  private List<Processes.Request> requested = List.of();
  private long requestedStamp;

  Leader(Cluster cluster, Controllers controllers, Forwarder forwarder) {
    this.cluster = cluster;
    requestedStamp = cluster.term().nextStamp();
    jobs = new Jobs(cluster);
    submissions = new Submissions(cluster, jobs, this::updateRequests);
    vetting = new Vetting(cluster.term(), controllers);
    drains = new Drains(cluster, () -> requestedStamp = cluster.term().nextStamp());
    requests = new Requests(cluster, jobs, submissions, drains, vetting, controllers, forwarder);
    appointments =
        new Appointments(
            cluster.roster(), cluster.exclusions(), cluster.tuning().mostHeardDirectly());
    appointments.review(Optional.empty());
    if (vetting.halt().isEmpty()) {
      drains.inherit();
      cluster.catalog().inherit();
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
    cluster
        .catalog()
        .tick(version -> jobs.all().stream().anyMatch(job -> job.record().hasPinned(version)));
    drains.tick();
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
    updateRequests();
  }

  /** Nothing while it is halted, since it then knows no jobs. */
  Optional<Message.SidecarJobs> sidecarJobs() {
    List<JobSpec> specs =
        jobs.underWay()
            .filter(job -> job.record().job().needs().sidecar())
            .map(job -> job.record().spec().withoutJar())
            .toList();
    return Optional.of(new Message.SidecarJobs(cluster.term().mark().term(), specs))
        .filter(_ -> vetting.halt().isEmpty());
  }

  Optional<Message.Directive> heard(Message.Heartbeat heartbeat) {
    vet(heartbeat);
    if (vetting.halt().isPresent()) {
      return Optional.empty();
    }
    passOnFailures(heartbeat);
    for (Message.ReplicaReport report : heartbeat.replicaReports()) {
      jobs.all().forEach(job -> job.rereplication().received(heartbeat.worker(), report));
      cluster.catalog().received(heartbeat.worker(), report);
    }
    // On a large cluster the jobs wait for their tick: each look costs a pass over the workers.
    if (cluster.roster().names().size() <= cluster.tuning().mostHeardDirectly()) {
      jobs.all().forEach(JobRun::executorsChanged);
    }
    updateRequests();
    return Optional.of(directiveFor(heartbeat));
  }

  private Message.Directive directiveFor(Message.Heartbeat heartbeat) {
    return new Message.Directive(
        cluster.ports().network().address(),
        cluster.term().mark(),
        Math.max(jobs.horizon(), cluster.catalog().horizon()),
        cluster.roster().heartbeatTicks(),
        appointments.routeFor(heartbeat),
        jobs.all().stream().flatMap(job -> job.directiveFor(heartbeat.worker()).stream()).toList(),
        cluster.catalog().retentionFor(heartbeat.worker()),
        Stream.concat(
                jobs.all().stream()
                    .flatMap(job -> job.rereplication().tasksFor(heartbeat.worker()).stream()),
                cluster.catalog().tasksFor(heartbeat.worker()))
            .toList(),
        new Processes.Requests(
            requestedStamp,
            requested,
            heartbeat.processes().executors().stream()
                .map(Processes.Report::job)
                .filter(
                    id -> jobs.withId(id).filter(job -> job.state() == JobState.DONE).isPresent())
                .toList()));
  }

  /** A new request for executors is sent at once, without waiting for the next heartbeats. */
  private void updateRequests() {
    List<Processes.Request> before = requested;
    requested = jobs.all().stream().flatMap(job -> job.executorRequest().stream()).toList();
    if (!requested.equals(before)) {
      requestedStamp = cluster.term().nextStamp();
    }
    if (before.containsAll(requested)) {
      return;
    }
    Map<String, List<Message.Directive>> byGoBetween = new TreeMap<>();
    for (Message.Heartbeat heartbeat : cluster.roster().heartbeats()) {
      Message.Directive directive = directiveFor(heartbeat);
      List<String> goBetweens = directive.route().working();
      if (goBetweens.isEmpty()) {
        cluster.peers().send(heartbeat.worker().address(), directive);
      } else {
        byGoBetween.computeIfAbsent(goBetweens.getFirst(), _ -> new ArrayList<>()).add(directive);
      }
    }
    byGoBetween.forEach(
        (address, all) -> cluster.peers().send(address, new Message.Directives(all)));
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
