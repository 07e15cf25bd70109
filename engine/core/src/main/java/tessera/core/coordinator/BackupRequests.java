package tessera.core.coordinator;

import static tessera.protocol.Request.OfBackups.PART_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.backup.BackupContents;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.catalog.KeptBackup;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.core.driver.DriverMessage;
import tessera.core.driver.program.History;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.store.Dataset;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.Manifest;
import tessera.core.store.PathCheck;
import tessera.core.store.Store;
import tessera.core.store.StoreCopy;
import tessera.core.store.StoreDirectories;
import tessera.core.store.StoreLayout;
import tessera.core.store.Transfer;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.internal.volume.Volume;
import tessera.protocol.Failure;
import tessera.protocol.Fault;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Request.BackUp.Kind;
import tessera.protocol.SavedFileName;
import tessera.protocol.TableInfo;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;
import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/**
 * The leader's side of backups and restores, each of which drives one {@link Transfer}. Runs on the
 * event loop.
 *
 * <pre>
 * backup:   confirming leadership --> copying the recorded state out --> the client has the manifest
 *                                       ^--a file is unreadable: take the latest state--'
 * restore:  copying into a staged dataset --all copies durable--> recording --> done
 *                  `--the name is taken, or the backup is damaged--> refused
 * </pre>
 *
 * <p>Nothing is recorded but the one write that adds a restored job or table. A new leader
 * therefore knows no transfers, and their clients start them again. One whose client stops polling
 * is dropped.
 *
 * <p>An update is acknowledged only once a checkpoint that holds it is recorded. So the recorded
 * checkpoint holds all that were acknowledged before a backup began, provided that this controller
 * still led after it began. A write to the metadata store proves that.
 */
final class BackupRequests {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRequests.class);
  private static final int MAX_OPEN_TRANSFERS = 16;
  private static final long MAX_KEPT_BYTES = 64 << 20;
  private static final int IDLE_TICKS = 60 * Ticks.PER_SECOND;

  /** A backup whose client is silent for this long writes nothing: its directory may be deleted. */
  private static final int UNATTENDED_TICKS = 5 * Ticks.PER_SECOND;

  /** Between a restored job's admissions while a store is down. Polls then show the reason. */
  private static final int OUTAGE_TICKS = 5 * Ticks.PER_SECOND;

  private final Term term;
  private final TickClock clock;
  private final Store store;
  private final StoreDirectories directories;
  private final Catalog catalog;
  private final HealthLedger health;

  private final Jobs jobs;
  private final Submissions submissions;
  private final BackupUploads uploads;
  private final Map<Long, Operation> transfers = new LinkedHashMap<>();

  BackupRequests(
      Term term,
      TickClock clock,
      Store store,
      StoreDirectories directories,
      Catalog catalog,
      HealthLedger health,
      Jobs jobs,
      Submissions submissions) {
    this.term = term;
    this.clock = clock;
    this.store = store;
    this.directories = directories;
    this.catalog = catalog;
    this.health = health;

    this.jobs = jobs;
    this.submissions = submissions;
    uploads = new BackupUploads(clock);
  }

  void answer(Request.OfBackups request, Consumer<Reply> client) {
    if (request instanceof Request.PutBackup put) {
      client.accept(transfers.containsKey(put.id()) ? new Reply.Accepted() : uploads.put(put));
      return;
    } else if (request instanceof Request.ReadBackup read) {
      client.accept(
          transfers.get(read.id()) instanceof Export export
              ? export.read(read.offset())
              : new Reply.UnknownTransfer());
      return;
    }
    boolean starts =
        !transfers.containsKey(request.id()) && !(request instanceof Request.PollTransfer);
    long open = transfers.values().stream().filter(each -> each.outcome.isEmpty()).count();
    if (starts && (open >= MAX_OPEN_TRANSFERS || keptBytes() > MAX_KEPT_BYTES)) {
      client.accept(new Reply.Busy());
      return;
    }
    if (starts && request instanceof Request.BackUp backUp) {
      Export export = new Export(backUp);
      transfers.put(request.id(), export);
      term.confirm(export::takeLatestState);
    } else if (starts && request instanceof Request.Restore restore) {
      try {
        uploads
            .take(restore)
            .ifPresent(backup -> transfers.put(request.id(), new Import(restore, backup)));
      } catch (WireException e) {
        client.accept(Reply.badInput("the backup's manifest is malformed: " + e.getMessage()));
        return;
      }
    }
    Operation transfer = transfers.get(request.id());
    if (transfer == null) {
      client.accept(new Reply.UnknownTransfer());
      return;
    }
    transfer.polledTick = clock.now();
    Optional<Reply> aboutJar =
        transfer.isCopying() && transfer instanceof Import restore
            ? restore.checkJars()
            : Optional.empty();
    if (aboutJar.isPresent()) {
      client.accept(aboutJar.get());
      return;
    }
    // Only a poll can finish a transfer, so a late copy of its first request changes nothing.
    if (request instanceof Request.PollTransfer && transfer.isCopying()) {
      transfer.advance();
    }
    client.accept(
        transfer
            .outcome
            .filter(_ -> transfer.awaitedCopy().isEmpty())
            .orElseGet(transfer::progress));
  }

  void tick() {
    uploads.tick();
    for (Operation transfer : List.copyOf(transfers.values())) {
      if (!transfer.writing && clock.now() - transfer.polledTick > IDLE_TICKS) {
        transfer.release();
        transfers.values().remove(transfer);
      } else if (transfer instanceof Export
          && clock.now() - transfer.polledTick > UNATTENDED_TICKS) {
        transfer.copies.pause();
      } else if (transfer.isCopying()) {
        transfer.copies.tick();
      }
    }
  }

  /** Roughly, for the transfers that are open or have lately ended. */
  private long keptBytes() {
    return transfers.values().stream().mapToLong(each -> each.heldBytes() + (64 << 10)).sum();
  }

  private abstract class Operation {
    final Transfer copies = new Transfer(store);
    Runnable unpin = () -> {};
    Optional<Reply> outcome = Optional.empty();
    long polledTick;

    /** Whether it waits for the metadata store, or for the admission of a job. */
    boolean writing;

    /** Finishes the transfer if it can be finished. */
    abstract void advance();

    abstract long heldBytes();

    /** Lets workers remove the files that were kept for it. May be repeated. */
    void release() {
      copies.stop();
      unpin.run();
    }

    boolean isCopying() {
      return outcome.isEmpty() && !writing;
    }

    String problem() {
      return copies.problem();
    }

    Reply progress() {
      return new Reply.Transferring(
          copies.copiedBytes(),
          copies.totalBytes(),
          copies.durableFiles(),
          writing ? "" : problem(),
          again());
    }

    Optional<Request.BackUp> again() {
      return Optional.empty();
    }

    /** The copy in a store that must be made before the client hears of success. */
    Optional<StoreCopy> awaitedCopy() {
      return Optional.empty();
    }

    void finish(Reply reply) {
      writing = false;
      outcome = Optional.of(reply);
      release();
    }
  }

  private final class Export extends Operation {
    /** Narrowed to the job or table that first had the name. */
    private Request.BackUp request;

    /** What is being copied. Its history is kept apart, and only until the client has it. */
    private Optional<BackupContents> state = Optional.empty();

    private History history = History.EMPTY;
    private byte[] encoded = {};
    private int checksum;

    Export(Request.BackUp request) {
      this.request = request;
      writing = true;
      narrow();
    }

    private Optional<JobRun> job() {
      return jobs.named(request.name())
          .filter(each -> mayBe(Kind.JOB) && each.canServe())
          .filter(
              each ->
                  request.submission().stream()
                      .allMatch(meant -> meant == each.metadata().spec().submission()));
    }

    private Optional<TableInfo> table() {
      return catalog.latest(request.name()).filter(_ -> mayBe(Kind.TABLE));
    }

    private Optional<KeptBackup> graph() {
      return catalog.keptInputs.backupOf(request.name()).filter(_ -> mayBe(Kind.GRAPH));
    }

    private boolean mayBe(Kind kind) {
      return request.kind() == Kind.ANY || request.kind() == kind;
    }

    private List<Kind> kindsOfName() {
      return Stream.of(
              job().map(_ -> Kind.JOB), table().map(_ -> Kind.TABLE), graph().map(_ -> Kind.GRAPH))
          .flatMap(Optional::stream)
          .toList();
    }

    private void narrow() {
      Optional<Long> submission = job().map(each -> each.metadata().spec().submission());
      List<Kind> kinds = kindsOfName();
      if (kinds.size() == 1) {
        request =
            new Request.BackUp(
                request.id(), request.name(), kinds.getFirst(), submission, request.location());
      }
    }

    @Override
    Optional<Request.BackUp> again() {
      return Optional.of(request);
    }

    void takeLatestState() {
      writing = false;
      release();
      narrow();
      String name = request.name();
      Optional<JobRun> job = job();
      Optional<TableInfo> table = table();
      Optional<KeptBackup> graph = graph();
      List<String> kinds =
          kindsOfName().stream().map(kind -> kind.name().toLowerCase(Locale.ROOT)).toList();
      if (kinds.size() > 1) {
        finish(
            Reply.badInput(
                "%s is both a %s; add --kind %s"
                    .formatted(
                        name, String.join(" and a ", kinds), String.join(" or --kind ", kinds))));
      } else if (graph.isPresent()) {
        takeGraph(graph.get());
      } else if (job.isPresent()) {
        takeJob(job.get());
      } else if (table.isPresent()) {
        BackupContents backup = catalog.backupOf(table.get().version());
        start(backup, new Place(backup.data().orElseThrow().id(), ""));
      } else if (request.submission().isPresent()) {
        finish(Reply.badInput("the job " + name + " ended or was cancelled during its backup"));
      } else {
        String what =
            switch (request.kind()) {
              case ANY -> "kept graph, serving job or published table";
              case JOB -> "serving job";
              case TABLE -> "published table";
              case GRAPH -> "kept graph";
            };
        finish(
            Reply.badInput(
                "there is no %s named %s; \"status\", \"table list\" and \"graph list\" list them"
                    .formatted(what, name)));
      }
    }

    private void takeJob(JobRun job) {
      JobMetadata metadata = job.metadata();
      Optional<Manifest> checkpoint = job.dataset().recorded();
      if (checkpoint.filter(each -> SavedHistory.hasParts(metadata, each)).isPresent()) {
        finish(Reply.badInput(job.name() + " has begun its output, which a backup cannot hold"));
        return;
      }
      history = checkpoint.map(each -> SavedHistory.read(metadata, each)).orElse(History.EMPTY);
      JobSpec spec = metadata.spec();
      int partitions =
          metadata.owners.get().map(owners -> owners.owners().length).orElse(spec.partitions());
      JobMetadata.Pins pins = metadata.pins.get().orElse(JobMetadata.Pins.NONE);
      BackupContents.Job subject =
          new BackupContents.Job(
              spec.withPartitions(partitions),
              metadata.inputs.get(),
              pins.fixed(),
              metadata.schemas.get(),
              catalog.lastVersion() + pins.followedOffset(),
              metadata.context.get().map(JobMetadata.Context::replacedOutput).orElse(""));
      start(new BackupContents(subject, checkpoint), Place.ofJob(metadata.id, spec));
    }

    private void takeGraph(KeptBackup graph) {
      state = Optional.of(graph.contents());
      Map<SavedFileName, Place> places = new HashMap<>();
      List<Runnable> unpins = new ArrayList<>();
      for (Manifest source : graph.sources()) {
        source.files().forEach(file -> places.put(file.name(), new Place(source.id(), "")));
        unpins.add(store.dataset(source.id()).pin(source));
      }
      unpin = () -> unpins.forEach(Runnable::run);
      copies.copy(
          graph.contents().manifest(),
          file -> Objects.requireNonNull(places.get(file)),
          new Place(0, request.location()));
    }

    /** A table's shard is one file, so only a job's files are merged. */
    private void start(BackupContents backup, Place source) {
      state = Optional.of(backup);
      unpin = store.dataset(source.dataset()).pin(backup.manifest());
      boolean merge = backup.subject() instanceof BackupContents.Job;
      copies.copy(backup.manifest(), source, new Place(0, request.location()), merge);
    }

    @Override
    void advance() {
      BackupContents source = state.orElseThrow();
      Optional<Manifest> copied = copies.result(0);
      if (copied.isPresent()) {
        LOG.info("copied {} to {}", source.describe(), request.location());
        boolean job = source.subject() instanceof BackupContents.Job;
        Optional<Manifest> data =
            copied
                .filter(_ -> source.data().isPresent())
                .map(each -> job ? each.withHistory(history.encode()) : each);
        int expectedBytes = Math.toIntExact(history.bytes() + PART_BYTES);
        history = History.EMPTY;
        encoded =
            Wire.encode(
                BackupContents.class, new BackupContents(source.subject(), data), expectedBytes);
        checksum = Bytes.checksum(encoded, encoded.length);
        finish(read(0));
      } else if (copies.unreadableSource().isPresent()) {
        // Its holders have gone or been replaced. The latest state has been repaired since.
        takeLatestState();
      } else if (source.subject() instanceof BackupContents.Job was
          && !was.spec().savesOnWorkers()
          && !copies.problem().isEmpty()
          && job().isEmpty()) {
        // Its directory has gone with it, which workers take for a missing mount.
        takeLatestState();
      }
    }

    /**
     * A large backup is dropped with its last part. If that is lost on its way, it starts again.
     */
    Reply read(int offset) {
      if (offset < 0 || offset >= encoded.length) {
        if (outcome.isPresent()) {
          transfers.remove(request.id());
        }
        return new Reply.UnknownTransfer();
      }
      int end = Math.min(encoded.length, offset + PART_BYTES);
      var part =
          new Reply.BackedUp(Arrays.copyOfRange(encoded, offset, end), encoded.length, checksum);
      if (end == encoded.length && encoded.length > MAX_KEPT_BYTES / 2) {
        encoded = new byte[0];
      }
      return part;
    }

    @Override
    long heldBytes() {
      return encoded.length + history.bytes();
    }
  }

  private final class Import extends Operation {
    private final Request.Restore request;
    private final BackupContents backup;

    /** Taken out of a job's manifest, and kept only until the restore has ended. */
    private History history = History.EMPTY;

    private final int otherBytes;

    /** Its id becomes that of a restored job. */
    private final Dataset dataset;

    /** Why the job's last admission failed, if a store was out of reach. */
    private String outage = "";

    private long nextAdmissionTick;
    private final Optional<PathCheck> pathCheck;

    /** Present once the store of a table or a graph has been made ready. */
    private Optional<Volumes> storeVolumes = Optional.empty();

    Import(Request.Restore request, byte[] encoded) {
      this.request = request;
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
                checkName("published table", catalog.isTaken(request.name()));
            case BackupContents.Graph _ ->
                checkName("kept graph", catalog.keptInputs.isTaken(request.name()));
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
          case BackupContents.Job job ->
              copies.result(term.nextStamp()).ifPresent(saved -> recordJob(job, saved));
          case BackupContents.Table table ->
              copies
                  .result(dataset.id())
                  .filter(this::copyToStore)
                  .ifPresent(
                      saved ->
                          record(
                              changes ->
                                  catalog.restore(
                                      request.name(), origin(), table, saved, changes)));
          case BackupContents.Graph graph ->
              copies
                  .result(dataset.id())
                  .filter(this::copyToStore)
                  .ifPresent(
                      saved ->
                          record(
                              changes ->
                                  catalog.keptInputs.add(
                                      request.name(), graph.pieces(), saved, changes)));
        }
      }
    }

    /** Returns whether the table or graph may be recorded: its store has it, or it has none. */
    private boolean copyToStore(Manifest saved) {
      if (request.store().isEmpty()) {
        return true;
      }
      String directory = new StoreLayout(request.store(), origin()).kept(dataset.id());
      if (storeVolumes.isPresent()) {
        return dataset.copyTo(directory, storeVolumes.get(), saved).covers(saved.id());
      }
      nextAdmissionTick = Long.MAX_VALUE;
      outage = "waiting for the store";
      directories.makeParentOf(
          directory,
          request.volumes(),
          made -> {
            storeVolumes = Optional.of(made);
            outage = "";
            nextAdmissionTick = 0;
          },
          problem -> {
            outage = "waiting for the store: " + problem;
            nextAdmissionTick = clock.now() + OUTAGE_TICKS;
          });
      return false;
    }

    /** A job is recorded first, perhaps by an earlier leader. */
    @Override
    Optional<StoreCopy> awaitedCopy() {
      Optional<Dataset> restored =
          outcome.isEmpty()
              ? Optional.of(dataset)
              : jobs.named(request.name())
                  .filter(job -> job.metadata().spec().submission() == request.id())
                  .map(JobRun::dataset)
                  .filter(its -> its.recorded().isPresent());
      return restored.flatMap(Dataset::storeCopy).filter(copy -> !copy.covers(0));
    }

    /** A directory on a network file system lies under no bare mount point, and needs none. */
    private Optional<PathCheck> pathCheckFor(JobSpec spec) {
      Volume volume = spec.volumes().byDirectory().get(spec.checkpoints());
      return backup.manifest().files().stream()
          .findFirst()
          .filter(_ -> volume != null && !volume.shared())
          .map(
              file ->
                  new PathCheck(
                      store, DatasetDirectory.sharedLocation(spec).orElseThrow(), file.name()));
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
          .or(() -> awaitedCopy().filter(StoreCopy::isStalled).map(StoreCopy::describeWait))
          .or(() -> pathCheck.flatMap(PathCheck::problem))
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
              metadata.checkpoint.set(checkpoint.withHistory(paged), changes);
              restoreInputs(job, metadata, changes);
            }
          };
      boolean pathsByName =
          job.inputs().filter(JobMetadata.Inputs::resolvesPathsByName).isPresent();
      var input = new DriverMessage.PastInput(pathsByName, checkpoint.hasInput());
      var declared =
          new DriverMessage.Restoring(
              backup.outline(),
              job.schemas().filter(_ -> backup.data().isPresent()),
              request.formerJar(),
              request.unchecked(),
              job.replacedOutput());
      submissions.submit(
          job.spec(),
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

    private void record(Consumer<Term.Changes> toCatalog) {
      writing = true;
      Term.Changes changes = new Term.Changes();
      toCatalog.accept(changes);
      submissions.recordRestoredTable(request.name(), request.id(), changes);
      term.write(changes, () -> finish(new Reply.Accepted()));
    }

    @Override
    void release() {
      super.release();
      dataset.abandon();
      history = History.EMPTY;
    }

    @Override
    long heldBytes() {
      return otherBytes + history.bytes();
    }
  }
}
