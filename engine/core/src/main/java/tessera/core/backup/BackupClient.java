package tessera.core.backup;

import static tessera.protocol.Request.OfBackups.PART_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tessera.api.BadInputException;
import tessera.api.PublishedInput;
import tessera.core.driver.RestoreCheck;
import tessera.core.driver.program.History;
import tessera.core.jar.PartialJar;
import tessera.core.job.Schemas;
import tessera.core.spi.FileStore;
import tessera.core.store.DatasetDirectory;
import tessera.internal.volume.Volume;
import tessera.protocol.Failure;
import tessera.protocol.Fault;
import tessera.protocol.JarPart;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * The client's side of a backup or a restore. Methods block. Each takes a random id, by which
 * repeated requests are recognised.
 *
 * <p>The client, not the leader, writes the manifest. So a deposed leader cannot complete or
 * replace a backup, and the client has seen every data file in the store before it reports success.
 *
 * @param timeout how long there may be no progress before a problem makes the command fail
 * @param store the {@code --store} of what is restored, or empty
 */
public record BackupClient(
    BackupDirectory directory, Session session, Duration timeout, String store) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  public BackupClient(BackupDirectory directory, Session session, Duration timeout) {
    this(directory, session, timeout, "");
  }

  public BackupClient withStore(String other) {
    return new BackupClient(directory, session, timeout, other);
  }

  /** The cluster and the passing of time, as a client sees them. */
  public interface Session {
    /** Asks the leader until it answers. Throws if it refuses. */
    Reply ask(Request request);

    void sleep(Duration delay);

    /** A monotonic clock, which a session needs only if calls to a store take time. */
    default long nowNanos() {
      return 0;
    }

    default void progress(Reply.Transferring progress) {}
  }

  /**
   * How a restored job differs from the one that was backed up.
   *
   * @param checkpoints where its checkpoints go; empty for the workers' disks
   * @param memoryBytes replaces its memory budget
   * @param jar replaces its jar, and must declare the same tables
   * @param arguments replace its options, which must declare the same tables and no input files
   * @param directory what relative paths among new arguments start from
   * @param unchecked whether to take the jar where it cannot be compared with the backup, and
   *     codecs that differ
   */
  public record JobSettings(
      int minWorkers,
      String checkpoints,
      Optional<Long> memoryBytes,
      Optional<List<String>> arguments,
      String directory,
      Optional<byte[]> jar,
      boolean unchecked) {
    public JobSettings(
        int minWorkers,
        String checkpoints,
        Optional<Long> memoryBytes,
        Optional<List<String>> arguments,
        String directory) {
      this(minWorkers, checkpoints, memoryBytes, arguments, directory, Optional.empty(), false);
    }
  }

  /** Returns once the backup is complete and durable. */
  public BackupContents backUp(long id, String name, Request.BackUp.Kind kind) throws IOException {
    duringOutages(() -> directory.claim(id));
    Volumes volumes =
        Volumes.seenAt(directory.location(), directory.files().mounts())
            .only(directory.location()::equals);
    BackupContents backup;
    try {
      var request =
          new Request.BackUp(id, name, kind, Optional.empty(), directory.dataLocation(id), volumes);
      Poller poller = new Poller(id, () -> session.ask(request), () -> {});
      Optional<byte[]> encoded = Optional.empty();
      while (encoded.isEmpty()) {
        encoded = download(id, (Reply.BackedUp) poller.await());
      }
      backup = withJar(Wire.decode(BackupContents.class, encoded.get()));
    } catch (RuntimeException e) {
      try {
        directory.discard(id);
      } catch (IOException alsoFailed) {
        e.addSuppressed(alsoFailed);
      }
      throw e;
    }
    repeat(() -> directory.commit(new BackupDirectory.Stored(id, backup)), _ -> true);
    return backup;
  }

  /** Returns the failure to read a backup, but throws bad input if its bucket does not exist. */
  public static FileSystemException unlessMistyped(FileSystemException failure) {
    if (failure.getCause() instanceof NoSuchFileException) {
      throw new BadInputException("there is no backup at " + failure.getMessage());
    }
    return failure;
  }

  /** Reads the backup's manifest, for a restore. */
  public BackupDirectory.Stored open() throws IOException {
    List<BackupDirectory.Stored> stored = new ArrayList<>();
    try {
      duringOutages(() -> stored.add(directory.open()));
    } catch (FileSystemException e) {
      throw unlessMistyped(e);
    }
    return stored.getFirst();
  }

  private interface StoreCall {
    void run() throws IOException;
  }

  /** Waits for a store that is out of reach, but not for a location that it refuses. */
  private void duringOutages(StoreCall call) throws IOException {
    repeat(call, e -> !(e instanceof FileSystemException) && Fault.of(e) instanceof Fault.Outage);
  }

  private void repeat(StoreCall call, Predicate<IOException> mayPass) throws IOException {
    long beganNanos = session.nowNanos();
    for (long attempt = 0; ; attempt++) {
      try {
        call.run();
        return;
      } catch (IOException e) {
        Duration waited = Duration.ofNanos(session.nowNanos() - beganNanos);
        if (!mayPass.test(e) || attempt >= timeoutPolls() || waited.compareTo(timeout) >= 0) {
          throw e;
        }
        String problem = "waiting for the store: " + e.getMessage();
        session.progress(new Reply.Transferring(0, 0, 0, problem, Optional.empty()));
        session.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Fetches the other parts. Empty if the leader has changed meanwhile. */
  private Optional<byte[]> download(long id, Reply.BackedUp first) {
    ByteBuffer whole = ByteBuffer.allocate(first.totalBytes()).put(first.backup());
    while (whole.hasRemaining()) {
      if (!(session.ask(new Request.ReadBackup(id, whole.position()))
              instanceof Reply.BackedUp next)
          || next.totalBytes() != first.totalBytes()
          || next.checksum() != first.checksum()) {
        return Optional.empty();
      }
      whole.put(next.backup());
    }
    return Optional.of(whole.array());
  }

  /** A backup holds its job's jar, so that it needs nothing from the cluster. */
  private BackupContents withJar(BackupContents backup) {
    if (!(backup.subject() instanceof BackupContents.Job job) || job.spec().jarDigest().isEmpty()) {
      return backup;
    }
    PartialJar partial = new PartialJar(job.spec().jarDigest().get());
    for (long attempt = 0; attempt <= timeoutPolls(); attempt++) {
      Optional<byte[]> jar = partial.download(session::ask, () -> {});
      if (jar.isPresent()) {
        JobSpec whole = job.spec().withJar(jar.get());
        return new BackupContents(job.with(whole, job.inputs()), backup.data());
      }
      session.sleep(POLL_INTERVAL);
    }
    throw new Failure.Expected("the leader does not have the job's jar; see whether the job runs");
  }

  /** Returns once the table is published, or the graph is kept, under the name. */
  public void restoreTable(long id, String name, BackupDirectory.Stored stored, boolean overwrite)
      throws IOException {
    PublishedInput.requireValidName(name);
    new Poller(id, restore(id, name, stored, overwrite, Optional.empty(), false, false), () -> {})
        .await();
  }

  /** Returns once the job is recorded with its checkpoint. It then outlives this client. */
  public void restoreJob(long id, String name, BackupDirectory.Stored stored, JobSettings settings)
      throws IOException {
    BackupContents.Job job = (BackupContents.Job) stored.backup().subject();
    JobSpec.requireValidName(name);
    JobSpec old = job.spec();
    JobSpec spec =
        new JobSpec(
                name,
                id,
                old.code(),
                settings.jar.orElse(old.jar()),
                settings.arguments.orElse(old.arguments()),
                settings.arguments.isPresent() ? settings.directory : old.directory(),
                settings.minWorkers,
                old.checkpointEvery(),
                settings.checkpoints,
                old.partitions(),
                settings.memoryBytes.orElse(old.memoryBytes()))
            .withInferred(settings.arguments.isPresent() ? List.of() : old.inferred())
            .withPriority(old.priority())
            .withStore(store);
    boolean mustCompare =
        !Arrays.equals(old.jar(), spec.jar())
            && stored.backup().data().isPresent()
            && !settings.unchecked;
    if (mustCompare) {
      RestoreCheck.requireComparable(History.decode(stored.backup().manifest().history()));
    }
    Optional<DatasetDirectory> shared = DatasetDirectory.shared(directory.files(), spec);
    if (shared.isPresent()) {
      requireKnownPlace(spec.checkpoints(), old);
      duringOutages(() -> directory.files().makeDirectory(shared.get().location()));
      directory.files().tryMakePrivate(shared.get().location());
    }
    var inputs = job.inputs().filter(_ -> settings.arguments.isEmpty());
    Volumes volumes = Volumes.seenByClient(spec, directory.files().mounts());
    var subject = job.with(spec.withVolumes(volumes).withJarDigest(), inputs);
    var changed =
        new BackupDirectory.Stored(
            stored.id(), new BackupContents(subject, stored.backup().data()));
    Optional<JobSpec> former =
        Optional.of(old)
            .filter(_ -> mustCompare && job.schemas().map(Schemas::mayBeOpaque).orElse(true));
    Optional<byte[]> formerJar = former.map(each -> each.withJarDigest().jar());
    Runnable upload =
        () ->
            former
                .filter(each -> each.jar().length > 0)
                .ifPresentOrElse(
                    each -> uploadBoth(id, spec, each), () -> JarPart.upload(spec, session::ask));
    new Poller(
            id,
            restore(id, name, changed, false, formerJar, mustCompare, settings.unchecked),
            upload)
        .await();
  }

  /**
   * The backup may be deleted once it is restored, and nothing tells a bare mount point from a
   * directory on this machine's own disk. So there a restore makes {@code --checkpoints} only in a
   * directory that holds something known: the backup, or a path of the job that it was taken from.
   */
  private void requireKnownPlace(String checkpoints, JobSpec old) throws IOException {
    FileStore files = directory.files();
    Map<String, Volume> above = Volumes.above(List.of(checkpoints), files.mounts()).byDirectory();
    String nearest =
        Volumes.upFrom(checkpoints).stream()
            .filter(above::containsKey)
            .findFirst()
            .orElse(checkpoints);
    if (nearest.equals(checkpoints) || Objects.requireNonNull(above.get(nearest)).shared()) {
      return;
    }
    List<String> known = new ArrayList<>(Volumes.pathsIn(old));
    known.add(directory.location());
    for (String path : known) {
      if (!path.equals(nearest)
          && Volumes.upFrom(path).contains(nearest)
          && files.describe(path).isPresent()) {
        return;
      }
    }
    throw new BadInputException(
        ("%s does not exist, and %s is on this machine's own disk; mount the shared file system"
                + " there, or if that disk is meant, make the directory")
            .formatted(checkpoints, nearest));
  }

  /** The polls keep the leader from deleting one jar while the other is on its way. */
  private void uploadBoth(long id, JobSpec one, JobSpec other) {
    for (JobSpec job : List.of(one, other)) {
      JarPart.upload(
          job,
          part -> {
            var _ = session.ask(new Request.PollTransfer(id));
            return session.ask(part);
          });
    }
  }

  /** Returns what sends the restore's requests. */
  private Supplier<Reply> restore(
      long id,
      String name,
      BackupDirectory.Stored stored,
      boolean overwrite,
      Optional<byte[]> formerJar,
      boolean checksNewJar,
      boolean unchecked)
      throws IOException {
    byte[] backup = Wire.encode(BackupContents.class, stored.backup());
    String location = directory.dataLocation(stored.id());
    Volumes volumes = Volumes.seenAt(store, directory.files().mounts());
    return () -> {
      int offset = 0;
      for (; backup.length - offset > PART_BYTES; offset += PART_BYTES) {
        byte[] part = Arrays.copyOfRange(backup, offset, offset + PART_BYTES);
        Reply reply = session.ask(new Request.PutBackup(id, offset, part));
        if (!(reply instanceof Reply.Accepted)) {
          return reply;
        }
      }
      byte[] rest = Arrays.copyOfRange(backup, offset, backup.length);
      return session.ask(
          new Request.Restore(
              id,
              name,
              location,
              offset,
              rest,
              overwrite,
              formerJar,
              checksNewJar,
              unchecked,
              store,
              volumes,
              timeout.toMillis()));
    };
  }

  /** Follows one backup or restore. */
  private final class Poller {
    private final long id;
    private final Runnable uploadJar;
    private Supplier<Reply> start;
    private long mostBytes;
    private int durableFiles;
    private long stalledPolls;

    Poller(long id, Supplier<Reply> start, Runnable uploadJar) {
      this.id = id;
      this.start = start;
      this.uploadJar = uploadJar;
    }

    /** A new leader knows nothing of a transfer, so the request that starts it is sent again. */
    Reply await() {
      Reply reply = start.get();
      while (true) {
        if (reply instanceof Reply.UnknownTransfer) {
          mostBytes = 0;
          stalledPolls = 0;
          reply = start.get();
        } else if (reply instanceof Reply.JarMissing) {
          uploadJar.run();
          reply = session.ask(new Request.PollTransfer(id));
        } else if (reply instanceof Reply.Transferring progress) {
          progress.again().ifPresent(request -> start = () -> session.ask(request));
          session.progress(progress);
          checkProgress(progress);
          session.sleep(POLL_INTERVAL);
          reply = session.ask(new Request.PollTransfer(id));
        } else {
          return reply;
        }
      }
    }

    /**
     * Writing some of a file's copies once more is no progress. A large file shows none until it is
     * whole, so the command gives up only when something has also gone wrong.
     */
    private void checkProgress(Reply.Transferring progress) {
      boolean advanced =
          progress.copiedBytes() > mostBytes || progress.durableFiles() > durableFiles;
      stalledPolls = advanced ? 0 : stalledPolls + 1;
      mostBytes = Math.max(mostBytes, progress.copiedBytes());
      durableFiles = progress.durableFiles();
      if (stalledPolls > timeoutPolls() && !progress.problem().isEmpty()) {
        throw new Failure.Expected(
            "gave up after %d s without progress: %s"
                .formatted(
                    POLL_INTERVAL.multipliedBy(stalledPolls).toSeconds(), progress.problem()));
      }
    }
  }

  private long timeoutPolls() {
    return timeout.dividedBy(POLL_INTERVAL);
  }
}
