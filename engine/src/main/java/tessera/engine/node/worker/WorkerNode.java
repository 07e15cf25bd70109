package tessera.engine.node.worker;

import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.checkpoint.PieceStore;
import tessera.engine.checkpoint.Replicator;
import tessera.engine.membership.HighWaterMark;
import tessera.engine.node.LogFile;
import tessera.engine.port.Launcher;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Ports;
import tessera.engine.published.ReplicaServer;
import tessera.engine.task.Ticks;
import tessera.engine.transport.Peers;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Request;

/**
 * A worker. It tells every controller that it is alive, and keeps the checkpoint files on its disk,
 * and starts an executor for each job. It runs no job's code. It never has to join or rejoin: a
 * heartbeat is enough. Lives on the loop.
 */
public final class WorkerNode {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);

  private final Ports ports;
  private final WorkerSettings settings;
  private final Peers peers;
  private final PieceStore store;
  private final Replicator replicator;
  private final ReplicaServer tables;
  private final HighWaterMark mark;
  private final LogFile log;
  private final Executors executors;
  private final Uplink uplink;
  private final GoBetween goBetween;
  private long beats;

  public WorkerNode(Ports ports, Launcher launcher, WorkerSettings settings) {
    this.ports = ports;
    this.settings = settings;
    peers = new Peers(ports.scheduler(), ports.network(), new Listener());
    store = new PieceStore(ports, peers, settings.stateDirectory());
    replicator = new Replicator(ports.scheduler(), store, settings.member().name());
    tables = new ReplicaServer(ports.scheduler(), store);
    mark = new HighWaterMark(ports, settings.stateDirectory());
    log = new LogFile(ports, settings.stateDirectory());
    Peers side = new Peers(ports.scheduler(), new SideNetwork(ports.network()), new SideListener());
    uplink = new Uplink(peers, side, settings.member(), settings.controllers());
    goBetween = new GoBetween(ports, uplink::sendDirectly);
    executors = new Executors(launcher, settings, this::heartbeat);
  }

  public void start() {
    executors.startSpare();
    mark.load(
        () -> {
          peers.listen();
          heartbeat();
          Ticks.every(ports.scheduler(), this::tick);
        });
  }

  private void tick() {
    peers.tick(settings.controllers());
    executors.tick();
    goBetween.tick();
    if (uplink.tick()) {
      heartbeat();
    }
  }

  private void heartbeat() {
    uplink.send(
        new Message.Heartbeat(
            settings.member(),
            ports.network().identity(),
            ++beats,
            settings.pid(),
            settings.stateDirectory(),
            executors.processes(),
            mark.seen(),
            executors.progress(),
            Stream.concat(replicator.reports().stream(), store.missing().stream()).toList(),
            mark.writeProblem()));
  }

  private void directed(Message.Directive directive) {
    if (!uplink.isCurrent(directive) || !mark.advanceTo(directive.mark())) {
      return;
    }
    uplink.follow(directive);
    executors.directed(directive);
    store.sweep(directive);
    replicator.follow(directive.replicaTasks());
  }

  private final class Listener implements Peers.Listener {
    @Override
    public void received(Connection from, Message message, Payload payload) {
      switch (message) {
        case Message.Directive directive -> {
          uplink.heardFrom(directive.leader());
          directed(directive);
        }
        case Message.Directives(List<Message.Directive> directives) ->
            directives.forEach(goBetween::passOn);
        case Message.Heartbeat heartbeat -> goBetween.received(from, heartbeat);
        case Message.Presence presence -> uplink.heardFrom(presence.controller().address());
        case Message.Summons(String controller) -> {
          uplink.summonedBy(controller);
          heartbeat();
        }
        case Message.Fetch fetch -> store.received(from, fetch);
        case Message.Fetched fetched -> store.received(fetched, payload);
        case Message.Ask(long id, Request.ReadReplica read) ->
            tables.answer(read, reply -> Peers.reply(from, new Message.Answer(id, reply)));
        case Message.Ask(long id, Request.Log request) -> {
          uplink.keepLines();
          log.answer(request, reply -> Peers.reply(from, new Message.Answer(id, reply)));
        }
        case Message.Hello _,
            Message.Envelope _,
            Message.Detour _,
            Message.Seek _,
            Message.Offer _,
            Message.Heartbeats _,
            Message.Ask _,
            Message.Answer _ ->
            LOG.debug("a worker has no use for a {}", message.getClass().getSimpleName());
      }
    }

    @Override
    public void lost(String address, boolean refused) {

      store.lost(address);
    }

    @Override
    public void closed(Connection connection) {
      goBetween.closed(connection);
    }
  }

  /** Takes what this worker's go-betweens bring back. */
  private final class SideListener implements Peers.Listener {
    @Override
    public void received(Connection from, Message message, Payload payload) {
      if (message instanceof Message.Directives(List<Message.Directive> directives)) {
        directives.forEach(WorkerNode.this::directed);
      }
    }

    @Override
    public void lost(String address, boolean refused) {}
  }
}
