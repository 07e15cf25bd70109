package tessera.engine.node;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.checkpoint.PieceStore;
import tessera.engine.exchange.Peers;
import tessera.engine.exchange.Ticks;
import tessera.engine.membership.HighWaterMark;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Ports;
import tessera.engine.record.Term;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Plan;
import tessera.engine.wire.Request;

/**
 * A worker. It tells every controller that it is alive, and takes part in whatever epoch names it.
 * It never has to join or rejoin: a heartbeat is enough. Lives on the loop.
 */
public final class WorkerNode {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);
  private static final int RECONNECT_TICKS = 4 * Ticks.PER_SECOND;

  private final Ports ports;
  private final WorkerSettings settings;
  private final Peers peers;
  private final PieceStore store;
  private final HighWaterMark mark;
  private final LogFile log;
  private final Map<Long, WorkerJob> jobs = new TreeMap<>();
  private final Map<String, Integer> silentTicks = new TreeMap<>();
  private int heartbeatTicks = 1;
  private int ticksSinceHeartbeat;

  public WorkerNode(Ports ports, WorkerSettings settings) {
    this.ports = ports;
    this.settings = settings;
    peers = new Peers(ports.scheduler(), ports.network(), new Listener());
    store = new PieceStore(ports, peers, settings.stateDirectory());
    mark = new HighWaterMark(ports, settings.stateDirectory());
    log = new LogFile(ports, settings.stateDirectory());
    settings.controllers().forEach(address -> silentTicks.put(address, 0));
  }

  public void start() {
    mark.load(
        () -> {
          peers.listen();
          heartbeat();
          Ticks.every(ports.scheduler(), this::tick);
        });
  }

  private void tick() {
    peers.tick(settings.controllers());
    jobs.values().forEach(WorkerJob::tick);
    for (String controller : settings.controllers()) {
      if (silentTicks.merge(controller, 1, Integer::sum) % (RECONNECT_TICKS + heartbeatTicks)
          == 0) {
        peers.reset(controller);
      }
    }
    if (++ticksSinceHeartbeat >= heartbeatTicks) {
      heartbeat();
    }
  }

  private void heartbeat() {
    ticksSinceHeartbeat = 0;
    Message.Heartbeat heartbeat =
        new Message.Heartbeat(
            settings.member(),
            settings.pid(),
            settings.stateDirectory(),
            settings.starved(),
            mark.seen(),
            jobs.values().stream().map(WorkerJob::progress).toList());
    settings.controllers().forEach(controller -> peers.send(controller, heartbeat));
  }

  private void directed(Message.Directive directive) {
    if (!mark.advanceTo(directive.mark())) {
      return;
    }
    heartbeatTicks = directive.heartbeatTicks();
    for (long id : List.copyOf(jobs.keySet())) {
      WorkerJob job = Objects.requireNonNull(jobs.get(id));
      directive.about(id).ifPresent(job::directed);
      if (directive.about(id).isEmpty() && id < directive.horizon()) {
        job.leave();
        jobs.remove(id);
      }
    }
    store.sweep(directive);
  }

  private void received(Connection from, Message.Envelope envelope, Payload payload) {
    if (envelope.body().orElse(null) instanceof EpochMessage.Begin(Plan plan)) {
      int self = plan.members().indexOf(settings.member());
      if (self < 0 || Term.of(envelope.epoch()) < mark.seen().term()) {
        return;
      }
      boolean crowded =
          jobs.entrySet().stream()
              .anyMatch(other -> other.getKey() != plan.job() && other.getValue().lingers());
      jobs.computeIfAbsent(
              plan.job(), id -> new WorkerJob(ports, peers, store, id, this::heartbeat))
          .begin(plan, envelope.epoch(), self, crowded);
    }
    WorkerJob job = jobs.get(envelope.job());
    if (job != null) {
      job.received(from, envelope, payload);
    }
  }

  private final class Listener implements Peers.Listener {
    @Override
    public void received(Connection from, Message message, Payload payload) {
      switch (message) {
        case Message.Envelope envelope -> WorkerNode.this.received(from, envelope, payload);
        case Message.Directive directive -> {
          silentTicks.replace(directive.leader(), 0);
          directed(directive);
        }
        case Message.Presence presence -> silentTicks.replace(presence.controller().address(), 0);
        case Message.Fetch fetch -> store.received(from, fetch);
        case Message.Fetched fetched -> store.received(fetched, payload);
        case Message.Ask(long id, Request.Log request) ->
            log.answer(request, reply -> Peers.reply(from, new Message.Answer(id, reply)));
        case Message.Hello _,
            Message.Detour _,
            Message.Seek _,
            Message.Offer _,
            Message.Heartbeat _,
            Message.Ask _,
            Message.Answer _ ->
            LOG.debug("a worker has no use for a {}", message.getClass().getSimpleName());
      }
    }

    @Override
    public void lost(String address, boolean refused) {
      jobs.values().forEach(job -> job.lost(address));
      store.lost(address);
    }
  }
}
