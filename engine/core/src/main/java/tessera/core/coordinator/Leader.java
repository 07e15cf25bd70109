package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.catalog.TableRequests;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.jar.JarDirectory;
import tessera.core.metadata.EventLog;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.RecordBudget;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.published.ShardClient;
import tessera.core.spi.Environment;
import tessera.core.store.Holders;
import tessera.core.store.Membership;
import tessera.core.store.Store;
import tessera.core.store.StoreCopy;
import tessera.core.store.StoreDirectories;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.core.upgrade.StoreUpgrade;
import tessera.core.upgrade.WitnessJars;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Processes;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network.Connection;

/**
 * The leading controller's state for one term. It drives the jobs' timers, routes workers' messages
 * to them, answers each heartbeat with a directive, and hands each client's request to the part
 * that it is for. Runs on the event loop.
 *
 * <p>If {@link RollbackCheck} halts it, it only tells clients why.
 */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final int REVIEW_TICKS = 5;
  private static final String MAY_BE_REPLACED =
      ". It answers no reads, since another cluster may have been started from those records. If none has, and none will be before the store is back, run \"tessera accept-records\"";

  final Jobs jobs;
  final Revocations revocations;
  final WitnessJars formerJars;
  final RequestMeter requestMeter;

  private final ControllerNode node;
  private final TickClock clock;
  private final Term term;
  private final FailureDetector failureDetector;
  final HealthLedger health;
  private final Store store;
  private final Catalog catalog;

  private final JarRetention jars;
  private final CheckpointJars checkpointJars;
  private final Submissions submissions;
  private final RollbackCheck rollbackCheck;
  private final Drains drains;
  private final BackupRequests backups;

  private final HeartbeatRelaySelection relaySelection;
  private final LeadershipCheck leadershipCheck;
  private final JobRequests jobRequests;
  private final Refusals refusals;
  private final RequestCopies copies = new RequestCopies();
  private final ResultChecks resultChecks;
  private final TableRequests tables;
  private final StatusReporter reporter;

  /** The jobs whose entries in the metadata store may still hold their jars. */
  private final List<JobRun> inheritedWithJars = new ArrayList<>();

  private List<Processes.Request> requested = List.of();
  private long requestedStamp;

  Leader(ControllerNode node, Term term, RollbackCheck rollbackCheck) {
    this.node = node;
    this.term = term;
    clock = node.clock;
    failureDetector = node.failureDetector;
    Environment environment = node.environment;
    health = new HealthLedger(failureDetector, clock);
    // Tests make the part size small, so that small segments are copied in parts too.
    int partBytes = Math.max(64, node.shuffleSettings.inFlightBytes());
    store = new Store(clock, node.holders, health, term::nextStamp, partBytes);
    catalog = new Catalog(term, clock, environment.scheduler(), store);
    requestedStamp = term.nextStamp();
    jobs =
        new Jobs(
            environment,
            clock,
            term,
            node.peers,
            node.drivers,
            failureDetector,
            health,
            store,
            catalog,
            new RecordBudget(term, node.settings.heapBytes()),
            node.shuffleSettings);
    jars = new JarRetention(term, node.jars, node.controllers);
    checkpointJars =
        new CheckpointJars(environment, node.settings.stateDirectory(), clock, term, jobs);
    formerJars = new WitnessJars(term, node.jars, node.peers.requests, failureDetector::workers);
    submissions =
        new Submissions(
            node.drivers, environment, term, store, catalog, jobs, jars, this::updateRequests);
    this.rollbackCheck = rollbackCheck;
    drains =
        new Drains(
            term, health, failureDetector, jobs, store, () -> requestedStamp = term.nextStamp());
    var directories = new StoreDirectories(environment);
    backups =
        new BackupRequests(term, clock, store, directories, catalog, health, jobs, submissions);
    leadershipCheck = new LeadershipCheck(term, environment.scheduler());
    refusals = new Refusals(term);
    jobRequests = new JobRequests(environment.scheduler(), jobs, submissions);
    resultChecks = new ResultChecks(environment, catalog.results);
    var shards = new ShardClient(environment.scheduler(), node.peers.requests, store::suspect);
    tables = new TableRequests(catalog, term, clock, failureDetector, shards);
    revocations = new Revocations(term, environment.network());
    Admissions admissions = submissions.admissions;
    requestMeter = new RequestMeter(environment.scheduler(), jobs, catalog);
    reporter =
        new StatusReporter(
            node.controllers,
            jars,
            failureDetector,
            health,
            drains,
            rollbackCheck,
            jobs,
            admissions,
            store,
            requestMeter);
    int mostHeardDirectly = node.shuffleSettings.mostHeardDirectly();
    relaySelection = new HeartbeatRelaySelection(failureDetector, health, mostHeardDirectly);
    relaySelection.review(Optional.empty());
    failureDetector.heartbeats().forEach(this::checkForRollback);
    if (rollbackCheck.halt().isEmpty()) {
      StoreUpgrade.run(term, environment.scheduler());
      drains.inherit();
      store.setFork(term.fork());
      store.setGate(term.gate(), term.version().author());
      store.inheritCopies(
          term.inheritedUnder(StoreCopy.KEY, StoreCopy.Recorded.class),
          this::recordStoreCopy,
          directories,
          this::prompt);
      catalog.inherit();
      jobs.inherit(node.lastLed.nanosAgo());
      store.inherit(
          term.inherited(Membership.KEY, Membership.Recorded.class),
          next ->
              term.write(new Term.Changes().put(Membership.KEY, Membership.Recorded.class, next)));
      jobs.all().stream()
          .filter(job -> job.mayRunAgain() && job.metadata().spec().jarDigest().isPresent())
          .forEach(inheritedWithJars::add);
      retainJars();
    }
  }

  /** Has a holder begin its new tasks now. */
  private void prompt(Member holder) {
    if (Holders.isController(holder)) {
      direct(holder);
    } else {
      node.peers.send(
          holder.address(), new Message.HeartbeatProbe(node.environment.network().address()));
    }
  }

  /** A controller's disk has no part in jobs, and its heartbeats are not answered. */
  private void direct(Member disk) {
    node.direct(
        disk,
        new Message.Directive(
            node.environment.network().address(),
            term.version(),
            term.confirmed(),
            store.horizon(),
            /* heartbeatTicks= */ 0,
            new Message.HeartbeatRoute(disk, 0, /* direct= */ true, List.of(), List.of()),
            List.of(),
            store.retentionOn(disk),
            store.tasksFor(disk),
            new Processes.Requests(0, List.of(), List.of(), List.of()),
            Message.HandOver.PENDING));
  }

  void heard(Message.DiskReport report) {
    if (rollbackCheck.halt().isEmpty()) {
      store.received(report.holder(), report.replicaReports());
    }
  }

  private void recordStoreCopy(String key, Optional<StoreCopy.Recorded> value, Runnable done) {
    Term.Changes changes = new Term.Changes().delete(key);
    value.ifPresent(each -> changes.put(key, StoreCopy.Recorded.class, each));
    term.write(changes, done);
  }

  void tick() {
    if (rollbackCheck.halt().isPresent()) {
      return;
    }
    health.tick();
    catalog.tick(
        version ->
            submissions.hasPinned(version)
                || jobs.all().stream().anyMatch(job -> job.needsVersion(version)));
    store.tick();
    if (clock.now() % Ticks.PER_SECOND == 0) {
      node.holders.controllers().forEach(this::direct);
      requestMeter.prune();
    }
    retainJars();
    checkpointJars.tick();
    jobs.underWay().forEach(job -> store.setJarIsSafe(job.metadata().id, isJarSafe(job)));
    formerJars.tick(jars::digestsOfJobs, jars::isAllOnEnoughDisks);
    drains.tick();
    backups.tick();
    if (clock.now() % REVIEW_TICKS == 0) {
      relaySelection.review(largestJobMembers());
    }
    // Serving jobs first, so that the others find them recovering from a common fault.
    for (JobRun job :
        jobs.all().stream().sorted(Comparator.comparing(each -> !each.canServe())).toList()) {
      job.tick();
      EventLog events = job.metadata().events;
      if (clock.now() % Ticks.PER_SECOND == 0 && events.hasUnwritten()) {
        term.write(events.flush(new Term.Changes()));
      }
    }
    updateRequests();
  }

  private boolean isJarSafe(JobRun job) {
    return job.metadata().spec().jarDigest().map(jars::isStillReplicated).orElse(true)
        && !checkpointJars.isLost(job);
  }

  private void retainJars() {
    jars.tick(
        Stream.concat(
            jobs.all().stream().filter(JobRun::mayRunAgain).map(job -> job.metadata().spec()),
            Stream.concat(submissions.open(), submissions.withFormerJars())));
    inheritedWithJars.removeIf(
        job ->
            !job.mayRunAgain()
                || !jobs.named(job.name()).equals(Optional.of(job))
                || recordDigest(job));
  }

  /**
   * Writes the job's entry again, if its jar is safe elsewhere. See {@link
   * JarDirectory#extractJar}.
   */
  private boolean recordDigest(JobRun job) {
    JobMetadata metadata = job.metadata();
    if (submissions.isReserved(job.name())
        || metadata.spec().jarDigest().filter(jars::isReplicated).isEmpty()) {
      return false;
    }
    term.write(metadata.submitted.changeTo(metadata.job()));
    return true;
  }

  /** Nothing while it is halted, so that no jar is removed. */
  Optional<Message.JarsInUse> jarsInUse() {
    return Optional.of(jars.inUse()).filter(_ -> rollbackCheck.halt().isEmpty());
  }

  /**
   * Nothing while it is halted, since it then knows no jobs; or none if another cluster has them.
   */
  Optional<Message.SidecarJobs> sidecarJobs() {
    // Of two stored jobs that have one port, the older keeps it.
    Set<Long> ports = new HashSet<>();
    List<JobSpec> specs =
        jobs.underWay()
            .filter(job -> Sidecars.portOf(job.metadata().job()).filter(ports::add).isPresent())
            .map(job -> job.metadata().spec())
            .toList();
    return Optional.of(new Message.SidecarJobs(term.version().term(), specs))
        .filter(_ -> rollbackCheck.halt().isEmpty() || term.inherits(Term.REPLACED));
  }

  Optional<Message.Directive> heard(Message.Heartbeat heartbeat) {
    checkForRollback(heartbeat);
    if (rollbackCheck.halt().isPresent()) {
      return Optional.empty();
    }
    Member worker = heartbeat.worker();
    for (Message.JobProgress progress : heartbeat.jobs()) {
      if (progress.failure().isPresent()) {
        jobs.withId(progress.job())
            .ifPresent(job -> job.reported(worker, progress.epoch(), progress.failure().get()));
      }
    }
    store.received(worker, heartbeat.replicaReports());
    // On a large cluster the jobs wait for their tick: each look costs a pass over the workers.
    if (failureDetector.names().size() <= node.shuffleSettings.mostHeardDirectly()) {
      jobs.all().forEach(JobRun::executorsChanged);
    }
    updateRequests();
    return Optional.of(directiveFor(heartbeat));
  }

  private Message.Directive directiveFor(Message.Heartbeat heartbeat) {
    List<Long> finished = jobsIn(heartbeat, job -> job.state() == JobState.DONE);
    return new Message.Directive(
        node.environment.network().address(),
        term.version(),
        term.confirmed(),
        store.horizon(),
        failureDetector.heartbeatTicks(clock.slowdown()),
        relaySelection.routeFor(heartbeat),
        jobs.all().stream().flatMap(job -> job.directiveFor(heartbeat.worker()).stream()).toList(),
        store.retentionOn(heartbeat.worker()),
        store.tasksFor(heartbeat.worker()),
        new Processes.Requests(
            requestedStamp, requested, finished, jobsIn(heartbeat, JobRun::isPreempted)),
        drains.handOverOf(heartbeat.worker()));
  }

  private List<Long> jobsIn(Message.Heartbeat heartbeat, Predicate<JobRun> which) {
    return heartbeat.processes().executors().stream()
        .map(Processes.Report::job)
        .filter(id -> jobs.withId(id).filter(which).isPresent())
        .toList();
  }

  /** A new request for executors is sent at once, without waiting for the next heartbeats. */
  private void updateRequests() {
    List<Processes.Request> before = requested;
    requested = jobs.all().stream().flatMap(job -> job.executorRequest().stream()).toList();
    if (!requested.equals(before)) {
      requestedStamp = term.nextStamp();
    }
    if (before.containsAll(requested)) {
      return;
    }
    Map<String, List<Message.Directive>> byHeartbeatRelay = new TreeMap<>();
    for (Message.Heartbeat heartbeat : failureDetector.heartbeats()) {
      Message.Directive directive = directiveFor(heartbeat);
      List<String> heartbeatRelays = directive.route().working();
      if (heartbeatRelays.isEmpty()) {
        node.peers.send(heartbeat.worker().address(), directive);
      } else {
        byHeartbeatRelay
            .computeIfAbsent(heartbeatRelays.getFirst(), _ -> new ArrayList<>())
            .add(directive);
      }
    }
    byHeartbeatRelay.forEach((relay, all) -> node.peers.send(relay, new Message.Directives(all)));
  }

  void received(Connection from, Message.Envelope envelope) {
    jobs.withId(envelope.job()).ifPresent(job -> job.received(from, envelope));
  }

  void lost(String address) {
    jobs.all().forEach(job -> job.lost(address));
  }

  /** During an outage of the store, it is by a copy of its request that a client learns of it. */
  void admitCopy(
      Connection from,
      Message.ClientRequest ask,
      Consumer<Reply> client,
      Consumer<Consumer<Reply>> handler) {
    if (term.gate().problem().isEmpty()) {
      copies.admit(from, ask, client, handler);
    } else {
      handler.accept(client);
    }
  }

  void answer(Request request, Requester who, Consumer<Reply> asker) {
    Consumer<Reply> client = leadershipCheck.guard(request, asker);
    Optional<RollbackCheck.Halt> halt = rollbackCheck.halt();
    if (halt.isPresent() && (halt.get().deposed() || !(request instanceof Request.Describe))) {
      client.accept(rollbackCheck.replyTo(request, halt.get()));
      return;
    }
    if (LeadershipCheck.showsLatestData(request) && term.gate().mayHaveBeenReplaced()) {
      client.accept(new Reply.NotLeader(term.gate().problem() + MAY_BE_REPLACED, List.of()));
    } else {
      catalog.unstored.admit(request, client, () -> tryDispatch(request, who, client));
    }
  }

  private void tryDispatch(Request request, Requester who, Consumer<Reply> client) {
    try {
      dispatch(request, who, client);
    } catch (RuntimeException bug) {
      LOG.error("could not answer a {}", request.getClass().getSimpleName(), bug);
      client.accept(new Reply.OutcomeUnknown("the leader could not answer; its log says why"));
    }
  }

  private void dispatch(Request request, Requester who, Consumer<Reply> client) {
    switch (request) {
      case Request.Describe _ -> client.accept(new Reply.Described(reporter.status()));
      case Request.Submit submit ->
          refusals.unlessRefused(submit.id(), client, to -> jobRequests.submit(submit, who, to));
      case Request.CheckResult check ->
          jobRequests.withJob(
              check.job(), client, job -> client.accept(resultChecks.answer(check, job)));
      case Request.ReadDefaultStore _ ->
          client.accept(new Reply.DefaultStore(node.settings.defaultStore().get()));
      case Request.Watch watch -> jobRequests.watch(watch, client);
      case Request.Cancel cancel -> jobRequests.cancel(cancel, who, client);
      case Request.PutJar put -> jars.put(put.part(), client);
      case Request.ReadJar read -> node.jars.answer(read, client);
      case Request.Resume resume ->
          refusals.unlessRefused(resume.id(), client, to -> jobRequests.resume(resume, who, to));
      case Request.Identify identify -> client.accept(jobRequests.identify(identify));
      case Request.Specify(String name) ->
          jobRequests.withJob(name, client, job -> client.accept(job.metadata().specified()));
      case Request.Call call -> jobRequests.call(call, client);
      case Request.GiveNotice(String worker) -> client.accept(drains.giveNotice(worker));
      case Request.AcceptRecords _ -> {
        term.gate().waiveLease();
        client.accept(new Reply.Accepted());
      }
      case Request.Drain(String worker) -> drains.drain(worker, client);
      case Request.ListJobs _ ->
          client.accept(new Reply.Listed(jobs.all().stream().map(JobRun::summary).toList()));
      case Request.OfTables ofTables -> tables.answer(ofTables, who, client);
      case Request.OfKept ofKept -> catalog.keptInputs.answer(ofKept, who, client);
      case Request.OfBackups ofBackups -> backups.answer(ofBackups, who, client);
      case Request.OfWitness _, Request.SaveMark _ ->
          client.accept(Reply.error("only a worker answers that"));
      case Request.Log log -> forward(log.node(), log, client);
      case Request.Profile profile -> forward(profile.worker(), profile, client);
      case Request.Revoke revoke -> revocations.revoke(revoke, reporter.status(), client);
      case Request.ListRevoked _ -> client.accept(new Reply.Revoked(revocations.serials()));
      case Request.ChangeToken(long salt) -> revocations.changeToken(salt, client);
      case Request.ReadTokenSalt _ ->
          client.accept(
              new Reply.TokenSalt(revocations.tokenSalt(), node.quorumParticipant.secretsInUse()));
    }
  }

  private void forward(String name, Request request, Consumer<Reply> client) {
    Optional<String> address = reporter.addressOf(name);
    if (address.isPresent()) {
      node.peers.requests.ask(address.get(), request, client);
    } else {
      client.accept(Reply.badInput("no node named " + name + " is answering; status lists them"));
    }
  }

  void close() {
    term.end();
    submissions.close();
    resultChecks.close();
    checkpointJars.close();
    jobs.close();
    leadershipCheck.close();
  }

  private void checkForRollback(Message.Heartbeat heartbeat) {
    Optional<RollbackCheck.Halt> halt = rollbackCheck.check(heartbeat);
    if (halt.isPresent()) {
      LOG.error(halt.get().reason());
      close();
    }
  }

  /**
   * The members of the largest job. A recovering job counts too, since that is when relays change.
   */
  private Optional<List<Member>> largestJobMembers() {
    return jobs.underWay()
        .flatMap(job -> job.metadata().owners.get().stream())
        .map(JobMetadata.Owners::members)
        .max(Comparator.comparingInt(List::size));
  }
}
