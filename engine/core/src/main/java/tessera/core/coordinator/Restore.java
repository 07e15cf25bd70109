package tessera.core.coordinator;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import tessera.api.BadInputException;
import tessera.core.backup.BackupContents;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.driver.Admission;
import tessera.core.driver.DriverMessage;
import tessera.core.driver.program.History;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.store.Dataset;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.Manifest;
import tessera.core.store.PathCheck;
import tessera.core.store.StandInCopies;
import tessera.core.store.Store;
import tessera.core.store.StoreCopy;
import tessera.core.store.StoreDirectories;
import tessera.core.store.StoreLayout;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.ArgumentRules;
import tessera.protocol.Failure;
import tessera.protocol.Fault;
import tessera.protocol.JobSpec;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * The leader's side of one restore. Runs on the event loop.
 *
 * <pre>
 * copying into a staged dataset --all copies durable, and the store's--> recording --> done
 *        `--the name is taken, or the backup is damaged--> refused
 * </pre>
 */
final class Restore extends BackupOperation {
  /** Between a restored job's admissions while a store is down. Polls then show the reason. */
  private static final int OUTAGE_TICKS = 5 * Ticks.PER_SECOND;

  private final Term term;
  private final TickClock clock;
  private final StoreDirectories directories;
  private final Catalog catalog;
  private final HealthLedger health;
  private final Submissions submissions;

  private final Request.Restore request;
  private final Requester who;
  private final BackupContents backup;

  /** Taken out of a job's manifest, and kept only until the restore has ended. */
  private History history = History.EMPTY;

  private final int otherBytes;

  /** Its id becomes that of a restored job. */
  private final Dataset dataset;

  private final StandInCopies standIns;

  /** Why the job's last admission failed, if a store was out of reach. */
  private String outage = "";

  private long nextAdmissionTick;
  private final Optional<PathCheck> pathCheck;

  /** Present once the store has been made ready. */
  private Optional<Volumes> storeVolumes = Optional.empty();

  Restore(
      Request.Restore request,
      Requester who,
      byte[] encoded,
      Store store,
      Term term,
      TickClock clock,
      StoreDirectories directories,
      Catalog catalog,
      HealthLedger health,
      Submissions submissions) {
    super(store);
    this.term = term;
    this.clock = clock;
    this.directories = directories;
    this.catalog = catalog;
    this.health = health;
    this.submissions = submissions;
    this.request = request;
    this.who = who;
    BackupContents whole = Wire.decode(BackupContents.class, encoded);
    if (whole.subject() instanceof BackupContents.Job && whole.data().isPresent()) {
      history = History.decode(whole.manifest().history());
      backup =
          new BackupContents(
              whole.subject(), whole.data().map(each -> each.withHistory(new byte[0])));
    } else {
      backup = whole;
    }
    otherBytes = encoded.length - (int) history.bytes();
    dataset = store.create();
    if (backup.subject() instanceof BackupContents.Job job
        ? StoreLayout.checkpointOf(job.spec()).isPresent()
        : !request.store().isEmpty()) {
      dataset.expectStore();
    }
    standIns = new StandInCopies(dataset);
    Place destination =
        backup.subject() instanceof BackupContents.Job job
            ? Place.ofJob(dataset.id(), job.spec())
            : new Place(dataset.id(), "");
    copies.copy(backup.manifest(), new Place(0, request.location()), destination, false);
    pathCheck =
        backup.subject() instanceof BackupContents.Job job
            ? pathCheckFor(job.spec())
            : Optional.empty();
  }

  @Override
  void advance() {
    Optional<Reply> early =
        switch (backup.subject()) {
          case BackupContents.Job job -> checkJob(job);
          case BackupContents.Table _ ->
              checkName("published table", catalog.isTaken(request.name()))
                  .or(
                      () ->
                          catalog.ownership.refusalOfTable(who, request.name()).map(Reply::error));
          case BackupContents.Graph _ ->
              checkName("kept graph", catalog.keptInputs.isTaken(request.name()))
                  .or(
                      () ->
                          catalog
                              .ownership
                              .refusalOfPieces(who, request.name(), Set.of(KeptInfo.BASE))
                              .map(Reply::error));
        };

    pathCheck.ifPresent(check -> check.advance(clock.now()));
    if (early.isPresent()) {
      finish(early.get());
    } else if (pathCheck.filter(PathCheck::isFoundByNone).isPresent()) {
      finish(Reply.error(pathCheck.flatMap(PathCheck::problem).orElseThrow()));
    } else if (copies.unreadableSource().isPresent()) {
      finish(
          Reply.badInput(
              "the backup is damaged, or the workers cannot see it: "
                  + copies.unreadableSource().get()));
    } else if (lackOfWorkers().isEmpty()
        && pathCheck.stream().allMatch(PathCheck::isFoundByAll)
        && clock.now() >= nextAdmissionTick) {
      switch (backup.subject()) {
        case BackupContents.Job job -> stored().ifPresent(saved -> recordJob(job, saved));
        case BackupContents.Table table ->
            recordOnceStored(
                (saved, changes) ->
                    catalog.restore(request.name(), origin(), who, table, saved, changes));
        case BackupContents.Graph graph ->
            recordOnceStored(
                (saved, changes) ->
                    catalog.keptInputs.restore(
                        request.name(), who, graph.pieces(), saved, changes));
      }
    }
  }

  /** The leader gives up, and not the command, so that no job starts after its command failed. */
  void limitAdmission() {
    if (writing && backup.subject() instanceof BackupContents.Job job) {
      submissions.admissions.refuseIfWaiting(job.spec(), request.timeoutMillis());
    }
  }

  /** What may be recorded, once the workers have it, and its store too if it has one. */
  private Optional<Manifest> stored() {
    Optional<Manifest> saved = standIns.addTo(copies.result(dataset.id()));
    if (backup.subject() instanceof BackupContents.Job job) {
      Optional<String> directory =
          StoreLayout.checkpointOf(job.spec()).filter(_ -> backup.data().isPresent());
      return directory.isEmpty()
          ? saved
          : saved.filter(it -> copyToStore(it, directory.get(), job.spec().volumes()));
    } else if (request.store().isEmpty()) {
      return saved;
    }
    String directory = new StoreLayout(request.store(), origin()).kept(dataset.id());
    return saved.filter(it -> copyToStore(it, directory, request.volumes()));
  }

  /** Returns whether the store has it. {@code seen} is what the client saw on the way there. */
  private boolean copyToStore(Manifest saved, String directory, Volumes seen) {
    if (storeVolumes.isPresent()) {
      return dataset.copyTo(directory, storeVolumes.get(), saved).covers(saved.id());
    }
    if (store.hasCopyIn(directory)) {
      outage = "waiting for the store: an interrupted attempt is being removed from " + directory;
      return false;
    }
    nextAdmissionTick = Long.MAX_VALUE;
    outage = "waiting for the store";
    directories.makeParentOf(
        directory,
        seen,
        made -> {
          storeVolumes = Optional.of(made);
          outage = "";
          nextAdmissionTick = 0;
        },
        problem -> {
          if (isCopying() && problem instanceof BadInputException) {
            finish(new Reply.Refused(Failure.of(problem)));
          } else if (isCopying() && Admission.isWrongLocation(problem)) {
            finish(Reply.badInput("cannot use the store: " + problem));
          }
          outage = "waiting for the store: " + problem;
          nextAdmissionTick = clock.now() + OUTAGE_TICKS;
        });
    return false;
  }

  private Optional<PathCheck> pathCheckFor(JobSpec spec) {
    return DatasetDirectory.sharedLocation(spec)
        .filter(_ -> !backup.manifest().files().isEmpty())
        .filter(_ -> PathCheck.isNeededFor(spec.checkpoints(), spec.volumes()))
        .map(directory -> new PathCheck(store, directory, "the machine of this command"));
  }

  /** The reply, while a jar is missing. Both are asked about, since that keeps them. */
  Optional<Reply> checkJars() {
    if (!(backup.subject() instanceof BackupContents.Job job)) {
      return Optional.empty();
    }
    Optional<Reply> aboutFormer =
        request.formerJar().map(job.spec()::withJar).flatMap(submissions::checkJar);
    return submissions.checkJar(job.spec()).or(() -> aboutFormer);
  }

  /** The reply, if the restore is done already or cannot be done. */
  private Optional<Reply> checkJob(BackupContents.Job job) {
    Optional<Reply> missingTable =
        job.fixedTables().entrySet().stream()
            .filter(each -> each.getValue() > 0 && latestVersion(each.getKey()) == 0)
            .map(Map.Entry::getKey)
            .min(Comparator.naturalOrder())
            .map("the job reads the published table %s; restore that first"::formatted)
            .map(Reply::badInput);
    return submissions.checkNameToRestore(job.spec()).or(() -> missingTable);
  }

  private Optional<Reply> checkName(String kind, boolean taken) {
    String name = request.name();
    if (submissions.hasRestoredTable(name, request.id())) {
      return Optional.of(new Reply.Accepted());
    }
    return taken && !request.overwrite()
        ? Optional.of(
            Reply.badInput(
                "there is a %s named %s already; add --overwrite, or choose another name"
                    .formatted(kind, name)))
        : Optional.empty();
  }

  /** Stands where a table names its job. */
  private String origin() {
    return "restore-" + Long.toHexString(request.id());
  }

  private long latestVersion(String table) {
    return catalog.latest(table).map(TableInfo::version).orElse(0L);
  }

  private Optional<String> lackOfWorkers() {
    int needed = backup.subject() instanceof BackupContents.Job job ? job.spec().minWorkers() : 1;
    int present = health.eligible().size();
    return present >= Math.max(1, needed)
        ? Optional.empty()
        : Optional.of("waiting for workers: it needs " + needed + " and has " + present);
  }

  @Override
  String problem() {
    return lackOfWorkers()
        .or(() -> dataset.storeCopy().filter(StoreCopy::isStalled).map(StoreCopy::describeWait))
        .or(standIns::problem)
        .or(() -> pathCheck.flatMap(PathCheck::delay))
        .orElseGet(() -> outage.isEmpty() ? copies.problem() : outage);
  }

  private void recordJob(BackupContents.Job job, Manifest checkpoint) {
    JobMetadata.Owners owners = Assignment.first(health.eligible(), job.spec().partitions());
    writing = true;
    // Drains must wait from now, although the job is not yet listed.
    unpin = dataset.pin(checkpoint);
    History saved = history;
    BiConsumer<JobMetadata, Term.Changes> state =
        (metadata, changes) -> {
          if (backup.data().isPresent()) {
            metadata.owners.set(owners, changes);
            byte[] paged = SavedHistory.restore(metadata, saved, changes);
            dataset.setStagedHistory(paged);
            metadata.checkpoint.set(checkpoint.withHistory(paged), changes);
            restoreInputs(job, metadata, changes);
          }
        };
    ArgumentRules rules =
        job.inputs().map(JobMetadata.Inputs::argumentRules).orElse(ArgumentRules.CURRENT);
    var input = new DriverMessage.PastInput(rules, checkpoint.hasInput());
    var declared =
        new DriverMessage.Restoring(
            backup.outline(),
            job.schemas().filter(_ -> backup.data().isPresent()),
            request.formerJar(),
            request.checksNewJar(),
            request.unchecked(),
            job.replacedOutput());
    submissions.submit(
        job.spec(),
        who,
        Optional.of(new Submissions.Restored(dataset.id(), declared, input, state)),
        reply -> {
          writing = false;
          unpin.run();
          if (reply instanceof Reply.Refused(Failure failure)
              && failure.fault() instanceof Fault.Outage) {
            // The copies are kept, and the command decides when to give up.
            outage = failure.message();
            nextAdmissionTick = clock.now() + OUTAGE_TICKS;
          } else if (!(reply instanceof Reply.Busy)) {
            finish(reply);
          }
        });
  }

  private void restoreInputs(BackupContents.Job job, JobMetadata metadata, Term.Changes changes) {
    long epoch = term.nextStamp();
    job.inputs().ifPresent(old -> metadata.inputs.set(old.inEpoch(epoch), changes));
    Map<String, Long> versions = new TreeMap<>();
    job.fixedTables()
        .forEach((table, old) -> versions.put(table, old > 0 ? latestVersion(table) : 0));
    metadata.pins.set(new JobMetadata.Pins(versions, job.lastTableVersion()), changes);
  }

  private void recordOnceStored(BiConsumer<Manifest, Term.Changes> toCatalog) {
    Optional<Manifest> saved = stored();
    if (saved.isEmpty()) {
      return;
    }
    writing = true;
    Term.Changes changes = new Term.Changes();
    toCatalog.accept(saved.get(), changes);
    submissions.recordRestoredTable(request.name(), request.id(), changes);
    term.write(changes, () -> finish(new Reply.Accepted()));
  }

  @Override
  void release() {
    super.release();
    standIns.close();
    dataset.abandon();
    history = History.EMPTY;
  }

  @Override
  long heldBytes() {
    return otherBytes + history.bytes();
  }
}
