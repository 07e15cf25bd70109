package tessera.engine.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.port.FileStore;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Ports;
import tessera.engine.task.Scope;
import tessera.engine.task.TaskQueue;
import tessera.engine.transport.Peers;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Plan;

/**
 * The pieces on one worker's disk. It hands them to whoever asks, in or out of an epoch, and
 * removes those that the leader says are no longer needed. Lives on the loop.
 */
public final class PieceStore {
  private static final Logger LOG = LoggerFactory.getLogger(PieceStore.class);
  private static final int READS_AT_ONCE = 4;

  /** A stale writer can leave a piece after the sweep that was meant for it. */
  private static final int DIRECTIVES_BETWEEN_SWEEPS = 20;

  private final FileStore files;
  private final String root;
  private final Scope scope;
  private final TaskQueue reads;
  private final Fetches fetches;
  private List<Message.Retention> swept = List.of();
  private int directivesSinceSweep = DIRECTIVES_BETWEEN_SWEEPS;
  private boolean sweeping;
  private volatile List<Message.ReplicaReport> missing = List.of();

  public PieceStore(Ports ports, Peers peers, String stateDirectory) {
    files = ports.files();
    root = stateDirectory + "/pieces";
    scope = new Scope(ports.scheduler(), failure -> LOG.warn("{}: {}", root, failure.message()));
    reads = new TaskQueue(scope, "fetch", READS_AT_ONCE);
    fetches = new Fetches(ports.scheduler(), peers);
  }

  /** Where this worker reads and writes a job's pieces: in shared storage, or else on its disk. */
  PieceDirectory directoryFor(Plan plan) {
    return PieceDirectory.shared(files, plan.spec()).orElseGet(() -> onDisk(plan.job()));
  }

  Fetches fetches() {
    return fetches;
  }

  public void lost(String address) {
    fetches.lost(address);
  }

  public void received(Message.Fetched answer, Payload payload) {
    fetches.received(answer, payload);
  }

  public void received(Connection from, Message.Fetch fetch) {
    if (fetch.onward().isEmpty()) {
      reads.add(_ -> serve(from, fetch));
    } else {
      // Silence is passed on as silence: "not found" would condemn a copy that may be good.
      var _ =
          fetches
              .passOn(fetch)
              .thenAccept(
                  outcome -> {
                    if (outcome.answered()) {
                      answer(from, fetch, outcome.bytes());
                    }
                  });
    }
  }

  /** Removes, in the background, what the directive leaves no use for. */
  public void sweep(Message.Directive directive) {
    List<Message.Retention> kept = new ArrayList<>(directive.tables());
    directive
        .jobs()
        .forEach(job -> kept.add(new Message.Retention(job.job(), job.settled(), job.keep())));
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
            missing = findMissing(directive.tables());
          } finally {
            scope.post(() -> sweeping = false);
          }
        });
  }

  /** The pieces of published tables that the last sweep should have found, and did not. */
  public List<Message.ReplicaReport> missing() {
    return missing;
  }

  private List<Message.ReplicaReport> findMissing(List<Message.Retention> tables)
      throws IOException {
    List<Message.ReplicaReport> reports = new ArrayList<>();
    for (Message.Retention table : tables) {
      for (PieceName piece : table.keep()) {
        if (files.describe(onDisk(table.dataset()).locationOf(piece)).isEmpty()) {
          reports.add(
              new Message.ReplicaReport(
                  0, Message.ReplicaReport.Outcome.MISSING, piece.fileName()));
        }
      }
    }
    return reports;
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

  /** From a task: opens this worker's copy of a piece. */
  public FileStore.Reader open(long dataset, PieceName piece) throws IOException {
    return files.open(onDisk(dataset).locationOf(piece));
  }

  PieceDirectory onDisk(long job) {
    return new PieceDirectory(files, root + "/" + Long.toHexString(job));
  }

  private Optional<Payload> read(Message.Fetch fetch) {
    try {
      return onDisk(fetch.job()).read(fetch.piece(), fetch.offset(), fetch.length());
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot read piece {}: {}", fetch.piece().fileName(), e.toString());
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
        onDisk(job).sweep(listed.get().settled(), listed.get().keep());
      } else if (job < horizon) {
        files.delete(entry.location());
      }
    }
  }
}
