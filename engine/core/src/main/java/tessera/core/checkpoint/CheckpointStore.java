package tessera.core.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.rpc.Peers;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.EpochPlan;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.spi.Network.Connection;

/**
 * The checkpoint files on one worker's disk. It serves reads of them, during and between epochs,
 * and deletes those that the leader no longer needs (a <em>sweep</em>). Runs on the event loop.
 */
public final class CheckpointStore {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointStore.class);
  private static final int READS_AT_ONCE = 4;

  /** A stale writer can leave a checkpoint file after the sweep that was meant for it. */
  private static final int DIRECTIVES_BETWEEN_SWEEPS = 20;

  /** Keeps heartbeats small. The rest are reported once these have been replaced. */
  private static final int MAX_REPORTED_MISSING = 256;

  private final FileStore files;
  private final String root;
  private final Scope scope;
  private final TaskQueue reads;
  private final FetchClient fetchClient;
  private List<Message.Retention> swept = List.of();
  private int directivesSinceSweep = DIRECTIVES_BETWEEN_SWEEPS;
  private boolean sweeping;
  private volatile List<Message.ReplicaReport> missing = List.of();

  public CheckpointStore(Environment environment, Peers peers, String stateDirectory) {
    files = environment.files();
    root = stateDirectory + "/checkpoint-files";
    scope =
        new Scope(environment.scheduler(), failure -> LOG.warn("{}: {}", root, failure.message()));
    reads = new TaskQueue(scope, "fetch", READS_AT_ONCE);
    fetchClient = new FetchClient(environment.scheduler(), peers);
  }

  /**
   * Where this worker reads and writes a job's checkpoint files: in shared storage, or else on its
   * disk.
   */
  CheckpointDirectory directoryFor(EpochPlan plan) {
    return CheckpointDirectory.shared(files, plan.spec()).orElseGet(() -> onDisk(plan.job()));
  }

  CheckpointDirectory directoryAt(Replicator.Place place) {
    return place.isShared()
        ? new CheckpointDirectory(files, place.shared())
        : onDisk(place.dataset());
  }

  FetchClient fetchClient() {
    return fetchClient;
  }

  public void lost(String address) {
    fetchClient.lost(address);
  }

  public void received(Message.Fetched answer, Payload payload) {
    fetchClient.received(answer, payload);
  }

  public void received(Connection from, Message.Fetch fetch) {
    if (fetch.onward().isEmpty()) {
      reads.add(_ -> serve(from, fetch));
    } else {
      // A timeout gets no reply: "not found" would mark a copy as bad that may be good.
      var _ =
          fetchClient
              .passOn(fetch)
              .thenAccept(
                  outcome -> {
                    if (outcome.answered()) {
                      answer(from, fetch, outcome.bytes());
                    }
                  });
    }
  }

  /** Deletes, in the background, the files that the directive does not retain. */
  public void sweep(Message.Directive directive) {
    List<Message.Retention> kept = directive.datasets();
    boolean due = !kept.equals(swept) || ++directivesSinceSweep > DIRECTIVES_BETWEEN_SWEEPS;
    if (sweeping || !due) {
      return;
    }
    sweeping = true;
    swept = kept;
    directivesSinceSweep = 0;
    scope.start(
        "sweep",
        () -> {
          try {
            removeUnneeded(kept, directive.horizon());
            missing = findMissing(kept);
          } finally {
            scope.post(() -> sweeping = false);
          }
        });
  }

  /** Some of the checkpoint files that the last sweep should have found, and did not. */
  public List<Message.ReplicaReport> missing() {
    return missing;
  }

  private List<Message.ReplicaReport> findMissing(List<Message.Retention> kept) throws IOException {
    List<Message.ReplicaReport> reports = new ArrayList<>();
    for (Message.Retention dataset : kept) {
      for (CheckpointFileName absent : onDisk(dataset.dataset()).absentAmong(dataset.keep())) {
        reports.add(
            new Message.ReplicaReport(0, Message.ReplicaReport.Outcome.MISSING, absent.fileName()));
      }
    }
    return reports.stream().limit(MAX_REPORTED_MISSING).toList();
  }

  /** On a task. It must not throw, since its queue would lose a slot for as long as it lives. */
  private void serve(Connection asker, Message.Fetch fetch) {
    try {
      Optional<Payload> bytes = read(fetch);
      scope.post(() -> answer(asker, fetch, bytes));
    } catch (RuntimeException e) {
      scope.fail(e);
    }
  }

  private static void answer(Connection asker, Message.Fetch fetch, Optional<Payload> bytes) {
    Payload payload = bytes.orElse(Payload.NONE);
    Peers.reply(asker, new Message.Fetched(fetch.id(), bytes.isPresent()), payload);
    payload.recycle();
  }

  /** From a task: opens this worker's copy of a checkpoint file. */
  public FileStore.Reader open(long dataset, CheckpointFileName checkpointFile) throws IOException {
    return files.open(onDisk(dataset).locationOf(checkpointFile));
  }

  CheckpointDirectory onDisk(long job) {
    return new CheckpointDirectory(files, root + "/" + Long.toHexString(job));
  }

  private Optional<Payload> read(Message.Fetch fetch) {
    try {
      return onDisk(fetch.job()).read(fetch.checkpointFile(), fetch.offset(), fetch.length());
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn(
          "cannot read checkpoint file {}: {}", fetch.checkpointFile().fileName(), e.toString());
      return Optional.empty();
    }
  }

  private void removeUnneeded(List<Message.Retention> kept, long horizon) throws IOException {
    for (FileStore.Entry entry : files.list(root)) {
      if (!entry.name().matches("[0-9a-f]{1,15}")) {
        continue;
      }
      long job = Long.parseLong(entry.name(), 16);
      Optional<Message.Retention> listed =
          kept.stream().filter(each -> each.dataset() == job).findFirst();
      if (listed.isPresent()) {
        onDisk(job).sweep(listed.get().deletableBefore(), listed.get().keep());
      } else if (job < horizon) {
        onDisk(job).remove();
      }
    }
  }
}
