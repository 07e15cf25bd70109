package tessera.engine.node.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.assignment.Seating;
import tessera.engine.catalog.Catalog;
import tessera.engine.exchange.Tuning;
import tessera.engine.membership.Exclusions;
import tessera.engine.membership.Roster;
import tessera.engine.membership.SlowMachines;
import tessera.engine.node.LogFile;
import tessera.engine.port.Launcher;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Ports;
import tessera.engine.port.Records;
import tessera.engine.process.ProcessPool;
import tessera.engine.record.Term;
import tessera.engine.recovery.Cluster;
import tessera.engine.recovery.DriverMessage;
import tessera.engine.recovery.Leftovers;
import tessera.engine.task.Ticks;
import tessera.engine.transport.Forwarder;
import tessera.engine.transport.Peers;
import tessera.engine.wire.Identity;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Permissions;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;

/**
 * A controller. It always listens to workers, so that it knows them if it is elected, and has a
 * {@link Leader} while it leads. It runs no job's code: that is for its drivers and sidecars. Lives
 * on the loop.
 */
public final class ControllerNode {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);

  /** One for the job that is running, and one for the next to be admitted. */
  private static final int IDLE_DRIVERS = 2;

  private final Ports ports;
  private final ControllerSettings settings;
  private final Tuning tuning;
  private final Peers peers;
  private final LogFile log;
  private final Forwarder forwarder;
  private final Roster roster = new Roster();
  private final Controllers controllers;
  private final ProcessPool drivers;
  private final Sidecars sidecars;
  private @Nullable Leader leader;
  private OpenRequests open = new OpenRequests();
  private long termsLed;

  /**
   * Makes a controller that stands by.
   *
   * @param voter until this first votes, the others do not list the controller, because whoever
   *     restarts controllers in turn takes that as leave to go on
   */
  public ControllerNode(
      Ports ports, Launcher launcher, ControllerSettings settings, Tuning tuning, Voter voter) {
    this.ports = ports;
    this.settings = settings;
    this.tuning = tuning;
    peers = new Peers(ports.scheduler(), ports.network(), new Listener());
    log = new LogFile(ports, settings.stateDirectory());
    forwarder = new Forwarder(ports.scheduler(), peers);
    drivers = new ProcessPool(launcher, Optional.of(DriverMessage.OPTIONS), IDLE_DRIVERS);
    sidecars = new Sidecars(launcher);
    controllers = new Controllers(settings, ports.network(), peers, voter, this::childPids);
  }

  private List<Long> childPids() {
    return Stream.concat(drivers.pids().stream(), sidecars.pids().stream()).toList();
  }

  public void start() {
    drivers.startSpare();
    peers.listen();
    Ticks.every(ports.scheduler(), this::tick);
  }

  /** This controller has been elected. It takes over every job in the record. */
  public void lead(Records records) {
    standBy();
    LOG.info("leading in term {}", records.term());
    Term term = new Term(records, settings.incarnation() + ++termsLed);
    Exclusions exclusions = new Exclusions(roster);
    Cluster cluster =
        new Cluster(
            ports,
            peers,
            drivers,
            roster,
            exclusions,
            new SlowMachines(roster),
            new Seating(),
            term,
            new Leftovers(ports, term),
            new Catalog(term, roster, exclusions),
            tuning);
    leader = new Leader(cluster, controllers, forwarder);
  }

  /** This controller may no longer be the leader. */
  public void standBy() {
    if (leader != null) {
      LOG.info("standing by");
      leader.close();
      leader = null;
      // Some of that term's requests will never be answered.
      open = new OpenRequests();
    }
  }

  /** Whether it leads, but hears from no worker and from no other controller. */
  public boolean leadsNobody() {
    return leader != null && roster.names().isEmpty() && !controllers.hearsOthers();
  }

  private void tick() {
    List<Member> silent = roster.tick();
    if (roster.names().size() > tuning.mostHeardDirectly()) {
      silent.forEach(worker -> peers.hangUp(worker.address()));
      // It has no path of its own to most workers, and one may be slow to open.
      peers.tick(settings.controllers());
    }
    Message summons = new Message.Summons(ports.network().address());
    roster.summon().forEach(worker -> peers.send(worker, summons));
    Optional<Message.SidecarJobs> sidecarJobs =
        Optional.ofNullable(leader).flatMap(Leader::sidecarJobs);
    controllers.tick(leader != null, sidecarJobs);
    sidecarJobs.ifPresent(sidecars::follow);
    sidecars.tick();
    drivers.tick();
    if (leader != null) {
      leader.tick();
    }
  }

  private Message.Presence presence() {
    return new Message.Presence(controllers.self(leader != null), Optional.empty());
  }

  private void heard(Connection from, Message.Heartbeat heartbeat) {
    boolean known = roster.heard(heartbeat);
    Optional<Message.Directive> directive =
        known && leader != null ? leader.heard(heartbeat) : Optional.empty();
    Peers.reply(from, directive.isPresent() ? directive.get() : presence());
  }

  private void heard(Connection from, Message.Heartbeats bundle) {
    List<Message.Directive> directives = new ArrayList<>();
    for (Message.Heartbeat heartbeat : bundle.heartbeats()) {
      if (roster.heardThrough(bundle.goBetween(), heartbeat) && leader != null) {
        leader.heard(heartbeat).ifPresent(directives::add);
      }
    }
    bundle.refusing().forEach(worker -> roster.refused(bundle.goBetween(), worker));
    if (!directives.isEmpty()) {
      Peers.reply(from, new Message.Directives(directives));
    }
  }

  private void asked(Connection from, Identity asker, Message.Ask ask) {
    Request request = ask.request();
    long id = ask.id();
    Consumer<Reply> client = reply -> Peers.reply(from, new Message.Answer(id, reply));
    Optional<Reply> refusal = Permissions.refusal(asker.role(), request);
    if (refusal.isPresent()) {
      client.accept(refusal.get());
    } else if (request instanceof Request.Log own && own.node().equals(settings.name())) {
      open.admit(from, asker, request, client, admitted -> log.answer(own, admitted));
    } else if (leader == null) {
      client.accept(new Reply.NotLeader(controllers.problem()));
    } else {
      Leader leading = leader;
      open.admit(from, asker, request, client, admitted -> leading.asked(request, admitted));
    }
  }

  private final class Listener implements Peers.Listener {
    @Override
    public void received(Connection from, Message message, Payload payload) {
      switch (message) {
        case Message.Heartbeat heartbeat -> heard(from, heartbeat);
        case Message.Heartbeats bundle -> heard(from, bundle);
        case Message.Ask ask -> from.peer().ifPresent(asker -> asked(from, asker, ask));
        case Message.Answer answer -> forwarder.answered(answer);
        case Message.Presence presence -> {
          controllers.heard(presence.controller());
          presence.sidecars().ifPresent(sidecars::follow);
        }
        case Message.Envelope envelope -> {
          if (leader != null) {
            leader.received(from, envelope);
          }
        }
        case Message.Hello _,
            Message.Detour _,
            Message.Seek _,
            Message.Offer _,
            Message.Directive _,
            Message.Directives _,
            Message.Summons _,
            Message.Fetch _,
            Message.Fetched _ ->
            LOG.debug("a controller has no use for a {}", message.getClass().getSimpleName());
      }
    }

    @Override
    public void lost(String address, boolean refused) {
      if (refused) {
        roster.refused(address);
        controllers.refused(address);
      } else if (roster.expectsConnectionFrom(address)) {
        // A closed connection proves nothing, but a port that refuses the next one does.
        ports.scheduler().post(() -> peers.send(address, presence()));
      }
      if (leader != null) {
        leader.lost(address);
      }
    }
  }
}
