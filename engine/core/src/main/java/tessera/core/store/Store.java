package tessera.core.store;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.health.Backoff;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.spi.RecordGate;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Locations;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Message.HandOver;
import tessera.protocol.Message.ReplicaReport;
import tessera.protocol.SavedFileName;
import tessera.protocol.Status;

/**
 * All saved files, as one leader knows them: the {@link Dataset} of each job, of each version of a
 * published table, and of each restore. Runs on the event loop.
 *
 * <p>A worker removes the directory of any dataset whose id is below the {@link #horizon} and that
 * its directive does not list. Ids are stamps, and a dataset is listed from the moment when it gets
 * its id, so that is safe however late a directive arrives.
 */
public final class Store {
  /** Long enough for a worker to restart, or to find a new leader. */
  static final int GRACE_TICKS = 10 * Ticks.PER_SECOND;

  static final int SCRUB_TICKS = 24 * 3600 * Ticks.PER_SECOND;

  private static final int MOST_REMOVERS = 5;

  /** A controller stands in for a disk that has refused a copy for so long, and then twice that. */
  private static final int UNWRITABLE_TICKS = 15 * Ticks.PER_SECOND;

  /** After a restart of everything, workers get this long to find the controller again. */
  private static final int STARTUP_TICKS = 8 * Ticks.PER_SECOND;

  final TickClock clock;
  final FailureDetector failureDetector;
  final Holders holders;
  final HealthLedger health;
  final CopyScheduler scheduler;
  final Membership membership = new Membership();

  StoreCopy.Records copyRecords = (_, _, _) -> {};
  RecordGate gate = RecordGate.OPEN;
  Optional<StoreDirectories> directories = Optional.empty();
  Consumer<Member> askForHeartbeat = _ -> {};

  /** By the location of their store. */
  private final Map<String, StoreProbe> probes = new TreeMap<>();

  /** The last tick at which no worker had given notice. */
  long noticeTick;

  private final LongSupplier stamps;
  private final Map<Long, Dataset> datasets = new TreeMap<>();

  /** For each live process, a stamp from when it was first seen, or from the last daily scrub. */
  private final Map<Member, Long> firstSeen = new HashMap<>();

  private final Set<Member> unreadableDisks = new HashSet<>();
  private final Set<Member> unlistedDisks = new HashSet<>();
  private final Map<Member, Backoff> failedWrites = new HashMap<>();
  private Consumer<Membership.Recorded> recordMembership = _ -> {};
  private Optional<Membership.Recorded> recordedMembership = Optional.empty();
  private final long begunTick;
  private List<Member> lastWorkers = List.of();
  private long joinedOrLeftTick;
  private LateStore lateStore = new LateStore(this, 0);
  private long horizon;
  private int fork;
  private boolean anyHasNotice;

  /**
   * Makes an empty store. The caller adds the recorded datasets before it sends any directive.
   *
   * @param stamps each greater than all before it, those of earlier leaders included
   * @param partBytes how much of a segment a worker may hold in memory. A longer one is read twice
   */
  public Store(
      TickClock clock, Holders holders, HealthLedger health, LongSupplier stamps, int partBytes) {
    this.clock = clock;
    this.holders = holders;
    failureDetector = holders.workers;
    this.health = health;
    this.stamps = stamps;
    scheduler = new CopyScheduler(this, partBytes);
    horizon = stamps.getAsLong();
    begunTick = clock.now();
    joinedOrLeftTick = begunTick;
  }

  /** Sets the only fork whose files in shared storage this leader writes, builds on and deletes. */
  public void setFork(int id) {
    fork = id;
  }

  /**
   * Sets what confirmations and deletions wait for.
   *
   * @param leader tells this leader's directories in the cluster's store from other clusters'
   */
  public void setGate(RecordGate next, long leader) {
    gate = next;
    lateStore = new LateStore(this, leader);
  }

  public int fork() {
    return fork;
  }

  /** A new staged dataset, in the name of its user. */
  public Dataset create(String user) {
    Dataset dataset = create();
    dataset.stagedBy = user;
    return dataset;
  }

  /** A new staged dataset. */
  public Dataset create() {
    return dataset(nextStamp());
  }

  /** The dataset with an id that this leader has created, or has read from the metadata store. */
  public Dataset dataset(long id) {
    return datasets.computeIfAbsent(id, _ -> new Dataset(this, id));
  }

  /**
   * Takes over the membership, once the recorded datasets have their owners. If none is recorded,
   * it is those who hold their files.
   *
   * @param write adds a write to the metadata store, before any that is begun later
   */
  public void inherit(Optional<Membership.Recorded> recorded, Consumer<Membership.Recorded> write) {
    recordedMembership = recorded;
    recordMembership = write;
    // Of those without an owner, only a copy in a store was left.
    datasets.values().stream()
        .filter(each -> !each.storeCopies.isEmpty())
        .forEach(Dataset::abandon);
    membership.inherit(recorded.orElseGet(this::holders), clock.now());
  }

  /**
   * Takes over the copies in stores, before the recorded datasets get their owners.
   *
   * @param askForHeartbeat has a worker fetch its tasks now
   */
  public void inheritCopies(
      Map<String, StoreCopy.Recorded> recorded,
      StoreCopy.Records records,
      StoreDirectories directories,
      Consumer<Member> askForHeartbeat) {
    copyRecords = records;
    this.directories = Optional.of(directories);
    this.askForHeartbeat = askForHeartbeat;
    recorded.forEach(
        (key, each) -> {
          Dataset dataset = dataset(each.dataset());
          dataset.storeCopies.add(new StoreCopy(this, dataset, key, each));
          dataset.storeCopies.getLast().learnVolumes();
        });
  }

  /** Whether a dataset's copy has this directory in a store, or is still being removed from it. */
  public boolean hasCopyIn(String directory) {
    return datasets.values().stream()
        .flatMap(dataset -> dataset.storeCopies.stream())
        .anyMatch(copy -> !copy.isRemoved() && copy.directory().equals(Locations.plain(directory)));
  }

  /** How safe each job's checkpoint and each table's latest version is. */
  public List<Status.Saved> status() {
    Map<String, Status.Saved> latest = new TreeMap<>();
    datasets.values().forEach(each -> each.status().ifPresent(it -> latest.put(it.owner(), it)));
    return List.copyOf(latest.values());
  }

  private Membership.Recorded holders() {
    List<Manifest.SavedFile> files =
        datasets.values().stream()
            .flatMap(dataset -> dataset.recorded().stream())
            .flatMap(manifest -> manifest.files().stream())
            .toList();
    return new Membership.Recorded(
        files.stream().flatMap(file -> file.holders().stream()).distinct().toList(),
        files.stream().mapToInt(file -> file.copiesWhere(_ -> true)).reduce(1, Math::max),
        List.of(),
        List.of(),
        /* spansMachines= */ false);
  }

  public void tick() {
    anyHasNotice = !health.withNotice().isEmpty();
    noticeTick = anyHasNotice ? noticeTick : clock.now();
    updateMembership();
    membership.tick();
    recordMembershipIfDue();
    if (clock.now() % Ticks.PER_SECOND == 0) {
      followWorkers();
      Stream.of(unreadableDisks, unlistedDisks, failedWrites.keySet())
          .forEach(disks -> disks.removeIf(holder -> !holders.isAlive(holder)));
      lateStore.advance(List.copyOf(datasets.values()));
      scheduler.tick();
    }
    if (datasets.values().removeIf(Dataset::isUnused)) {
      horizon = nextStamp();
    }
    List.copyOf(datasets.values()).forEach(dataset -> dataset.repair.tick());
    List.copyOf(datasets.values()).forEach(dataset -> dataset.spareCopies.tick());
    List.copyOf(datasets.values()).forEach(dataset -> dataset.storeCopies.forEach(StoreCopy::tick));
    probes.values().forEach(StoreProbe::tick);
  }

  Optional<StoreProbe> probeOf(String location) {
    return directories.map(
        each ->
            probes.computeIfAbsent(
                location, _ -> new StoreProbe(this, each, location, /* mustBeUsable= */ false)));
  }

  /** Until the cluster's store has this term's records, it may name datasets that they lack. */
  public long horizon() {
    return gate.hasInherited() ? horizon : 0;
  }

  /** What a worker must keep. */
  public List<Message.Retention> retentionOn(Member worker) {
    return datasets.values().stream().map(each -> each.retentionOn(worker.name())).toList();
  }

  /** What a worker is still to copy or verify. */
  public List<Message.ReplicaTask> tasksFor(Member worker) {
    return scheduler.tasksFor(worker);
  }

  /** Takes all the reports of one heartbeat. */
  public void received(Member worker, List<ReplicaReport> reports) {
    boolean unreadable = false;
    unlistedDisks.remove(worker);
    boolean hadConfirmation = scheduler.hasTasks(worker, CopyScheduler.Kind.CONFIRMATION);
    for (ReplicaReport report : reports) {
      switch (report.outcome()) {
        case MISSING ->
            SavedFileName.parse(report.problem())
                .ifPresent(file -> suspect(worker.address(), file));
        case UNLISTED -> unlistedDisks.add(worker);
        case DISK_UNREADABLE -> unreadable = true;
        case DONE, UNREADABLE, ADVANCED, FAILED -> scheduler.received(worker, report);
      }
    }
    if (hadConfirmation && !reports.isEmpty()) {
      List.copyOf(datasets.values()).stream()
          .filter(Dataset::hasWriters)
          .forEach(dataset -> dataset.storeCopies.forEach(StoreCopy::advance));
    }
    if (unreadable ? unreadableDisks.add(worker) : unreadableDisks.remove(worker)) {
      reviewSoon();
    }
  }

  /** Has every dataset's copies counted at the next tick. */
  public void reviewSoon() {
    datasets.values().forEach(dataset -> dataset.repair.reviewSoon());
  }

  /**
   * What each of some workers is to be told; see {@link Safety#mayLeave}. Only a deadline makes it
   * look at every file.
   */
  public Map<Member, HandOver> mayLeave(
      List<Member> leaving, boolean haveDeadline, Predicate<Member> runsAJob) {
    Map<Member, HandOver> verdicts = new LinkedHashMap<>();
    if (leaving.isEmpty()) {
      return verdicts;
    }
    Disks disks = Census.disksOf(this);
    List<Dataset> atRisk = haveDeadline ? List.copyOf(datasets.values()) : List.of();
    Set<String> lastHolders = atRisk.stream().flatMap(Dataset::lastHolders).collect(toSet());
    boolean tooFewStay = disks.workersAfterNotices() < disks.expectedWorkers();
    boolean handedOver = tooFewStay && atRisk.stream().allMatch(Dataset::isHandedOver);
    for (Member worker : leaving) {
      var leaver =
          new Safety.Leaver(
              haveDeadline,
              runsAJob.test(worker),
              whoNeeds(worker).isPresent(),
              lastHolders.contains(worker.name()));
      verdicts.put(worker, Safety.mayLeave(leaver, tooFewStay, handedOver));
    }
    return verdicts;
  }

  /** Says whether a job's jar has its copies, without which no update is acknowledged. */
  public void setJarIsSafe(long job, boolean safe) {
    Optional.ofNullable(datasets.get(job)).ifPresent(dataset -> dataset.jarIsSafe = safe);
  }

  /** Whether the worker has long been silent, and still counts as one of the cluster's. */
  public boolean isLost(String worker) {
    return membership.isLost(worker);
  }

  /** Whether a worker that is no member, as after a drain, would have been heard by now. */
  public boolean isLongGone(String worker) {
    return !membership.recent().contains(worker)
        && isMembershipStable()
        && clock.now() >= Membership.REDIALLED_TICKS;
  }

  /** Stops counting a lost worker. Returns whether every file can do without it. */
  public boolean forget(String lostWorker) {
    membership.remove(lostWorker);
    recordMembership();
    reviewSoon();
    return datasets.values().stream().allMatch(each -> each.canDoWithout(lostWorker));
  }

  /** Whether some file that only leavers hold is on its way to a worker that stays. */
  boolean isRescuing() {
    return anyHasNotice && datasets.values().stream().anyMatch(each -> each.repair.isRescuing());
  }

  /** Has a holder verify its copy, which is then repaired if it is indeed missing or damaged. */
  public void suspect(String address, SavedFileName file) {
    for (Member holder : holders.live()) {
      if (holder.address().equals(address)) {
        datasets.values().stream()
            .filter(dataset -> dataset.neededFrom(holder.name()).contains(file))
            .forEach(dataset -> dataset.repair.suspect(holder, file));
      }
    }
  }

  /**
   * Has a few workers in turn remove a job's directory in shared storage, and says whether any
   * could. One is not enough: without the mount, it would take the directory for gone.
   */
  public void removeShared(String location, Consumer<Boolean> done) {
    List<Member> workers = new ArrayList<>(staying());
    Collections.rotate(workers, (int) nextStamp());
    removeShared(location, workers.stream().limit(MOST_REMOVERS).iterator(), false, done);
  }

  private void removeShared(
      String location, Iterator<Member> workers, boolean removed, Consumer<Boolean> done) {
    if (!workers.hasNext()) {
      done.accept(removed);
      return;
    }
    scheduler.inspect(
        workers.next(),
        new FileCopier.Inspect(location, new Inspection.Removal(fork)),
        result -> removeShared(location, workers, removed || result.isPresent(), done));
  }

  /** In words, the user of some dataset that needs a file on the worker. */
  public Optional<String> whoNeeds(Member worker) {
    return datasets.values().stream()
        .filter(dataset -> dataset.needs(worker))
        .map(Dataset::user)
        .findFirst();
  }

  /** The live workers that are being drained; none if no worker could take their place. */
  public List<Member> drainedForOthers() {
    return staying().isEmpty()
        ? List.of()
        : failureDetector.workers().stream().filter(health::isDrained).toList();
  }

  /** New files are about to be counted, perhaps before the tick that would record their workers. */
  void beforeSaving() {
    if (recordedMembership.isEmpty()
        || Math.min(ReplicaSet.COPIES, staying().size()) > membership.copies()) {
      updateMembership();
      recordMembershipIfDue();
    }
  }

  private void updateMembership() {
    Map<Boolean, List<String>> drained =
        failureDetector.workers().stream()
            .collect(partitioningBy(health::isDrained, mapping(Member::name, toList())));
    membership.update(
        drained.getOrDefault(false, List.of()), drained.getOrDefault(true, List.of()));
    membership.updateMachines(holders.areOnSeveralMachines());
  }

  /**
   * A change in the number of copies is written before anything that relies on it, and other
   * changes once a second. A store that has never held a job stays blank.
   */
  private void recordMembershipIfDue() {
    boolean due =
        recordedMembership
            .map(old -> old.copies() != membership.copies() || clock.now() % Ticks.PER_SECOND == 0)
            .orElse(!datasets.isEmpty());
    if (due) {
      recordMembership();
    }
  }

  private void recordMembership() {
    if (!recordedMembership.equals(Optional.of(membership.toRecord()))) {
      recordedMembership = Optional.of(membership.toRecord());
      recordMembership.accept(recordedMembership.get());
    }
  }

  private void followWorkers() {
    if (!lastWorkers.equals(failureDetector.workers())) {
      joinedOrLeftTick = clock.now();
      lastWorkers = failureDetector.workers();
    }
    firstSeen.keySet().removeIf(holder -> !holders.isAlive(holder));
    holders.live().forEach(holder -> firstSeen.computeIfAbsent(holder, _ -> nextStamp()));
    if (clock.now() % SCRUB_TICKS == 0) {
      firstSeen.replaceAll((_, _) -> nextStamp());
      datasets.values().forEach(dataset -> dataset.repair.forgetIntactCopies());
    }
  }

  long nextStamp() {
    return stamps.getAsLong();
  }

  /** Whether new copies may go to the worker. */
  boolean isStaying(Member worker) {
    return holders.isAlive(worker) && !health.isDrained(worker);
  }

  /** Whether a new copy on the worker's disk would count. */
  boolean canHold(Member worker) {
    return !unreadableDisks.contains(worker);
  }

  /** Whether a new copy is likely to reach the worker's disk. */
  boolean isGoodTarget(Member worker) {
    return !health.shouldStorageAvoid(worker);
  }

  /** Whether its process has found all its files, but for those that it has reported missing. */
  boolean hasListed(Member holder) {
    return !unlistedDisks.contains(holder);
  }

  /** The holder could not write a copy to its disk, or took too long. */
  void copyFailed(Member holder) {
    health.copyFailed(holder);
    refusedCopy(holder);
  }

  /** The same, though the fault may be another's. */
  void refusedCopy(Member holder) {
    if (takesWrites(holder)) {
      failedWrites
          .computeIfAbsent(holder, _ -> new Backoff())
          .failed(clock.now(), UNWRITABLE_TICKS);
    }
  }

  boolean takesWrites(Member holder) {
    Backoff failed = failedWrites.get(holder);
    return failed == null || !failed.isActive(clock.now());
  }

  /** The controllers that could take a copy beside the workers. */
  List<Member> standIns() {
    return holders.standInsBeside(Set.copyOf(staying()), membership.spansMachines()).stream()
        .filter(this::canHold)
        .toList();
  }

  boolean isStartingUp() {
    return clock.now() < STARTUP_TICKS;
  }

  List<Member> staying() {
    return failureDetector.workers().stream().filter(this::isStaying).toList();
  }

  /** Whether the same workers have been alive for so long that no others are to be expected. */
  boolean isMembershipStable() {
    return clock.now() - joinedOrLeftTick >= GRACE_TICKS
        && lastWorkers.size() == failureDetector.workers().size();
  }

  /** A new leader first lets the jobs recover, unless a leaver is waiting for the result. */
  boolean checksRestartedHolders() {
    return anyHasNotice || clock.now() - begunTick >= GRACE_TICKS;
  }

  /** Whether the holder may have restarted since the file was written. A new leader cannot tell. */
  boolean mayHaveRestartedSince(Member holder, SavedFileName file) {
    return file.checkpoint() < firstSeen.getOrDefault(holder, Long.MAX_VALUE);
  }
}
