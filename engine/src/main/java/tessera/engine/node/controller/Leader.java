package tessera.engine.node.controller;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
import tessera.engine.wire.Failure;
import tessera.engine.wire.JobSpec;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;
import tessera.engine.wire.Status;

/** The leading controller, for one term: it hands what workers and clients say to the jobs. */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final int REVIEW_TICKS = 5;

  private final Cluster cluster;
  private final Supplier<List<Status.Controller>> controllers;
  private final Forwarder forwarder;
  private final Jobs jobs;
  private final Watchers watchers;
  private final Confirmations confirmations;
  private final Appointments appointments;

  private final Vetting vetting;
  private final Set<Member> starved = new HashSet<>();

  /** Why this leader must do nothing at all, if so. */
  private Optional<String> halted;

  private boolean deposed;

  Leader(Cluster cluster, Supplier<List<Status.Controller>> controllers, Forwarder forwarder) {
    this.forwarder = forwarder;
    this.cluster = cluster;
    this.controllers = controllers;
    jobs = new Jobs(cluster);
    confirmations = new Confirmations(cluster.term());
    vetting = new Vetting(cluster.term());
    watchers = new Watchers(cluster.ports().scheduler());
    appointments =
        new Appointments(
            cluster.roster(), cluster.exclusions(), cluster.tuning().mostHeardDirectly());
    appointments.review(seated());
    halted = cluster.term().incompatibility();
    if (halted.isEmpty()) {
      jobs.inherit();
      cluster.leftovers().inherit();
    }
    cluster.roster().heartbeats().forEach(this::vet);
  }

  void tick() {
    if (halted.isPresent()) {
      return;
    }
    if (cluster.roster().now() % REVIEW_TICKS == 0) {
      appointments.review(seated());
    }
    for (JobRun job : jobs.all()) {
      job.tick();
      EventLog events = job.record().events;
      if (cluster.roster().now() % Ticks.PER_SECOND == 0 && events.hasUnwritten()) {
        cluster.term().write(events.flush(new Term.Changes()), () -> {});
      }
    }
  }

  Optional<Message.Directive> heard(Message.Heartbeat heartbeat) {
    vet(heartbeat);
    if (halted.isPresent()) {
      return Optional.empty();
    }
    if (heartbeat.starved() && starved.add(heartbeat.worker())) {
      jobs.all().forEach(job -> job.starved(heartbeat.worker().name()));
    }
    for (Message.JobProgress progress : heartbeat.jobs()) {
      progress
          .failure()
          .ifPresent(
              failure ->
                  jobs.withId(progress.job())
                      .ifPresent(
                          job -> job.reported(heartbeat.worker(), progress.epoch(), failure)));
    }
    return Optional.of(
        new Message.Directive(
            cluster.ports().network().address(),
            cluster.term().mark(),
            jobs.horizon(),
            cluster.roster().heartbeatTicks(),
            appointments.routeFor(heartbeat),
            jobs.all().stream()
                .flatMap(job -> job.directiveFor(heartbeat.worker()).stream())
                .toList()));
  }

  void received(Connection from, Message.Envelope envelope) {
    jobs.withId(envelope.job()).ifPresent(job -> job.received(from, envelope));
  }

  void lost(String address) {
    for (JobRun job : jobs.all()) {
      job.lost(address);
    }
  }

  void asked(Request request, Consumer<Reply> asker) {
    Consumer<Reply> client = confirmations.guard(request, asker);
    if (halted.isPresent() && !(request instanceof Request.Describe)) {
      // A leader that is merely deposed is about to find out, and its client should look elsewhere.
      client.accept(
          deposed
              ? new Reply.NotLeader()
              : new Reply.Refused(new Failure(Failure.Kind.ERROR, halted.get(), "")));
      return;
    }
    switch (request) {
      case Request.Describe _ ->
          client.accept(deposed ? new Reply.NotLeader() : new Reply.Described(status()));
      case Request.Submit(JobSpec spec) ->
          unlessAdmitting(spec.name(), client, () -> jobs.submit(spec, client));
      case Request.Watch watch ->
          with(watch.job(), client, job -> watchers.add(job, watch.afterSerial(), client));
      case Request.Cancel(String name) -> with(name, client, job -> cancel(job, client));
      case Request.Resume(String name) -> with(name, client, job -> jobs.resume(job, client));
      case Request.Specify(String name) ->
          with(name, client, job -> client.accept(new Reply.Specified(job.record().spec())));
      case Request.Call call -> with(call.job(), client, job -> job.call(call, client));
      case Request.Drain(String worker) -> client.accept(drain(worker));
      case Request.ListJobs _ ->
          client.accept(new Reply.Listed(jobs.all().stream().map(JobRun::summary).toList()));
      case Request.Log log -> fetch(log, client);
    }
  }

  void close() {
    cluster.term().end();
    jobs.close();
    cluster.leftovers().close();
    watchers.close();
    confirmations.close();
  }

  private void vet(Message.Heartbeat heartbeat) {
    String name = heartbeat.worker().name();
    if (halted.isEmpty() && vetting.isAhead(name, heartbeat.seen())) {
      halted =
          Optional.of(
              name
                  + " has seen a later record than the controllers have: their state is old or was erased, and going on"
                  + " could undo saved work. Put their state back, or erase the workers' state too to start afresh");
      deposed =
          controllers.get().size() > 1 && heartbeat.seen().term() > cluster.term().mark().term();
      LOG.error(halted.get());
      close();
    }
  }

  /**
   * The members of the largest job. They count while it recovers: that is when go-betweens change.
   */
  private Optional<List<Member>> seated() {
    return jobs.all().stream()
        .filter(job -> !job.state().stopped())
        .flatMap(job -> job.record().owners.get().stream())
        .map(JobRecord.Owners::members)
        .max(Comparator.comparingInt(List::size));
  }

  private void with(String name, Consumer<Reply> client, Consumer<JobRun> action) {
    unlessAdmitting(
        name,
        client,
        () ->
            jobs.named(name)
                .ifPresentOrElse(
                    action,
                    () ->
                        client.accept(
                            Reply.badInput(
                                "there is no job named " + name + "; status lists them"))));
  }

  private void unlessAdmitting(String name, Consumer<Reply> client, Runnable action) {
    if (jobs.isAdmitting(name)) {
      client.accept(new Reply.Busy());
    } else {
      action.run();
    }
  }

  private void cancel(JobRun job, Consumer<Reply> client) {
    job.cancel();
    client.accept(
        job.state().stopped() && !job.isStopping() ? new Reply.Accepted() : new Reply.Busy());
  }

  private Reply drain(String name) {
    Optional<Member> worker =
        cluster.roster().workers().stream().filter(each -> each.name().equals(name)).findFirst();
    if (worker.isEmpty()) {
      return Reply.badInput("no worker named " + name + " is answering; status lists them");
    }
    cluster.exclusions().drain(worker.get());
    return jobs.all().stream().anyMatch(job -> job.needs(worker.get()))
        ? new Reply.Busy()
        : new Reply.Accepted();
  }

  private void fetch(Request.Log log, Consumer<Reply> client) {
    Stream.concat(
            cluster.roster().addressOf(log.node()).stream(),
            controllers.get().stream()
                .filter(each -> each.id().equals(log.node()))
                .map(Status.Controller::address))
        .findFirst()
        .ifPresentOrElse(
            address -> forwarder.ask(address, log, client),
            () ->
                client.accept(
                    Reply.badInput(
                        "no node named " + log.node() + " is answering; status lists them")));
  }

  private Status status() {
    List<Status.Worker> workers = new ArrayList<>();
    for (Message.Heartbeat heartbeat : cluster.roster().heartbeats()) {
      Member worker = heartbeat.worker();
      int partitions = jobs.all().stream().mapToInt(job -> job.partitionsOf(worker)).sum();
      String excluded = halted.or(() -> cluster.exclusions().reason(worker)).orElse("");
      workers.add(
          new Status.Worker(
              worker,
              heartbeat.pid(),
              heartbeat.stateDirectory(),
              partitions,
              excluded,
              heartbeat.jobs()));
    }
    return new Status(controllers.get(), workers, jobs.all().stream().map(JobRun::status).toList());
  }
}
