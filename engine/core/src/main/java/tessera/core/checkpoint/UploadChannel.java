package tessera.core.checkpoint;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.checkpoint.CheckpointEncoder.Chunk;
import tessera.core.rpc.Streams;
import tessera.core.shuffle.EpochContext;
import tessera.core.spi.FileStore;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.WorkerStore;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.protocol.EpochMessage.Append;
import tessera.protocol.EpochMessage.Appended;
import tessera.protocol.EpochPlan;
import tessera.protocol.Payload;
import tessera.protocol.Request;
import tessera.protocol.SavedFileName;

/**
 * Transfers replicas of checkpoint files during one epoch. It sends this worker's files to their
 * holders, and writes other workers' files to the local disk. The last append is acknowledged only
 * once the replica is durable. Runs on the event loop.
 */
final class UploadChannel {
  private static final Logger LOG = LoggerFactory.getLogger(UploadChannel.class);
  private final Scope scope;
  private final Streams streams;
  private final WorkerStore store;
  private final OutsideHolders outside;
  private final EpochPlan plan;
  private final int self;
  private final Map<Source, Copy> byWriter = new LinkedHashMap<>();
  private final Map<Long, Consumer<String>> awaited = new HashMap<>();
  private long nextId;

  /** Whether the job's checkpoints could be computed again. Known from this worker's first on. */
  volatile boolean replaceable;

  /** A writer may be saving a checkpoint and a published table at once. */
  private record Source(int writer, long dataset) {}

  /** The scope is the {@link CheckpointParticipant}'s, not the epoch's. */
  UploadChannel(Scope scope, EpochContext context, WorkerStore store, OutsideHolders outside) {
    this.outside = outside;
    this.scope = scope;
    this.store = store;
    streams = context.streams();
    self = context.self();
    plan = context.plan();
  }

  void received(int writer, Append append, Payload bytes) {
    Copy copy =
        byWriter.computeIfAbsent(
            new Source(writer, append.dataset()), source -> new Copy(source.dataset));
    copy.tasks.add(
        _ -> {
          Appended answer = new Appended(append.id(), copy.write(append, bytes));
          bytes.recycle();
          scope.post(writer == self ? () -> received(answer) : () -> streams.send(writer, answer));
        });
  }

  void received(Appended appended) {
    Consumer<String> answer = awaited.remove(appended.id());
    if (answer != null) {
      answer.accept(appended.problem());
    }
  }

  /** From a task, once the scope has ended: removes the copies that were cut short. */
  void discardUnfinished() {
    byWriter.values().forEach(Copy::discard);
  }

  /**
   * One copy or stripe that is being written to one holder. The saving task sends, and the loop
   * takes answers.
   */
  final class Upload {
    private final int holder;
    private final OutsideHolders.@Nullable Sender toOutside;
    private final AtomicInteger unanswered = new AtomicInteger();
    private volatile boolean durable;

    /** The first error, or empty; and when the latest answer came. Only the loop writes these. */
    volatile String problem = "";

    volatile long answeredNanos;

    // Only the saving task uses the rest.
    long sentBytes;

    /** For how long the writer has waited for this upload while others were idle. */
    long heldUpNanos;

    /** What that was when the writer last looked for a spare holder because of it; 0 if never. */
    long lateAtNanos;

    /** For how long the writer has waited for it with no answer, whatever the others did. */
    long silentNanos;

    /** Whether either wait has gone far beyond what a busy disk explains. */
    boolean overdue;

    /** Whether it has failed, or has been waited for so long that any other holder is better. */
    boolean isStuck() {
      return hasFailed() || (overdue && unanswered() > 0);
    }

    Upload(int holder) {
      this.holder = holder;
      toOutside = outside.includes(holder) ? outside.new Sender(holder) : null;
      answeredNanos = scope.nowNanos();
    }

    /**
     * From a task: sends the next bytes. The action runs on the event loop once they are answered.
     */
    void append(long dataset, SavedFileName file, Chunk chunk, Runnable onAnswer) {
      boolean last = chunk.last();
      sentBytes += chunk.bytes().length();
      unanswered.incrementAndGet();
      Consumer<String> answered =
          answer -> {
            problem = problem.isEmpty() ? answer : problem;
            durable = last && problem.isEmpty();
            answeredNanos = scope.nowNanos();
            unanswered.decrementAndGet();
            onAnswer.run();
          };
      OutsideHolders.Sender sender = toOutside;
      if (sender != null) {
        byte[] bytes = Arrays.copyOf(chunk.bytes().array(), chunk.bytes().length());
        chunk.bytes().recycle();
        var range = new Request.AppendRange(dataset, file, chunk.offset(), bytes, last);
        scope.post(() -> sender.send(range, answered));
        return;
      }
      scope.post(
          () -> {
            Append append = new Append(++nextId, dataset, file, chunk.offset(), last);
            awaited.put(append.id(), answered);
            if (holder == self) {
              received(self, append, chunk.bytes());
            } else {
              streams.send(holder, append, chunk.bytes());
            }
          });
    }

    int holder() {
      return holder;
    }

    int unanswered() {
      return unanswered.get();
    }

    boolean isDurable() {
      return durable;
    }

    boolean hasFailed() {
      return !problem.isEmpty();
    }
  }

  /** The copy that one writer is making. Only its own queue touches it. */
  private final class Copy {
    final TaskQueue tasks = new TaskQueue(scope, "copy", 1);
    private final boolean checkpoint;
    private final DatasetDirectory directory;
    private FileStore.@Nullable Writer file;
    private String location = "";
    private String problem = "";
    private boolean directoryMade;

    Copy(long dataset) {
      checkpoint = dataset == plan.job();
      directory =
          checkpoint ? store.directoryAt(Place.ofJob(dataset, plan.spec())) : store.onDisk(dataset);
    }

    /**
     * Returns an error message, or "". After an error, appends are refused until the writer starts
     * afresh.
     */
    String write(Append append, Payload bytes) {
      try {
        if (append.offset() == 0) {
          start(append.file());
        }
        if (file != null) {
          file.write(bytes.array(), 0, bytes.length());
          if (append.last()) {
            file.commit();
            file = null;
          }
        }
      } catch (IOException e) {
        problem = e.toString();
        LOG.warn("cannot write checkpoint file {}: {}", append.file().fileName(), problem);
        directoryMade = false;
        discard();
      }
      return problem;
    }

    private void start(SavedFileName savedFile) throws IOException {
      discard();
      // Workers never create a shared directory: a stale one could re-create it after removal.
      if ((!checkpoint || plan.spec().savesOnWorkers()) && !directoryMade) {
        directory.files().makeDirectory(directory.location());
        directoryMade = true;
      }
      location = directory.locationOf(savedFile);
      if (!checkpoint) {
        file = directory.files().create(location);
      } else if (replaceable) {
        file = directory.files().createUncached(location);
      } else {
        file = directory.files().createIrreplaceable(location);
      }
      problem = "";
    }

    void discard() {
      try (FileStore.Writer unfinished = file) {
        file = null;
        if (unfinished != null) {
          directory.files().delete(location);
        }
      } catch (IOException _) {
        // No manifest names it, so a sweep will remove it.
      }
    }
  }
}
