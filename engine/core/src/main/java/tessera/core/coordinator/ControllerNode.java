package tessera.core.coordinator;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.driver.DriverMessage;
import tessera.core.health.FailureDetector;
import tessera.core.jar.JarStore;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.process.LogFile;
import tessera.core.process.ProcessPool;
import tessera.core.records.ReadLease;
import tessera.core.rpc.Peers;
import tessera.core.rpc.Permissions;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.spi.Environment;
import tessera.core.spi.Launcher;
import tessera.core.spi.MetadataStore;
import tessera.core.store.Holders;
import tessera.core.store.ReadRelay;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Network.Connection;

/**
 * A controller process. It receives workers' heartbeats even as a standby, so that it knows the
 * workers as soon as it is elected. While it leads, it has a {@link Leader}. It runs no job code:
 * drivers and sidecars do. Runs on the event loop.
 */
public final class ControllerNode {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);

  /** One for the job that is running, and one for the next to be admitted. */
  private static final int IDLE_DRIVERS = 2;

  private static final int HOLD_TICKS = Ticks.PER_SECOND / 2;
  private static final int RESIGN_TICKS = 15 * Ticks.PER_SECOND;

  // What outlasts a term, and so is lent to each leader.
  /** Each holds a chunk of 128 KiB. */
  private static final int MOST_RELAYED_READS = 64;

  final Environment environment;
  final ControllerSettings settings;
  final ShuffleSettings shuffleSettings;
  final Peers peers;
  final TickClock clock = new TickClock();
  final FailureDetector failureDetector = new FailureDetector();
  final Controllers controllers;
  final ProcessPool drivers;
  final JarStore jars;
  final ControllerDisk disk;
  final Holders holders;
  final QuorumParticipant quorumParticipant;
  final LastLed lastLed;
  final ReadLease readLease;

  private final LogFile log;
  private final ReadRelay reads;
  private final Sidecars sidecars;

  /** Present from the election on. It then makes the leader. */
  private @Nullable Takeover takeover;

  private long electedTick;

  /**
   * Requests that came during the takeover. Sending them elsewhere would usually only delay them.
   */
  private final Queue<Runnable> held = new ArrayDeque<>();

  private @Nullable Leader leader;
  private final OpenRequests open = new OpenRequests(this::isJob);
  private long termsLed;
  private int unfitTicks;

  /**
   * Creates a controller that starts as a standby.
   *
   * @param quorumParticipant until this first votes, the others do not list the controller, because
   *     a rolling restart moves on to the next controller as soon as this one is listed
   */
  public ControllerNode(
      Environment environment,
      Launcher launcher,
      ControllerSettings settings,
      ShuffleSettings shuffleSettings,
      QuorumParticipant quorumParticipant) {
    this.environment = environment;
    this.settings = settings;
    this.quorumParticipant = quorumParticipant;
    this.shuffleSettings = shuffleSettings;
    peers = new Peers(environment.scheduler(), environment.network(), new Listener());
    log = new LogFile(environment, settings.stateDirectory());
    lastLed = new LastLed(environment, settings.stateDirectory());
    readLease = new ReadLease(environment);
    reads = new ReadRelay(peers.requests, MOST_RELAYED_READS);

    drivers = new ProcessPool(launcher, Optional.of(DriverMessage.OPTIONS), IDLE_DRIVERS);
    sidecars = new Sidecars(launcher);
    disk = new ControllerDisk(environment, settings, peers.requests, this::reportDisk);
    controllers = new Controllers(this, quorumParticipant);
    holders = new Holders(failureDetector, controllers::disks);
    jars = new JarStore(environment, settings.stateDirectory(), peers.requests, this::holdersOf);
  }

  private List<String> holdersOf(String digest) {
    List<String> keepers = leader == null ? List.of() : leader.formerJars.keepers();
    return Stream.concat(controllers.holdersOf(digest, 0).stream(), keepers.stream()).toList();
  }

  private void reportDisk() {
    if (leader != null) {
      leader.heard(disk.report());
    } else {
      controllers.sendNow(disk.report());
    }
  }

  /** Sends a leader's directive to a controller's disk, which may be its own. */
  void direct(Member holder, Message.Directive directive) {
    if (holder.address().equals(environment.network().address())) {
      disk.follow(directive);
    } else {
      peers.send(holder.address(), directive);
    }
  }

  private boolean isJob(String name) {
    return leader != null && leader.jobs.named(name).isPresent();
  }

  boolean isDrained(Member worker) {
    return leader != null && leader.health.isDrained(worker);
  }

  List<Long> childPids() {
    return Stream.concat(drivers.pids().stream(), sidecars.pids().stream()).toList();
  }

  public void start() {
    drivers.startSpare();
    peers.listen();
    lastLed.start();
    Ticks.every(environment.scheduler(), this::tick);
  }

  /** This controller has been elected. It takes over every job in the metadata store. */
  public void lead(MetadataStore metadata) {
    standBy();
    LOG.info("leading in term {}", metadata.term());
    long author = settings.incarnation() + ++termsLed;
    takeover = new Takeover(this, metadata, author, this::begin);
    electedTick = clock.now();
    takeover.start();
  }

  private void begin(Term term, RollbackCheck check) {
    if (leader != null) {
      leader.close();
    }
    leader = new Leader(this, term, check);
    releaseHeld();
  }

  /** This controller may no longer be the leader. */
  public void standBy() {
    if (takeover != null) {
      takeover.close();
      takeover = null;
    }
    if (leader != null) {
      LOG.info("standing by");
      leader.close();
      leader = null;
    }
    releaseHeld();
  }

  /** Whether it leads, but hears from no worker and from no other controller. */
  public boolean leadsNobody() {
    return takeover != null && failureDetector.names().isEmpty() && !controllers.hearsOthers();
  }

  public ControllerView view() {
    return controllers.view();
  }

  public boolean hasStandbys() {
    return settings.controllers().size() > 1;
  }

  /** Whether a majority of the controllers is voting and has no problem, even without this one. */
  public boolean isReplaceable() {
    return controllers.soundOthers() >= controllers.majority();
  }

  /** Whether another controller is answering, reaches its ensemble, and has no problem. */
  public boolean hearsASoundController() {
    return controllers.soundOthers() > 0;
  }

  /** What keeps it from saving records, in words that follow its name; or empty. */
  String recordProblem() {
    return takeover == null ? "" : takeover.problem();
  }

  private void tick() {
    clock.advance(environment.scheduler().nowNanos());
    peers.requests.tick();
    List<Member> silent = failureDetector.tick();
    if (failureDetector.names().size() > shuffleSettings.mostHeardDirectly()) {
      silent.forEach(worker -> peers.hangUp(worker.address()));
      // It has no connection to most workers, and one may be slow to open.
      peers.tick(controllers.addresses);
    }
    Message probe = new Message.HeartbeatProbe(environment.network().address());
    failureDetector.workersToProbe().forEach(worker -> peers.send(worker, probe));
    Optional<Message.SidecarJobs> sidecarJobs =
        Optional.ofNullable(leader).flatMap(Leader::sidecarJobs);
    Optional<Message.JarsInUse> jarsInUse = Optional.ofNullable(leader).flatMap(Leader::jarsInUse);
    jarsInUse.ifPresent(jars::follow);
    jars.tick();
    disk.tick();
    if (leader != null) {
      reportDisk();
    }
    controllers.tick(leader != null, sidecarJobs, jarsInUse);
    if (sidecarJobs.isPresent() || controllers.hearsALeader()) {
      lastLed.tick();
    }
    readLease.tick(settings.defaultStore().get(), settings.recordsName());
    sidecarJobs.ifPresent(sidecars::follow);
    sidecars.tick();
    drivers.tick();
    if (takeover != null) {
      takeover.tick();
      if (clock.now() - electedTick >= HOLD_TICKS) {
        releaseHeld();
      }
    }
    if (leader != null) {
      leader.tick();
    }
    resignIfUnfit();
  }

  /** Why no job could run under this controller, or empty. */
  String unfitness() {
    return failureDetector.names().isEmpty()
        ? "it hears no worker"
        : drivers.cannotStart() ? "it cannot start a driver" : "";
  }

  /** Only if the others are fit, so that a fault which all of them have causes no elections. */
  private void resignIfUnfit() {
    boolean unfit = takeover != null && !unfitness().isEmpty() && controllers.othersAreFit();
    unfitTicks = unfit ? unfitTicks + 1 : 0;
    if (unfitTicks == RESIGN_TICKS) {
      unfitTicks = 0;
      LOG.warn("another controller is to lead, since {}", unfitness());
      quorumParticipant.resign();
    }
  }

  private Message.ControllerHeartbeat controllerHeartbeat() {
    return new Message.ControllerHeartbeat(
        controllers.self(leader != null),
        controllers.addresses,
        List.of(),
        quorumParticipant.isVoting(),
        true,
        unfitness().isEmpty(),
        Map.of(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  private void heard(Connection from, Message.Heartbeat heartbeat) {
    boolean known = failureDetector.heard(heartbeat);
    Optional<Message.Directive> directive =
        known && leader != null ? leader.heard(heartbeat) : Optional.empty();
    Peers.reply(from, directive.isPresent() ? directive.get() : controllerHeartbeat());
  }

  private void heard(Connection from, Message.Heartbeats batch) {
    List<Message.Directive> directives = new ArrayList<>();
    for (Message.Heartbeat heartbeat : batch.heartbeats()) {
      if (failureDetector.heardThrough(batch.heartbeatRelay(), heartbeat) && leader != null) {
        leader.heard(heartbeat).ifPresent(directives::add);
      }
    }
    batch.refusing().forEach(worker -> failureDetector.refused(batch.heartbeatRelay(), worker));
    if (!directives.isEmpty()) {
      Peers.reply(from, new Message.Directives(directives));
    }
  }

  private void asked(Connection from, Identity asker, boolean anyOwner, Message.ClientRequest ask) {
    Requester who = Requester.of(asker, anyOwner);
    Request request = ask.request();
    long id = ask.id();
    Consumer<Reply> client = reply -> answer(from, id, reply);
    Optional<Reply> refusal = Permissions.refusal(asker.role(), request);
    if (refusal.isPresent()) {
      client.accept(refusal.get());
    } else if (request instanceof Request.Log own && own.node().equals(settings.name())) {
      open.admit(from, asker, request, client, admitted -> log.answer(own, admitted));
    } else if (request instanceof Request.Profile own && own.worker().equals(settings.name())) {
      client.accept(Reply.badInput(own.worker() + " is not a worker"));
    } else if (request instanceof Request.ReadRange read && isOwn(read)) {
      disk.serve(from, id, read.direct());
    } else if (request instanceof Request.ReadRange read && isHolderAt(read.onward())) {
      reads.serve(from, id, read);
    } else if (request instanceof Request.ReadJar read && asker.isNode()) {
      jars.answer(read, client);
    } else if (leader == null && takeover != null && clock.now() - electedTick < HOLD_TICKS) {
      open.admit(
          from,
          asker,
          request,
          client,
          admitted -> held.add(() -> answerHeld(asker, who, request, admitted)));
    } else if (leader == null) {
      client.accept(new Reply.NotLeader(controllers.problem(), controllers.addresses));
    } else if (!asker.isNode() && leader.revocations.serials().contains(asker.serial())) {
      client.accept(replyToRevoked(from, asker));
    } else if (request instanceof Request.Drain(String worker)
        && takeover != null
        && takeover.drain(worker)) {
      client.accept(new Reply.Accepted());
    } else {
      Leader leading = leader;
      Consumer<Consumer<Reply>> handler =
          to ->
              open.admit(
                  from,
                  asker,
                  request,
                  leading.requestMeter.counting(request, to),
                  admitted -> leading.answer(request, who, admitted));
      leading.admitCopy(from, ask, client, handler);
    }
  }

  private boolean isOwn(Request.ReadRange read) {
    return read.onward().isEmpty() || read.onward().equals(environment.network().address());
  }

  private boolean isHolderAt(String address) {
    return holders.addresses().containsValue(address);
  }

  /** The network would throw at a frame that is too long, and so end this process. */
  static void answer(Connection to, long id, Reply reply) {
    ByteBuffer frame = Frames.head(new Message.ClientReply(id, reply));
    if (frame.remaining() > Network.MAX_FRAME_BYTES) {
      String why =
          "the answer takes %d MiB, which is too much to send".formatted(frame.remaining() >> 20);
      frame = Frames.head(new Message.ClientReply(id, new Reply.OutcomeUnknown(why)));
    }
    to.send(frame, ByteBuffer.allocate(0));
  }

  private void answerHeld(Identity asker, Requester who, Request request, Consumer<Reply> client) {
    if (leader == null) {
      client.accept(new Reply.NotLeader(controllers.problem(), controllers.addresses));
    } else if (!asker.isNode() && leader.revocations.serials().contains(asker.serial())) {
      client.accept(new Reply.Busy());
    } else {
      leader.answer(request, who, leader.requestMeter.counting(request, client));
    }
  }

  private void releaseHeld() {
    while (!held.isEmpty()) {
      held.remove().run();
    }
  }

  private static Reply replyToRevoked(Connection from, Identity asker) {
    // Its connection is closed once the revocation is recorded. It may have new credentials by
    // then, so it is to ask again.
    if (from.peer().equals(Optional.of(asker))) {
      return new Reply.Busy();
    }
    // The controller that forwarded the request has not heard of the revocation yet.
    return Reply.error("these credentials were revoked");
  }

  private final class Listener implements Peers.Listener {
    @Override
    public void received(Connection from, Message message, Payload payload) {
      switch (message) {
        case Message.Heartbeat heartbeat -> heard(from, heartbeat);
        case Message.Heartbeats batch -> heard(from, batch);
        case Message.ClientRequest ask ->
            from.peer().ifPresent(asker -> asked(from, asker, false, ask));
        case Message.AnyOwnerRequest(var ask) ->
            from.peer().ifPresent(asker -> asked(from, asker, true, ask));
        case Message.ForwardedRequest forwarded ->
            asked(from, forwarded.client(), forwarded.anyOwner(), forwarded.request());

        case Message.ControllerHeartbeat controllerHeartbeat -> {
          controllers.heard(controllerHeartbeat);
          controllerHeartbeat.jarsInUse().ifPresent(jars::follow);
          controllerHeartbeat.sidecars().ifPresent(sidecars::follow);
          if (leader != null) {
            controllerHeartbeat.disk().ifPresent(leader::heard);
          }
        }
        case Message.Directive directive -> disk.follow(directive);
        case Message.Envelope envelope -> {
          if (leader != null) {
            leader.received(from, envelope);
          }
        }
        case Message.Hello _,
            Message.Detour _,
            Message.DetourRequest _,
            Message.DetourOffer _,
            Message.Directives _,
            Message.ClientReply _,
            Message.HeartbeatProbe _ ->
            LOG.debug("a controller has no use for a {}", message.getClass().getSimpleName());
      }
    }

    @Override
    public void lost(String address, boolean refused) {

      if (refused) {
        failureDetector.refused(address);
        controllers.refused(address);
      } else if (failureDetector.expectsConnectionFrom(address)) {
        // A closed connection proves nothing, so dial again. If that connection closes unanswered
        // too (refused, or timed out), the worker is taken for dead.
        environment.scheduler().post(() -> peers.send(address, controllerHeartbeat()));
      }
      if (leader != null) {
        leader.lost(address);
      }
    }
  }
}
