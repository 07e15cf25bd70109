package tessera.engine.node.controller;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tessera.engine.port.Scheduler;
import tessera.engine.transport.Peers;
import tessera.engine.wire.Message;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;

/** Passes clients' requests on to other nodes, and their answers back. Lives on the loop. */
final class Forwarder {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final Peers peers;
  private final Map<Long, Consumer<Reply>> waiting = new HashMap<>();
  private long lastId;

  Forwarder(Scheduler scheduler, Peers peers) {
    this.scheduler = scheduler;
    this.peers = peers;
  }

  void ask(String address, Request request, Consumer<Reply> client) {
    long id = ++lastId;
    waiting.put(id, client);
    peers.send(address, new Message.Ask(id, request));
    scheduler.schedule(PATIENCE, () -> answered(new Message.Answer(id, new Reply.Busy())));
  }

  void answered(Message.Answer answer) {
    Consumer<Reply> client = waiting.remove(answer.id());
    if (client != null) {
      client.accept(answer.reply());
    }
  }
}
