package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.Fork;
import tessera.core.metadata.KnownDisks;
import tessera.core.metadata.RollbackMarks;
import tessera.core.metadata.Term;
import tessera.core.spi.MetadataStore;
import tessera.core.task.Ticks;
import tessera.core.upgrade.MissingStoreCopies;
import tessera.core.upgrade.UnnamedDisks;
import tessera.core.upgrade.WitnessRecords;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Message.MetadataVersion;

/**
 * Brings an elected controller to where it may act. Runs on the event loop.
 *
 * <pre>
 * gathering {@link WitnessRecords} --> checking --> recording --its first write is done--> leading
 *                                         `--a worker has seen a later record--> halted
 * </pre>
 *
 * <p>Checking ends once a majority of the controllers is seen to have their {@link KnownDisks}.
 * Failing that, the store may lack writes, and any one worker may be the only one that knows. So
 * every known worker is awaited, however long that takes, unless an operator drains it. One that is
 * back with an empty disk is spared that if this controller {@link
 * QuorumParticipant#missedNoWrite}. Either sign alone can mislead: a disk may be unmounted, and a
 * firewall may refuse connections. A leader that waits writes nothing, and only tells clients whom
 * it awaits.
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
  private final long author;
  private final BiConsumer<Term, RollbackCheck> begin;
  private final WitnessRecords upgrade;

  /** A heartbeat from before the election may be older than the worker's mark. */
  private final Map<Member, Long> beatsBefore = new HashMap<>();

  private final Set<String> drained = new HashSet<>();
  private List<String> awaited = List.of();
  private @Nullable Term checking;
  private @Nullable RollbackCheck waiting;
  private @Nullable DiskRecorder recorder;
  private int ticks;
  private boolean closed;

  /**
   * Prepares the takeover.
   *
   * @param author a number that no other term has had
   * @param begin makes a leader, in place of one that only waited
   */
  Takeover(
      ControllerNode node,
      MetadataStore store,
      long author,
      BiConsumer<Term, RollbackCheck> begin) {
    this.node = node;
    this.store = store;
    this.author = author;
    this.begin = begin;
    node.failureDetector.heartbeats().forEach(each -> beatsBefore.put(each.worker(), each.beat()));
    upgrade =
        new WitnessRecords(
            store,
            node.peers.requests,
            node.failureDetector::heartbeats,
            node.quorumParticipant::disks,
            drained::contains,
            entries -> checking = termOf(entries));
  }

  void start() {
    upgrade.start();
    check();
  }

  void tick() {
    List<String> witnesses = upgrade.tick();
    List<String> unheard = witnesses.isEmpty() ? check() : witnesses;
    if (++ticks >= REPORT_TICKS && !unheard.equals(awaited)) {
      awaited = unheard;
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

  /** Ends the checking if it can, and otherwise returns the workers that are awaited. */
  private List<String> check() {
    Term term = checking;
    if (term == null) {
      return List.of();
    }
    List<MetadataVersion> seen =
        node.failureDetector.heartbeats().stream().map(Heartbeat::seen).distinct().toList();
    if (term.incompatibility().isPresent() || seen.stream().anyMatch(term::isBehind)) {
      checking = null;
      lead(term);
      return List.of();
    }
    KnownDisks known = term.inherited(KnownDisks.KEY, KnownDisks.class).orElse(KnownDisks.NONE);
    Map<String, Long> voting = node.quorumParticipant.disks();
    int count = node.controllers.addresses.size();
    List<Heartbeat> heard = heardSinceElection();
    List<String> unheard = new ArrayList<>(UnnamedDisks.awaitedWorkers(term, voting, count, heard));
    if (known.mayLackWrites(voting, count)) {
      KnownDisks needed =
          node.quorumParticipant.missedNoWrite() ? known.withoutReplaced(heard) : known;
      unheard.addAll(needed.workersBesides(heard));
      // No later leader is to await those that were drained or replaced.
      known = KnownDisks.NONE;
    }
    unheard.removeAll(drained);
    if (!unheard.isEmpty()) {
      return unheard;
    }
    checking = null;
    record(term, known, seen.stream().mapToLong(MetadataVersion::term).max().orElse(0));
    return List.of();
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
    QuorumParticipant member = node.quorumParticipant;
    term.joinFork(
        new Fork.Signs(voting, member.outsideServers(), member.wasCopiedBeforeUpgrade()), first);
    term.write(
        first,
        () -> {
          MissingStoreCopies.add(
              term, node.environment.scheduler(), node.settings.defaultStore().get());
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
    if (awaited.isEmpty()) {
      return;
    }
    LOG.warn("this controller {}", problem());
    if (waiting == null) {
      Term idle = termOf(store.initial());
      idle.end();
      waiting = new RollbackCheck(idle, node.clock);
      waiting.await(node.controllers.problem());
      begin.accept(idle, waiting);
    } else {
      waiting.await(node.controllers.problem());
    }
  }

  /** What holds this controller up, in words that follow its name; or empty. */
  String problem() {
    return awaited.isEmpty()
        ? ""
        : "waits for %s, which may hold records that the controllers have lost, or know of some. Start every worker that still has its disk, named here or not. Only then, if one's disk is gone for good, say so with \"tessera drain NAME\""
            .formatted(String.join(", ", awaited));
  }

  /** Takes an operator's word that a worker's disk is gone. Returns whether it was awaited. */
  boolean drain(String worker) {
    if (awaited.contains(worker) && drained.add(worker)) {
      LOG.warn("{} is awaited no longer, since an operator has drained it", worker);
    }
    return awaited.contains(worker);
  }

  /** The term is over. */
  void close() {
    closed = true;
  }
}
