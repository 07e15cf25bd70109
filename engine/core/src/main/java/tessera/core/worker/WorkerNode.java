package tessera.core.worker;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.process.LogFile;
import tessera.core.published.ShardServer;
import tessera.core.rpc.Peers;
import tessera.core.spi.Environment;
import tessera.core.spi.Launcher;
import tessera.core.store.FileCopier;
import tessera.core.store.WorkerStore;
import tessera.core.task.Ticks;
import tessera.core.upgrade.WitnessFiles;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Network.Connection;

/**
 * A worker process. It sends heartbeats to every controller, keeps checkpoint files on its disk,
 * and starts an executor for each job. It runs no job code. There is no protocol for joining: a
 * heartbeat is enough. Runs on the event loop.
 */
public final class WorkerNode {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);

  private final Environment environment;
  private final WorkerSettings settings;
  private final Peers peers;

  private final WorkerStore store;
  private final FileCopier copier;
  private final ShardServer tables;
  private final HighWaterMark highWaterMark;
  private final WitnessFiles formerCopies;
  private final LogFile log;
  private final Profiles profiles;
  private final Executors executors;
  private final HeartbeatSender heartbeats;
  private final HeartbeatRelay heartbeatRelay;
  private final Notice notice;
  private long beats;

  public WorkerNode(Environment environment, Launcher launcher, WorkerSettings settings) {
    this.environment = environment;
    notice = new Notice(environment.scheduler());
    this.settings = settings;
    peers = new Peers(environment.scheduler(), environment.network(), new Listener());

    store = new WorkerStore(environment, peers.requests, settings.stateDirectory());
    copier =
        new FileCopier(environment.scheduler(), store, settings.member().name(), this::heartbeat);
    tables = new ShardServer(environment.scheduler(), store);
    highWaterMark =
        new HighWaterMark(
            environment,
            settings.stateDirectory(),
            settings.member().incarnation(),
            this::heartbeat);
    formerCopies = new WitnessFiles(environment, settings.stateDirectory());
    log = new LogFile(environment, settings.stateDirectory());
    Network outbound = environment.network().withoutAddress();
    Peers side = new Peers(environment.scheduler(), outbound, this::receivedFromRelay);
    heartbeats = new HeartbeatSender(peers, side, settings.member(), settings.controllers());
    heartbeatRelay = new HeartbeatRelay(environment, heartbeats::sendDirectly);
    executors = new Executors(environment.scheduler(), launcher, settings, this::heartbeat);
    profiles = new Profiles(environment.scheduler(), launcher, executors::pidOf);
  }

  public void start() {
    executors.startSpare();
    highWaterMark.load(
        () -> {
          peers.listen();
          heartbeat();
          Ticks.every(environment.scheduler(), this::tick);
        });
  }

  /** Hands over what it can within the grace, and then tells {@code exit} why it should end. */
  public void leave(Duration grace, Consumer<Departure> exit) {
    notice.give(grace, exit);
  }

  private void tick() {
    notice.tick();
    peers.tick(heartbeats.controllers());
    peers.requests.tick();
    executors.tick();
    store.tick();
    highWaterMark.tick();
    heartbeatRelay.tick();
    if (heartbeats.tick()) {
      heartbeat();
    }
  }

  private void heartbeat() {
    notice.sending(++beats);
    heartbeats.send(
        new Message.Heartbeat(
            settings.member(),
            environment.network().identity(),
            beats,
            settings.pid(),
            settings.stateDirectory(),
            executors.processes(),
            highWaterMark.seen(),
            highWaterMark.confirmed(),
            highWaterMark.disk(),
            executors.progress(),
            Stream.concat(copier.reports().stream(), store.missing().stream()).toList(),
            store.readProblem().isEmpty() ? highWaterMark.writeProblem() : store.readProblem(),
            notice.graceMillis(),
            heartbeats.leaderlessMillis(),
            environment.disk().machine(),
            environment.disk().space()));
  }

  private void directed(Message.Directive directive) {
    if (!heartbeats.isCurrent(directive)
        || !highWaterMark.advanceTo(directive.version(), directive.confirmed())) {
      return;
    }
    heartbeats.follow(directive);
    executors.directed(directive);
    store.sweep(directive);
    copier.follow(directive);
    notice.follow(directive);
  }

  private final class Listener implements Peers.Listener {
    @Override
    public void received(Connection from, Message message, Payload payload) {
      switch (message) {
        case Message.Directive directive -> {
          heartbeats.heardFrom(directive.leader());
          directed(directive);
        }
        case Message.Directives(List<Message.Directive> directives) ->
            directives.forEach(heartbeatRelay::passOn);
        case Message.Heartbeat heartbeat -> heartbeatRelay.received(from, heartbeat);
        case Message.ControllerHeartbeat standby -> {
          heartbeats.learnOf(standby.all());
          heartbeats.heardFrom(standby.controller().address());
        }
        case Message.HeartbeatProbe(String controller) -> {
          heartbeats.probedBy(controller);
          heartbeat();
        }

        case Message.ClientRequest(long id, Request.ReadRange read) -> store.serve(from, id, read);
        case Message.ClientRequest(long id, Request.AppendRange append) ->
            store.append(append, reply -> Peers.reply(from, new Message.ClientReply(id, reply)));
        case Message.ClientRequest(long id, Request.ReadShard read) ->
            tables.answer(read, reply -> Peers.reply(from, new Message.ClientReply(id, reply)));
        case Message.ClientRequest(long id, Request.Log request) -> {
          heartbeats.keepConnections();
          log.answer(request, reply -> Peers.reply(from, new Message.ClientReply(id, reply)));
        }
        case Message.ClientRequest(long id, Request.Profile request) -> {
          heartbeats.keepConnections();
          Peers.reply(from, new Message.ClientReply(id, profiles.answer(request)));
        }
        case Message.ClientRequest(long id, Request.OfWitness request) -> {
          heartbeats.keepConnections();
          formerCopies.answer(
              request, reply -> Peers.reply(from, new Message.ClientReply(id, reply)));
        }
        case Message.ClientRequest(long id, Request.SaveMark save) -> {
          heartbeats.keepConnections();
          Consumer<Reply> leader = reply -> Peers.reply(from, new Message.ClientReply(id, reply));
          if (save.worker().equals(settings.member())) {
            highWaterMark.save(save.version(), leader);
          } else {
            leader.accept(Reply.error("that process has ended"));
          }
        }
        case Message.ClientRequest(long id, Request.ReadJar read) ->
            formerCopies.answer(
                read, reply -> Peers.reply(from, new Message.ClientReply(id, reply)));
        case Message.Hello _,
            Message.Envelope _,
            Message.Detour _,
            Message.DetourRequest _,
            Message.DetourOffer _,
            Message.Heartbeats _,
            Message.ClientRequest _,
            Message.ClientReply _,
            Message.AnyOwnerRequest _,
            Message.ForwardedRequest _ ->
            LOG.debug("a worker has no use for a {}", message.getClass().getSimpleName());
      }
    }

    @Override
    public void closed(Connection connection) {
      heartbeatRelay.closed(connection);
    }
  }

  /** Takes what this worker's heartbeat relays bring back. */
  private void receivedFromRelay(Connection relay, Message message, Payload payload) {
    if (message instanceof Message.Directives(List<Message.Directive> directives)) {
      directives.forEach(this::directed);
    }
  }
}
