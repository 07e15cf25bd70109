package tessera.core.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.Fork;
import tessera.core.metadata.KnownDisks;
import tessera.core.metadata.RollbackMarks;
import tessera.core.metadata.Term;
import tessera.core.records.RecordCheck;
import tessera.core.records.RecordSettings;
import tessera.core.spi.MetadataStore;
import tessera.core.task.Ticks;
import tessera.core.upgrade.MissingStoreCopies;
import tessera.core.upgrade.WitnessRecords;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;

/**
 * Brings an elected controller to where it may act. Runs on the event loop.
 *
 * <pre>
 * gathering {@link WitnessRecords} --> checking --> recording --its first write is done--> leading
 *                                         `--a worker has seen a later record--> halted
 * any of these --the {@link RecordCheck} changes the records--> another takeover
 * </pre>
 *
 * <p>Checking ends once the {@link DiskCheck} awaits nobody, however long that takes, or an
 * operator accepts the records. A leader that waits writes nothing, and only tells clients why it
 * waits.
 *
 * <p>Nothing is done in a term before its first write. So every stamp is of a term in the lineage,
 * and what the term inherited is saved before any file is deleted because of it. A store that is in
 * another format, or older than a worker has seen, gets no new version: its leader only tells
 * clients why it does nothing.
 */
final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  /** A shorter wait is not worth reporting. */
  private static final int REPORT_TICKS = 3 * Ticks.PER_SECOND;

  private final ControllerNode node;
  private final MetadataStore store;
  private final RecordCheck records;
  private final long author;
  private final BiConsumer<Term, RollbackCheck> begin;
  private final WitnessRecords upgrade;

  /** A heartbeat from before the election may be older than the worker's mark. */
  private final Map<Member, Long> beatsBefore = new HashMap<>();

  private final Map<String, Heartbeat> lastHeard = new TreeMap<>();
  private final Set<String> drained = new HashSet<>();
  private boolean accepted;
  private boolean halted;
  private Wait awaited = Wait.NONE;
  private @Nullable Term checking;
  private @Nullable RollbackCheck waiting;
  private @Nullable DiskRecorder recorder;
  private int ticks;
  private boolean closed;

  /** Whom a leader waits for. */
  private record Wait(boolean operator, List<String> workers) {
    static final Wait NONE = new Wait(false, List.of());
  }

  /**
   * Prepares the takeover.
   *
   * @param author a number that no other term has had
   * @param begin makes a leader, in place of one that only waited
   */
  Takeover(
      ControllerNode node,
      MetadataStore metadata,
      long author,
      BiConsumer<Term, RollbackCheck> begin) {
    this.node = node;
    ControllerSettings settings = node.settings;
    var recordSettings =
        new RecordSettings(
            settings.cluster(),
            settings.recordsName(),
            settings.defaultStore(),
            settings.markedStore(),
            settings.stateDirectory(),
            author,
            node.clock::now,
            node.readLease,
            this::everHeard);
    records = new RecordCheck(node.environment, metadata, recordSettings, node::lead);
    store = records.metadata();
    this.author = author;
    this.begin = begin;
    node.failureDetector.heartbeats().forEach(each -> beatsBefore.put(each.worker(), each.beat()));
    upgrade =
        new WitnessRecords(
            store,
            node.peers.requests,
            node.failureDetector::heartbeats,
            node.quorumParticipant::disks,
            this::isGivenUp,
            entries -> checking = termOf(entries));
  }

  void start() {
    records.tick();
    upgrade.start();
    check();
  }

  void tick() {
    records.tick();
    List<String> witnesses = upgrade.tick();
    Wait wait = witnesses.isEmpty() ? check() : new Wait(false, witnesses);
    if (++ticks >= REPORT_TICKS && !wait.equals(awaited)) {
      awaited = wait;
      report();
    }
    if (recorder != null) {
      recorder.tick(
          node.quorumParticipant.disks(), node.failureDetector.heartbeats(), node::isDrained);
    }
  }

  private Term termOf(Map<String, byte[]> entries) {
    var marks =
        new RollbackMarks(node.environment.scheduler(), node.peers.requests, this::connected);
    return new Term(store, entries, author, marks);
  }

  /** Ends the checking if it can, and otherwise returns who is awaited. */
  private Wait check() {
    Term term = checking;
    if (term == null) {
      return Wait.NONE;
    }
    List<Heartbeat> heard = node.failureDetector.heartbeats();
    if (term.incompatibility().isEmpty() && !agreesWithStore(term)) {
      return Wait.NONE;
    }
    if (term.incompatibility().isPresent() || heard.stream().anyMatch(term::isBehind)) {
      checking = null;
      halted = true;
      lead(term);
      return Wait.NONE;
    }
    int count = node.controllers.addresses.size();
    DiskCheck disks = DiskCheck.of(term, node.quorumParticipant, count, heardSinceElection());
    List<String> unheard = disks.workers().stream().filter(name -> !isGivenUp(name)).toList();
    Wait wait =
        new Wait((disks.needsOperator() && !accepted) || records.doubt().isPresent(), unheard);
    // The first write must name a majority of the disks, or the next leader would be in doubt.
    int voting = node.quorumParticipant.disks().size();
    if (wait.equals(Wait.NONE) && (voting == 0 || voting > count / 2)) {
      checking = null;
      // No later leader is to await the disks that were given up or replaced.
      KnownDisks known =
          term.inherited(KnownDisks.KEY, KnownDisks.class)
              .filter(_ -> disks.intact())
              .orElse(KnownDisks.NONE);
      record(term, known, heard.stream().mapToLong(it -> it.seen().term()).max().orElse(0));
    }
    return wait;
  }

  private boolean agreesWithStore(Term term) {
    if (!records.isNeeded()) {
      return true;
    }
    int count = node.controllers.addresses.size();
    int voting = node.quorumParticipant.disks().size();
    if (voting > 0 && voting <= count / 2) {
      return false;
    } else if (Fork.mayBeCopy(term, forkSigns())) {
      return records.mayProceed(RecordCheck.Disks.COPIED);
    }
    boolean intact = DiskCheck.of(term, node.quorumParticipant, count, List.of()).intact();
    return records.mayProceed(
        intact ? RecordCheck.Disks.INTACT : RecordCheck.Disks.MAY_LACK_WRITES);
  }

  private Fork.Signs forkSigns() {
    QuorumParticipant member = node.quorumParticipant;
    return new Fork.Signs(member.disks(), member.outsideServers(), member.wasCopiedBeforeUpgrade());
  }

  private boolean isGivenUp(String worker) {
    return accepted || drained.contains(worker);
  }

  /** What a worker has shown still holds once it is silent. */
  private List<Heartbeat> everHeard() {
    node.failureDetector.heartbeats().forEach(each -> lastHeard.put(each.worker().name(), each));
    return List.copyOf(lastHeard.values());
  }

  private List<Heartbeat> heardSinceElection() {
    return node.failureDetector.heartbeats().stream()
        .filter(each -> each.beat() > beatsBefore.getOrDefault(each.worker(), -1L))
        .toList();
  }

  private void record(Term term, KnownDisks inherited, long followedTerm) {
    Term.Changes first = WitnessRecords.finish(term.addToLineage(followedTerm));
    Map<String, Long> voting = node.quorumParticipant.disks();
    if (!voting.isEmpty()) {
      KnownDisks known = inherited.with(voting, node.failureDetector.heartbeats());
      first
          .put(KnownDisks.KEY, KnownDisks.class, known)
          .then(() -> recorder = new DiskRecorder(term, known));
    }
    term.joinFork(forkSigns(), first);
    term.write(
        first,
        () -> {
          MissingStoreCopies.add(
              term, node.environment.scheduler(), node.settings.defaultStore().get());
          ImportedJobs.turnToStore(term, node.environment.scheduler());
          records.begin();
          lead(term);
        });
  }

  private void lead(Term term) {
    if (!closed) {
      begin.accept(term, new RollbackCheck(term, node.clock));
    }
  }

  /** On a large cluster those are the heartbeat relays. A new leader must open no connection. */
  private List<Heartbeat> connected() {
    return node.failureDetector.heartbeats().stream()
        .filter(each -> node.failureDetector.isHeardDirectly(each.worker()))
        .toList();
  }

  private void report() {
    if (awaited.equals(Wait.NONE)) {
      return;
    }
    LOG.warn("this controller {}", problem());
    if (waiting == null) {
      Term idle = termOf(store.initial());
      idle.end();
      waiting = new RollbackCheck(idle, node.clock);
      waiting.await(node.controllers.problem(), this::accept);
      begin.accept(idle, waiting);
    } else {
      waiting.await(node.controllers.problem(), this::accept);
    }
  }

  /** What holds this controller up, in words that follow its name; or empty. */
  String problem() {
    String workers = String.join(", ", awaited.workers);
    if (!records.problem().isEmpty()) {
      return records.problem();
    } else if ((awaited.operator || halted) && records.doubt().isPresent()) {
      return records.doubt().get();
    } else if (awaited.operator) {
      return "may lack confirmed records, since most of the controllers' state directories are empty or were copied. If you still have that state, put it back. Otherwise first start every worker that still has its disk%s. It waits for an operator to run \"tessera accept-records\""
          .formatted(workers.isEmpty() ? "" : " (not heard yet: " + workers + ")");
    }
    return workers.isEmpty()
        ? ""
        : "waits for %s, which may hold records that the controllers have lost, or know of some. Start every worker that still has its disk, named here or not. Only then, if one's disk is gone for good, say so with \"tessera drain NAME\""
            .formatted(workers);
  }

  private void accept() {
    records.accept();
    if (!accepted) {
      accepted = true;
      LOG.warn("an operator has accepted the records, though they may lack confirmed writes");
    }
  }

  /** Takes an operator's word that a worker's disk is gone. Returns whether it was awaited. */
  boolean drain(String worker) {
    if (awaited.workers.contains(worker) && drained.add(worker)) {
      LOG.warn("{} is awaited no longer, since an operator has drained it", worker);
    }
    return awaited.workers.contains(worker);
  }

  /** The term is over. */
  void close() {
    closed = true;
    records.close();
  }
}
