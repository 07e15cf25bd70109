package tessera.engine.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.catalog.Catalog;
import tessera.engine.checkpoint.PieceDirectory;
import tessera.engine.output.OutputDirectory;
import tessera.engine.output.Publication;
import tessera.engine.program.History;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.task.Scope;
import tessera.engine.wire.Event.Field;
import tessera.engine.wire.Failure;
import tessera.engine.wire.JobState;
import tessera.engine.wire.TableInfo;

/**
 * The end of a job: publishing its output, recording how it stopped, and removing what it leaves
 * behind. Lives on the loop.
 */
final class Conclusion {
  private static final Logger LOG = LoggerFactory.getLogger(Conclusion.class);
  private static final int PUBLISH_ATTEMPTS = 10;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final Cluster cluster;
  private final JobRecord record;
  private final Runnable onStopped;
  private final Scope scope;
  private boolean stopping;
  private boolean recordingTable;

  Conclusion(Cluster cluster, JobRecord record, Runnable onStopped) {
    this.cluster = cluster;
    this.record = record;
    this.onStopped = onStopped;
    scope =
        new Scope(
            cluster.ports().scheduler(), failure -> stop(JobState.FAILED, Optional.of(failure)));
  }

  /**
   * The program has returned. One write publishes its table, and either records which output files
   * won or ends the job. So no later leader runs the job again, and publishes twice.
   */
  void finish(Optional<Publication> publication, Optional<Catalog.Draft> table) {
    Term.Changes changes = new Term.Changes();
    List<Runnable> afterWrite = new ArrayList<>();
    table.ifPresent(draft -> announce(cluster.catalog().publish(draft, changes, afterWrite)));
    if (publication.isEmpty()) {
      stop(JobState.DONE, Optional.empty(), changes, afterWrite);
      return;
    }
    record.publication.set(publication.get(), changes);
    recordingTable = table.isPresent();
    afterWrite.add(() -> recordingTable = false);
    afterWrite.add(() -> scope.start("publish", () -> publishPatiently(publication.get())));
    cluster.term().write(record.events.flush(changes), () -> afterWrite.forEach(Runnable::run));
  }

  /** Records the end. Nobody is told of it before it is recorded and the files are tidy. */
  void stop(JobState state, Optional<Failure> failure) {
    stop(state, failure, new Term.Changes(), new ArrayList<>());
  }

  private void stop(
      JobState state, Optional<Failure> failure, Term.Changes changes, List<Runnable> afterWrite) {
    if (stopping) {
      return;
    }
    stopping = true;
    announce(state, failure);
    record.ending.set(new JobRecord.Ending(state, failure), changes);
    List<String> directories = new ArrayList<>();
    if (state == JobState.CANCELLED) {
      // First, or a deposed leader could put the mark beside whichever parts were still there.
      record.publication.get().map(output()::stagedMark).ifPresent(directories::add);
    }
    boolean resumable = state == JobState.FAILED;
    if (!resumable) {
      record.strip(changes);
    }
    if (!needsStaging(record) && !record.job().output().isEmpty()) {
      directories.add(output().staging());
    }
    if (!resumable) {
      sharedPieces(cluster, record).ifPresent(directories::add);
    }
    record.events.flush(changes);
    afterWrite.add(cluster.leftovers().list(changes, directories, onStopped));
    cluster.term().write(changes, () -> afterWrite.forEach(Runnable::run));
  }

  /** The directory of the job's checkpoints, if they go to shared storage. */
  static Optional<String> sharedPieces(Cluster cluster, JobRecord record) {
    return PieceDirectory.shared(cluster.ports().files(), record.spec())
        .map(PieceDirectory::location);
  }

  /** Whether going on with the job would need files that it has staged. */
  static boolean needsStaging(JobRecord record) {
    return record.publication.get().isPresent()
        || record
            .checkpoint
            .get()
            .filter(manifest -> History.decode(manifest.history()).hasParts())
            .isPresent();
  }

  /** Whether events that announce a write must be held back, because it is not yet durable. */
  boolean isStopping() {
    return stopping || recordingTable;
  }

  void close() {
    scope.abort();
  }

  private void announce(TableInfo table) {
    record.events.add(
        "published",
        Field.of("table", table.name()),
        Field.of("version", table.version()),
        Field.of("rows", table.rows()),
        Field.of("bytes", table.bytes()),
        Field.of("survives_lost_disks", table.copies() - 1));
  }

  private void announce(JobState state, Optional<Failure> failure) {
    List<Field> fields = new ArrayList<>();
    fields.add(Field.seconds("seconds", record.events.elapsedNanos()));
    if (failure.isPresent()) {
      Field message = Field.of("message", failure.get().message());
      if (failure.get().kind() == Failure.Kind.VIOLATION) {
        record.events.add("violation", message);
      }
      fields.add(message);
      fields.add(Field.of("stack", failure.get().stack()));
    }
    record.events.add(state.name().toLowerCase(Locale.ROOT), fields);
  }

  private void publishPatiently(Publication publication) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        output().publish(publication);
        scope.post(() -> stop(JobState.DONE, Optional.empty()));
        return;
      } catch (IOException e) {
        if (attempt == PUBLISH_ATTEMPTS) {
          throw e;
        }
        LOG.warn("cannot publish {} yet: {}", publication.location(), e.toString());
        scope.sleep(RETRY_DELAY);
      }
    }
  }

  private OutputDirectory output() {
    return output(cluster, record);
  }

  static OutputDirectory output(Cluster cluster, JobRecord record) {
    return new OutputDirectory(
        cluster.ports().files(), record.job().output(), record.job().staging());
  }
}
