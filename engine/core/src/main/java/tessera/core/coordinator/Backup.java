package tessera.core.coordinator;

import static tessera.protocol.Request.OfBackups.PART_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.backup.BackupContents;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.catalog.KeptBackup;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.core.driver.program.History;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.Manifest;
import tessera.core.store.PathCheck;
import tessera.core.store.Store;
import tessera.core.store.StoreLayout;
import tessera.core.task.TickClock;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Request.BackUp.Kind;
import tessera.protocol.SavedFileName;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;
import tessera.protocol.encoding.Bytes;

/**
 * The leader's side of one backup. Runs on the event loop.
 *
 * <pre>
 * confirming leadership --> copying the recorded state out --> the client has the manifest
 *                             ^--a file is unreadable: take the latest state--'
 * </pre>
 *
 * <p>An update is acknowledged only once a checkpoint that holds it is recorded. So the recorded
 * checkpoint holds all that were acknowledged before a backup began, provided that this controller
 * still led after it began. A write to the metadata store proves that.
 */
final class Backup extends BackupOperation {
  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);

  private final Catalog catalog;
  private final Jobs jobs;
  private final TickClock clock;

  /** Otherwise a worker beside the command could write it all under a bare mount point. */
  private final Optional<PathCheck> pathCheck;

  /** Narrowed to the job or table that first had the name. */
  private Request.BackUp request;

  /** What is being copied. Its history is kept apart, and only until the client has it. */
  private Optional<BackupContents> state = Optional.empty();

  private History history = History.EMPTY;
  private byte[] encoded = {};
  private int checksum;

  Backup(Request.BackUp request, Store store, TickClock clock, Catalog catalog, Jobs jobs) {
    super(store);
    this.catalog = catalog;
    this.jobs = jobs;
    this.request = request;
    this.clock = clock;
    String data = request.location();
    pathCheck =
        PathCheck.isNeededFor(StoreLayout.parentOf(data), request.volumes())
            ? Optional.of(
                PathCheck.forSomeWorkers(
                    store, data, "the machine of this command", request.volumes()))
            : Optional.empty();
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
              request.id(),
              request.name(),
              kinds.getFirst(),
              submission,
              request.location(),
              request.volumes());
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
    pathCheck.ifPresent(check -> check.advance(clock.now()));
    if (copied.isPresent() && pathCheck.stream().allMatch(PathCheck::isFoundByEnough)) {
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

  @Override
  String problem() {
    return copies.problem().isEmpty()
        ? pathCheck.filter(check -> !check.isFoundByEnough()).flatMap(PathCheck::delay).orElse("")
        : copies.problem();
  }

  /** A large backup is dropped with its last part. If that is lost on its way, it starts again. */
  Reply read(int offset) {
    if (offset < 0 || offset >= encoded.length) {
      return new Reply.UnknownTransfer();
    }
    int end = Math.min(encoded.length, offset + PART_BYTES);
    var part =
        new Reply.BackedUp(Arrays.copyOfRange(encoded, offset, end), encoded.length, checksum);
    if (end == encoded.length && encoded.length > BackupRequests.MAX_KEPT_BYTES / 2) {
      encoded = new byte[0];
    }
    return part;
  }

  @Override
  long heldBytes() {
    return encoded.length + history.bytes();
  }
}
