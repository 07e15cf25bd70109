package tessera.core.rpc;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Scheduler;

/**
 * Sends requests to other nodes, and passes their answers back. One that is not answered in time
 * gets {@link Reply.Busy}. Runs on the event loop.
 */
public final class Forwarder {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final Peers peers;
  private final Map<Long, Asked> waiting = new HashMap<>();

  /** For each address, the last id that had been given out when it answered or was reconnected. */
  private final Map<String, Long> lastSignOfLife = new HashMap<>();

  private long lastId;

  private record Asked(String address, Consumer<Reply> client) {}

  public Forwarder(Scheduler scheduler, Peers peers) {
    this.scheduler = scheduler;
    this.peers = peers;
  }

  public void ask(String address, Request request, Consumer<Reply> client) {
    long id = ++lastId;
    waiting.put(id, new Asked(address, client));
    peers.send(address, new Message.ClientRequest(id, request));
    scheduler.schedule(PATIENCE, () -> giveUp(id));
  }

  public void answered(Message.ClientReply answer) {
    Asked asked = waiting.remove(answer.id());
    if (asked != null) {
      lastSignOfLife.put(asked.address, lastId);
      if (waiting.isEmpty()) {
        lastSignOfLife.clear();
      }
      asked.client.accept(answer.reply());
    }
  }

  /**
   * A connection can fall silent for good, so one that has brought nothing meanwhile is replaced.
   */
  private void giveUp(long id) {
    Asked asked = waiting.remove(id);
    if (asked != null) {
      if (lastSignOfLife.getOrDefault(asked.address, 0L) < id) {
        lastSignOfLife.put(asked.address, lastId);
        peers.reset(asked.address);
      }
      asked.client.accept(new Reply.Busy());
    }
  }
}
