package tessera.core.metadata;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.Roster.Witness;
import tessera.core.rpc.RequestClient;
import tessera.core.spi.MetadataStore;
import tessera.core.spi.MetadataStore.Replica;
import tessera.core.spi.MetadataStore.Replicas;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Wire;

/**
 * Brings an elected controller to where it may act: its store has every write that was ever done,
 * and its term is recorded on three disks. It then keeps writes on three disks for the rest of the
 * term. Runs on the event loop.
 *
 * <pre>
 * elected --two controllers have run on since the store last named them-----------> recording
 *    `--otherwise--> asking the witnesses --none has more---------------------------^    |
 *                       `--one has a later copy--> writing that over the store------'    |
 *                                                    leading &lt;--its first write is done--'
 * </pre>
 *
 * <p>If two controllers have new disks, it waits for every witness on the {@link Roster}, however
 * long that takes, and until some workers have answered and no more are arriving. If the roster is
 * empty, any worker may have been the witness, so it waits for a copy or for an operator. If they
 * have only restarted, as after a loss of power, it waits for ten seconds, unless a worker has seen
 * more than the store has: a dead worker must not stop the cluster then.
 *
 * <p>A store that is in another format, or older than a worker has seen even with the witnesses'
 * copies, is not written to. Its leader only tells clients why it does nothing.
 */
public final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);
  private static final int RESTART_TICKS = 10 * Ticks.PER_SECOND;

  /**
   * After each worker's answer, for a witness that joined the roster since this store was written.
   */
  private static final int UNLISTED_TICKS = 5 * Ticks.PER_SECOND;

  private static final int KEYS_AT_ONCE = 500;

  /** By a worker of this name an operator says that no copy will come. */
  private static final String NO_COPY = "no-copy";

  /** The controller that was elected. */
  public interface Controller {
    /** The latest heartbeat of each live worker. */
    List<Heartbeat> workers();

    boolean isConnected(Member worker);

    /** False until a leader has begun. */
    boolean isDrained(Member worker);

    List<Member> drainedBefore(Term term);

    void begin(Term term);

    /** Closes the leader, if one has begun. */
    void end();
  }

  private final MetadataStore store;
  private final long author;
  private final RequestClient requests;
  private final Controller controller;
  private final Entries own;
  private @Nullable CopySearch search;
  private @Nullable Witnessing witnessing;
  private final Set<MetadataVersion> everSeen = new HashSet<>();
  private String awaited = "";
  private long answers;
  private int answeredTick;
  private boolean halted;
  private int ticks;
  private boolean closed;

  /** The author is a number that no other term has had. */
  public Takeover(MetadataStore store, long author, RequestClient requests, Controller controller) {
    this.store = store;
    this.author = author;
    this.requests = requests;
    this.controller = controller;
    own = new Entries(store.initial());
  }

  public void start() {
    Term plain = new Term(store, author);
    if (plain.incompatibility().isPresent()) {
      controller.begin(plain);
    } else if (store.replicas().isEmpty()) {
      record(plain, new Term.Changes());
    } else if (own.byKey().containsKey(Roster.KEY)) {
      search = new CopySearch(own, requests, this::decide);
      decide();
    } else {
      lead(own);
    }
  }

  public void tick() {
    ticks++;
    decide();
    if (witnessing != null) {
      witnessing.tick();
    }
  }

  private void decide() {
    CopySearch open = search;
    if (open == null || closed) {
      return;
    }
    Replicas replicas = store.replicas().orElseThrow();
    Map<String, Replica> voting = replicas.voting();
    if (own.roster().hasTwoOf(voting, Replica::equals)) {
      search = null;
      lead(own);
      return;
    }
    everSeen.addAll(seenByWorkers());
    boolean behind = !open.latest().include(everSeen);
    boolean suspect =
        behind
            || open.sawLater
            || !own.roster().hasTwoOf(voting, (was, is) -> was.disk() == is.disk());
    Roster roster = open.latest().roster();
    List<Heartbeat> workers = controller.workers();
    WitnessDisks disks = open.latest().witnessDisks();
    List<String> unheard = new ArrayList<>();
    for (Witness witness : roster.witnesses()) {
      List<Heartbeat> speakers =
          workers.stream().filter(worker -> roster.speaksFor(worker, witness, replicas)).toList();
      speakers.forEach(open::ask);
      if (speakers.stream().anyMatch(disks::isReplaced)) {
        unheard.add(witness.name() + " (not the one that runs now, which was replaced)");
      } else if (speakers.stream().noneMatch(worker -> open.hasAnswered(worker.worker()))) {
        unheard.add(witness.name());
      }
    }
    // Who votes is known only a moment after an election.
    if (suspect && ticks > 2) {
      workers.forEach(open::ask);
    }
    if (open.answers() > answers) {
      answers = open.answers();
      answeredTick = ticks;
    }
    boolean found = open.holder().isPresent() && !behind;
    if (!unheard.isEmpty() && (suspect || ticks < RESTART_TICKS)) {
      await(behind, unheard);
    } else if (own.roster().partial() && !found) {
      await(behind, own.roster().witnesses().stream().map(Witness::name).toList());
    } else if (suspect && answers == 0) {
      await(behind, List.of("the workers"));
    } else if ((suspect && ticks - answeredTick < UNLISTED_TICKS)
        || workers.stream().anyMatch(worker -> open.isFetchingFrom(worker.worker()))) {
      awaited = "";
    } else if (behind) {
      await(true, List.of("more workers"));
      halt();
    } else if (roster.witnesses().isEmpty()
        && roster.hasLostDisks(voting)
        && workers.stream().noneMatch(worker -> worker.worker().name().equals(NO_COPY))) {
      await(
          "waits for a worker with a copy of the records that the controllers may have lost. If the cluster had no workers, or they are gone for good, start one with --name "
              + NO_COPY);
    } else {
      search = null;
      controller.end();
      if (found) {
        adopt(open.latest(), open.holder().orElseThrow());
      } else {
        lead(own);
      }
    }
  }

  /** Begins a leader that only says what is wrong. The search goes on, and may yet replace it. */
  private void halt() {
    if (!halted) {
      Term term = new Term(store, author);
      halted = seenByWorkers().stream().anyMatch(term::isBehind);
      if (halted) {
        controller.begin(term);
      }
    }
  }

  private void await(boolean behind, List<String> workers) {
    await(
        "waits for %s, which may hold records that the controllers have lost%s. Start every worker that still has its disk, named here or not. Only then, if a worker is gone for good, start one with its --name and an empty state directory"
            .formatted(
                String.join(", ", workers), behind ? ": a worker has seen a later record" : ""));
  }

  private void await(String reason) {
    if (ticks >= 3 * Ticks.PER_SECOND && !reason.equals(awaited)) {
      awaited = reason;
      LOG.warn("this controller {}", reason);
    }
  }

  /**
   * Writes a copy over the store. That may take several writes, so the first marks the store as
   * partial, and only the last changes its version.
   */
  private void adopt(Entries copy, Heartbeat holder) {
    LOG.warn(
        "the controllers' records end at revision {}; catching up to {} from the copy on {}",
        own.head().revision(),
        copy.head().revision(),
        holder.worker().name());
    Roster partial = new Roster(Map.of(), List.of(Witness.of(holder)), true, 0, true);
    store.write(Map.of(Roster.KEY, Wire.encode(Roster.class, partial)), Set.of(), () -> {});
    List<String> last = List.of(Term.HEAD, Lineage.KEY, Roster.KEY, WitnessDisks.KEY);
    List<String> differing =
        Stream.concat(own.byKey().keySet().stream(), copy.byKey().keySet().stream())
            .distinct()
            .filter(key -> !last.contains(key))
            .filter(key -> !Arrays.equals(own.byKey().get(key), copy.byKey().get(key)))
            .toList();
    for (int i = 0; i < differing.size(); i += KEYS_AT_ONCE) {
      write(copy, differing.subList(i, Math.min(differing.size(), i + KEYS_AT_ONCE)), () -> {});
    }
    write(copy, last, () -> lead(copy));
  }

  private void write(Entries copy, List<String> keys, Runnable done) {
    Map<String, byte[]> puts = new TreeMap<>(copy.byKey());
    puts.keySet().retainAll(Set.copyOf(keys));
    Set<String> deletes = new TreeSet<>(keys);
    deletes.removeAll(puts.keySet());
    store.write(puts, deletes, done);
  }

  private void lead(Entries entries) {
    if (!closed) {
      awaited = "";
      witnessing = new Witnessing(entries);
      witnessing.begin();
    }
  }

  /**
   * Nothing is done in a term before its first write. So every stamp is of a term in the lineage,
   * and what the term inherited is on three disks before any file is deleted because of it.
   */
  private void record(Term term, Term.Changes changes) {
    List<MetadataVersion> seen = seenByWorkers();
    if (seen.stream().anyMatch(term::isBehind)) {
      controller.begin(term);
    } else {
      long followed = seen.stream().mapToLong(MetadataVersion::term).max().orElse(0);
      term.write(term.addToLineage(followed, changes), () -> controller.begin(term));
    }
  }

  private List<MetadataVersion> seenByWorkers() {
    return controller.workers().stream().map(Heartbeat::seen).distinct().toList();
  }

  /** What holds this controller up, in words that follow its name; or empty. */
  public String problem() {
    return Optional.ofNullable(witnessing).map(each -> each.witnessed.problem()).orElse(awaited);
  }

  public boolean isWitness(Member worker) {
    return witnessing != null && witnessing.witnessed.isWitness(worker);
  }

  /** Whether a controller that is behind could not find every record without the worker's disk. */
  public boolean reliesOn(Member worker) {
    return witnessing != null && witnessing.witnessed.reliesOn(worker);
  }

  /** The worker's drain has ended, so its disk may be erased at any time. */
  public void release(Member worker) {
    if (witnessing != null) {
      witnessing.choice.release(worker);
    }
  }

  /** The term is over. */
  public void close() {
    closed = true;
    if (witnessing != null) {
      witnessing.witnessed.close();
    }
  }

  /** A term of three controllers. */
  private final class Witnessing {
    final WitnessedStore witnessed;
    private final WitnessChoice choice;
    private final long termOffset;
    private final Term term;
    private final Set<Member> drainedBefore;
    private Roster recorded;
    private WitnessDisks recordedDisks = WitnessDisks.NONE;

    Witnessing(Entries entries) {
      recorded = entries.roster();
      termOffset = Math.max(recorded.termOffset(), entries.lineage().lastTerm() + 1 - store.term());
      choice = new WitnessChoice(recorded, entries.witnessDisks(), controller::isConnected);
      long number = store.term() + termOffset;
      witnessed = new WitnessedStore(store, number, entries.byKey(), requests, choice);
      term = new Term(witnessed, author);
      drainedBefore = Set.copyOf(controller.drainedBefore(term));
      choice.inheritDrains(drainedBefore);
    }

    void begin() {
      if (seenByWorkers().stream().anyMatch(term::isBehind)) {
        witnessing = null;
        controller.begin(new Term(store, author));
      } else {
        record(term, changesFor(review()));
      }
    }

    void tick() {
      Roster roster = review();
      if (!(roster.equals(recorded) && choice.disks().equals(recordedDisks)) && !term.isOver()) {
        term.write(changesFor(roster));
      }
      witnessed.tick();
    }

    private Term.Changes changesFor(Roster roster) {
      recorded = roster;
      recordedDisks = choice.disks();
      return new Term.Changes()
          .put(Roster.KEY, Roster.class, roster)
          .put(WitnessDisks.KEY, WitnessDisks.class, recordedDisks);
    }

    private Roster review() {
      List<Heartbeat> workers =
          controller.workers().stream()
              .filter(worker -> !controller.isDrained(worker.worker()))
              // As a newcomer, such a worker could hold up the term's first write for ever.
              .filter(
                  worker ->
                      !drainedBefore.contains(worker.worker())
                          || choice.isKnown(worker.worker().name()))
              .toList();
      Replicas replicas = store.replicas().orElseThrow();
      List<Heartbeat> drained =
          controller.workers().stream()
              .filter(worker -> controller.isDrained(worker.worker()))
              .toList();
      choice.observe(drained, replicas, term.version().revision());
      return choice.review(
          workers, replicas.voting(), host -> recorded.controllerOn(host, replicas), termOffset);
    }
  }
}
