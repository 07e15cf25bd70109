package tessera.engine.checkpoint;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.port.FileStore;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Ports;
import tessera.engine.port.Scheduler;
import tessera.engine.task.Scope;
import tessera.engine.task.TaskQueue;
import tessera.engine.task.Ticks;
import tessera.engine.transport.Peers;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.PieceName;

/**
 * The pieces on one worker's disk. It hands them to whoever asks, in or out of an epoch, and
 * removes those that the leader says are no longer needed. Lives on the loop.
 */
public final class PieceStore {
  private static final Logger LOG = LoggerFactory.getLogger(PieceStore.class);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  /** A stale writer can leave a piece after the sweep that was meant for it. */
  private static final int DIRECTIVES_BETWEEN_SWEEPS = 20;

  /** What came of asking another worker for bytes. */
  record Fetched(boolean answered, Optional<Payload> bytes) {}

  private record Asked(String address, Message.Fetch fetch, CompletableFuture<Fetched> answer) {}

  private final Scheduler scheduler;
  private final FileStore files;
  private final Peers peers;
  private final String root;
  private final Scope scope;
  private final TaskQueue reads;
  private final Map<Long, Asked> fetches = new TreeMap<>();
  private final Set<String> toAskAgain = new HashSet<>();
  private long nextFetch;
  private List<Message.JobDirective> swept = List.of();
  private int directivesSinceSweep = DIRECTIVES_BETWEEN_SWEEPS;
  private boolean sweeping;

  public PieceStore(Ports ports, Peers peers, String stateDirectory) {
    this.peers = peers;
    scheduler = ports.scheduler();
    files = ports.files();
    root = stateDirectory + "/pieces";
    scope = new Scope(scheduler, failure -> LOG.warn("{}: {}", root, failure.message()));
    reads = new TaskQueue(scope, "fetch", 4);
  }

  PieceDirectory directoryOf(long job) {
    return new PieceDirectory(files, root + "/" + Long.toHexString(job));
  }

  /** From any thread: asks for part of a piece, at the end of a route of one or two addresses. */
  CompletableFuture<Fetched> fetch(
      List<String> route, long job, PieceName piece, long offset, int length) {
    CompletableFuture<Fetched> fetched = new CompletableFuture<>();
    scheduler.post(
        () -> {
          long id = ++nextFetch;
          String from = route.size() > 1 ? route.getLast() : "";
          Message.Fetch fetch = new Message.Fetch(id, from, job, piece, offset, length);
          fetches.put(id, new Asked(route.getFirst(), fetch, fetched));
          peers.send(route.getFirst(), fetch);
          scheduler.schedule(FETCH_TIMEOUT, () -> settle(id, new Fetched(false, Optional.empty())));
        });
    return fetched;
  }

  /** Asks again, a tick later, for what may have been lost on its way to an address. */
  public void lost(String address) {
    if (!fetches.isEmpty() && toAskAgain.add(address)) {
      scheduler.schedule(
          Ticks.LENGTH,
          () -> {
            toAskAgain.remove(address);
            fetches.values().stream()
                .filter(asked -> asked.address.equals(address))
                .forEach(asked -> peers.send(address, asked.fetch));
          });
    }
  }

  public void received(Message.Fetched answer, Payload payload) {
    settle(
        answer.id(), new Fetched(true, answer.found() ? Optional.of(payload) : Optional.empty()));
  }

  public void received(Connection from, Message.Fetch fetch) {
    if (fetch.from().isEmpty()) {
      reads.add(
          _ -> {
            Optional<Payload> bytes = read(fetch);
            scope.post(() -> answer(from, fetch, bytes));
          });
    } else {
      var _ =
          fetch(List.of(fetch.from()), fetch.job(), fetch.piece(), fetch.offset(), fetch.length())
              .thenAccept(
                  fetched -> {
                    if (fetched.answered) {
                      answer(from, fetch, fetched.bytes);
                    }
                  });
    }
  }

  /** Removes, in the background, what the directive leaves no use for. */
  public void sweep(Message.Directive directive) {
    boolean due =
        !directive.jobs().equals(swept) || ++directivesSinceSweep > DIRECTIVES_BETWEEN_SWEEPS;
    if (sweeping || !due) {
      return;
    }
    sweeping = true;
    swept = directive.jobs();
    directivesSinceSweep = 0;
    scope.start(
        "sweep",
        () -> {
          try {
            removeUnneeded(directive);
          } finally {
            scope.post(() -> sweeping = false);
          }
        });
  }

  private static void answer(Connection asker, Message.Fetch fetch, Optional<Payload> bytes) {
    Payload payload = bytes.orElse(Payload.NONE);
    Peers.reply(asker, new Message.Fetched(fetch.id(), bytes.isPresent()), payload);
    payload.recycle();
  }

  private void settle(long id, Fetched result) {
    Asked asked = fetches.remove(id);
    if (asked != null) {
      asked.answer.complete(result);
    }
  }

  private Optional<Payload> read(Message.Fetch fetch) {
    try {
      return directoryOf(fetch.job()).read(fetch.piece(), fetch.offset(), fetch.length());
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot read piece {}: {}", fetch.piece().fileName(), e.toString());
      return Optional.empty();
    }
  }

  private void removeUnneeded(Message.Directive directive) throws IOException {
    for (FileStore.Entry entry : files.list(root)) {
      if (!entry.name().matches("[0-9a-f]{1,15}")) {
        continue;
      }
      long job = Long.parseLong(entry.name(), 16);
      Optional<Message.JobDirective> listed = directive.about(job);
      if (listed.isPresent()) {
        directoryOf(job).sweep(listed.get().settled(), listed.get().keep());
      } else if (job < directive.horizon()) {
        files.delete(entry.location());
      }
    }
  }
}
