package tessera.core.checkpoint;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import tessera.core.rpc.Peers;
import tessera.core.task.Ticks;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.spi.Scheduler;

/**
 * One worker's requests for bytes from other workers' disks. They belong to no epoch's streams,
 * since a holder need not be a member of the epoch that restores. Runs on the event loop.
 */
final class FetchClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The addresses that a request passes. The two are the same if it goes straight. */
  record Route(String first, String holder) {}

  /** What came of a request. An answer without bytes says that the holder does not have them. */
  record Outcome(boolean answered, Optional<Payload> bytes) {}

  private record Asked(String address, Message.Fetch fetch, CompletableFuture<Outcome> outcome) {}

  private final Scheduler scheduler;
  private final Peers peers;
  private final Map<Long, Asked> unanswered = new TreeMap<>();
  private final Set<String> toAskAgain = new HashSet<>();

  /** For each address that owes an answer, the ticks since it last gave one. */
  private final Map<String, Integer> stalledTicks = new TreeMap<>();

  private boolean ticking;
  private long nextId;

  FetchClient(Scheduler scheduler, Peers peers) {
    this.scheduler = scheduler;
    this.peers = peers;
  }

  /** From any thread: asks for part of a checkpoint file. */
  CompletableFuture<Outcome> ask(
      Route route, long job, CheckpointFileName checkpointFile, long offset, int length) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    String onward = route.first.equals(route.holder) ? "" : route.holder;
    scheduler.post(
        () -> {
          long id = ++nextId;
          Message.Fetch fetch = new Message.Fetch(id, onward, job, checkpointFile, offset, length);
          unanswered.put(id, new Asked(route.first, fetch, outcome));
          peers.send(route.first, fetch);
          stalledTicks.putIfAbsent(route.first, 0);
          keepTicking();
          scheduler.schedule(TIMEOUT, () -> settle(id, new Outcome(false, Optional.empty())));
        });
    return outcome;
  }

  /**
   * From any thread: reads on a task that no epoch waits for. The result is empty if that takes too
   * long.
   */
  CompletableFuture<Optional<List<Payload>>> readLocally(
      Duration patience, Callable<List<Payload>> read) {
    // Emptied when the read ends, so that the timer keeps no bytes alive.
    Queue<CompletableFuture<Optional<List<Payload>>>> waiting = new ConcurrentLinkedQueue<>();
    CompletableFuture<Optional<List<Payload>>> outcome = new CompletableFuture<>();
    waiting.add(outcome);
    scheduler.schedule(patience, () -> waiting.forEach(late -> late.complete(Optional.empty())));
    scheduler.start(
        "read",
        () -> {
          try {
            outcome.complete(Optional.of(read.call()));
          } catch (Exception | OutOfMemoryError e) {
            outcome.completeExceptionally(e);
          }
          waiting.clear();
        });
    return outcome;
  }

  /** Asks the holder on another worker's behalf. */
  CompletableFuture<Outcome> passOn(Message.Fetch fetch) {
    Route straight = new Route(fetch.onward(), fetch.onward());
    return ask(straight, fetch.job(), fetch.checkpointFile(), fetch.offset(), fetch.length());
  }

  void received(Message.Fetched answer, Payload payload) {
    Asked asked = unanswered.get(answer.id());
    if (asked != null) {
      stalledTicks.put(asked.address, 0);
    }
    settle(
        answer.id(), new Outcome(true, answer.found() ? Optional.of(payload) : Optional.empty()));
  }

  /** After a connection was lost: resends the address's open requests at the next tick. */
  void lost(String address) {
    if (!unanswered.isEmpty() && toAskAgain.add(address)) {
      scheduler.schedule(Ticks.LENGTH, () -> askAgain(address));
    }
  }

  private void keepTicking() {
    if (!ticking && !stalledTicks.isEmpty()) {
      ticking = true;
      scheduler.schedule(Ticks.LENGTH, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    stalledTicks
        .keySet()
        .retainAll(unanswered.values().stream().map(Asked::address).collect(Collectors.toSet()));
    stalledTicks.replaceAll((_, ticks) -> ticks + 1);
    stalledTicks.forEach(peers::stalled);
    keepTicking();
  }

  private void askAgain(String address) {
    toAskAgain.remove(address);
    unanswered.values().stream()
        .filter(asked -> asked.address.equals(address))
        .forEach(asked -> peers.send(address, asked.fetch));
  }

  private void settle(long id, Outcome outcome) {
    Asked asked = unanswered.remove(id);
    if (asked != null) {
      asked.outcome.complete(outcome);
    }
  }
}
