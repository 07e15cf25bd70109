package tessera.core.coordinator.job;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import tessera.core.coordinator.assignment.MemberRanks;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.driver.DriverMessage;
import tessera.core.health.BrokenPaths;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.health.JobHealth;
import tessera.core.job.Schemas;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.RecordBudget;
import tessera.core.metadata.Term;
import tessera.core.process.ProcessPool;
import tessera.core.rpc.Peers;
import tessera.core.shuffle.Grid;
import tessera.core.shuffle.HopPolicy;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.spi.Environment;
import tessera.core.spi.Launcher;
import tessera.core.store.Dataset;
import tessera.core.store.Store;
import tessera.core.store.StoreCheck;
import tessera.core.task.Scope;
import tessera.core.task.TickClock;
import tessera.protocol.EpochPlan;
import tessera.protocol.Failure;

/**
 * The leader's jobs, by name and oldest first, stopped ones included. It assembles the parts of
 * each job and of each epoch, and gives every part only the services that it uses. Runs on the
 * event loop.
 */
public final class Jobs {
  private final Environment environment;
  private final TickClock clock;
  private final Term term;
  private final Peers peers;
  private final ProcessPool drivers;
  private final FailureDetector failureDetector;
  private final HealthLedger ledger;
  private final Store store;
  private final Catalog catalog;
  private final ShuffleSettings shuffleSettings;
  public final RecordBudget budget;
  public final StorageCleanup storageCleanup;
  private final MemberRanks ranks = new MemberRanks();
  private final Map<String, JobRun> byName = new LinkedHashMap<>();

  public Jobs(
      Environment environment,
      TickClock clock,
      Term term,
      Peers peers,
      ProcessPool drivers,
      FailureDetector failureDetector,
      HealthLedger ledger,
      Store store,
      Catalog catalog,
      RecordBudget budget,
      ShuffleSettings shuffleSettings) {
    this.environment = environment;
    this.clock = clock;
    this.term = term;
    this.peers = peers;
    this.drivers = drivers;
    this.failureDetector = failureDetector;
    this.ledger = ledger;
    this.store = store;
    this.catalog = catalog;
    this.budget = budget;
    this.shuffleSettings = shuffleSettings;
    storageCleanup = new StorageCleanup(environment, term, store);
  }

  /** This controller has known of no leader for so long. */
  public void inherit(long unledNanos) {
    JobMetadata.inherited(term, environment.scheduler())
        .forEach(
            metadata ->
                add(
                    metadata,
                    "a new controller took over",
                    since -> leaderlessNanos(metadata, since, unledNanos)));
    // Before any worker is asked for their executors.
    all().forEach(JobRun::givesWay);
    storageCleanup.inherit();
  }

  /**
   * Lists a job that the metadata store has, replacing any job of the same name.
   *
   * @param cause what interrupted the job, if it has run before
   */
  public JobRun add(JobMetadata metadata, String cause) {
    return add(metadata, cause, _ -> 0);
  }

  /**
   * Since a term. Each gap is as the worker saw it that was without a leader for the least time. If
   * all have restarted too, the date of the job's last event tells. A serving job may have been
   * idle since, so it counts no more than this controller has seen.
   */
  private long leaderlessNanos(JobMetadata job, long sinceTerm, long unledNanos) {
    Map<Long, Long> millis = new TreeMap<>();
    failureDetector.heartbeats().stream()
        .flatMap(each -> each.leaderlessMillis().entrySet().stream())
        .filter(gap -> gap.getKey() > sinceTerm)
        .forEach(gap -> millis.merge(gap.getKey(), gap.getValue(), Math::min));
    long nextTerm = job.events.firstTermAfter(sinceTerm);
    boolean firstIsTimed = millis.keySet().stream().anyMatch(each -> each <= nextTerm);
    if (firstIsTimed) {
      return millis.values().stream().mapToLong(each -> each * 1_000_000).sum();
    }
    return Math.min(job.events.outageNanos(), job.job().serves() ? unledNanos : Long.MAX_VALUE);
  }

  private JobRun add(JobMetadata metadata, String cause, LongUnaryOperator leaderlessNanos) {
    Dataset dataset = store.dataset(metadata.id);
    var completion = new JobCompletion(environment, catalog, storageCleanup, metadata, dataset);
    // Tests make the pages small, so that short histories have some too.
    int pageBytes = Math.clamp(shuffleSettings.inFlightBytes(), 64, SavedHistory.PAGE_BYTES);
    var experience = new Experience(clock);
    var checkpoints =
        new CheckpointCoordinator(environment, metadata, completion, experience, pageBytes);
    var health =
        new JobHealth(ledger, metadata.id, metadata.spec().memoryBytes(), metadata.job().serves());
    var executors = new ExecutorAllocation(failureDetector, clock, metadata, health);
    var downtime = new Downtime(environment.scheduler(), metadata, cause, leaderlessNanos);
    var readiness =
        new Readiness(
            failureDetector,
            clock,
            metadata,
            checkpoints.dataset,
            downtime,
            new StoreFallback(metadata, dataset, new StoreCheck(store)),
            () -> all().stream().anyMatch(JobRun::servesAndIsRecovering));
    var members = new EpochMembers(clock, ranks, metadata, executors, health, experience);
    JobRun.EpochFactory epochs =
        (driver, onFailure) ->
            newEpoch(
                metadata,
                checkpoints,
                executors,
                health,
                members,
                downtime.load,
                driver,
                onFailure);
    JobRun job =
        new JobRun(
            clock,
            members,
            metadata,
            completion,
            checkpoints,
            executors,
            health,
            downtime,
            readiness,
            new Preemption(clock, metadata, all()),
            epochs);
    byName.put(job.name(), job);
    return job;
  }

  private Epoch newEpoch(
      JobMetadata metadata,
      CheckpointCoordinator checkpoints,
      ExecutorAllocation executors,
      JobHealth health,
      EpochMembers members,
      RepeatedLoad repeatedLoad,
      Launcher.Listener driver,
      Consumer<Failure> onFailure) {
    long stamp = term.nextStamp();
    EpochPlan plan = planOf(metadata, executors, stamp);
    Scope scope = new Scope(environment.scheduler(), onFailure);
    var hopPolicy = new HopPolicy(Grid.of(plan), shuffleSettings.costs());
    var barrier =
        new Barrier(
            scope, peers, failureDetector, plan, hopPolicy, stamp, checkpoints::filesDurable);
    return new Epoch(
        metadata,
        barrier,
        checkpoints,
        executors,
        new BrokenPaths(ledger, plan.members(), stamp),
        new Rebalancing(ledger, health, metadata, barrier, checkpoints, executors, members),
        new EpochPublishedTables(catalog, store, metadata),
        repeatedLoad,
        budget,
        drivers.acquire(DriverMessage.demand(metadata.spec()), driver));
  }

  private EpochPlan planOf(JobMetadata metadata, ExecutorAllocation allocation, long stamp) {
    JobMetadata.Owners owners = metadata.owners.get().orElseThrow();
    int workers = owners.members().size();
    var executors =
        owners.members().stream().map(each -> allocation.executorOn(each).orElseThrow()).toList();
    long leastHeap = executors.stream().mapToLong(each -> each.heapBytes()).min().orElseThrow();
    return new EpochPlan(
        metadata.id,
        metadata.spec(),
        metadata.argumentRules(),
        metadata.savesInput(),
        metadata.schemas.get().orElse(Schemas.NONE).byUse(),
        metadata.job().staging(),
        environment.network().address(),
        owners.members(),
        executors,
        owners.owners(),
        metadata.loadEpoch().orElse(stamp),
        shuffleSettings.fanOut(),
        shuffleSettings.columns(workers, owners.mostWorkers()),
        shuffleSettings.windowBytes(workers, leastHeap));
  }

  /** The leader's term is over. */
  public void close() {
    all().forEach(JobRun::close);
    storageCleanup.close();
  }

  public void forget(JobRun job) {
    byName.remove(job.name());
    job.dataset().drop();
  }

  public Collection<JobRun> all() {
    return byName.values();
  }

  public Stream<JobRun> underWay() {
    return all().stream().filter(job -> !job.state().stopped());
  }

  public Optional<JobRun> named(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  public Optional<JobRun> withId(long id) {
    return all().stream().filter(job -> job.metadata().id == id).findFirst();
  }
}
