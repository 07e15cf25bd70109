package tessera.core.metadata;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.rpc.RequestClient;
import tessera.core.spi.MetadataStore;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * The metadata store of three controllers, whose writes are done only once they are on three disks.
 * The ensemble commits a write when two have it. While the third is behind, a worker stands in for
 * it, as a witness does in Harp (Liskov et al., 1991). Runs on the event loop.
 *
 * <pre>
 * a write:  begun --the ensemble commits it--> committed --a third disk has it--> done
 *
 * no witness --a controller is absent, or two ticks behind--> a witness is sent all entries,
 *     ^                                                       and then each committed write
 *     |                                  it dies, fails or is slow: another takes its place
 *     `--------------all three controllers have kept up for 30 s--------------'
 * </pre>
 *
 * <p>A witness is sent only what is committed, so its copy is always a state that the store has
 * had. {@link Takeover} reads it back.
 */
final class WitnessedStore implements MetadataStore {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessedStore.class);
  private static final int LAG_TICKS = 2;

  /** A new witness needs every entry, so one is not let go between a slow disk's bad moments. */
  private static final int LINGER_TICKS = 30 * Ticks.PER_SECOND;

  private static final int LEAST_PATIENCE_TICKS = Ticks.PER_SECOND;
  private static final int MOST_PATIENCE_TICKS = 30 * Ticks.PER_SECOND;

  private record Committed(long revision, Runnable done) {}

  /** One copy on one worker, with at most one part on its way. */
  private final class Witness {
    final Member worker;
    final CopyWriter writer = new CopyWriter(++lastCopy, entries);
    Request.@Nullable KeepCopyPart part;
    boolean asked;
    int silentTicks;

    /** The revision that its disk has. */
    long holds;

    Witness(Member worker) {
      this.worker = worker;
    }
  }

  private final MetadataStore store;
  private final Replicas replicas;
  private final RequestClient requests;
  private final WitnessChoice choice;
  private final long term;
  private final Map<String, byte[]> initial;

  /** As of the last write that was committed. */
  private final Entries entries;

  private final Queue<Committed> waiting = new ArrayDeque<>();
  private @Nullable Witness witness;
  private long lastCopy;
  private long committed;

  /** A copy bears this term's number, so none is begun until the store has a write of it too. */
  private boolean termCommitted;

  /** The last revision that is known to be on three disks. */
  private long saved;

  /** The revision of the latest roster, which is not committed while {@code rosterWrites > 0}. */
  private long rosterRevision = Long.MAX_VALUE;

  private int rosterWrites;

  /** The worker that has the third of them, if no controller is known to. */
  private Optional<Member> savedOn = Optional.empty();

  /** For how long the controllers have been asked whether all have a write; -1 if they are not. */
  private int laggingTicks = -1;

  private int lingerTicks;
  private int patienceTicks = LEAST_PATIENCE_TICKS;
  private boolean closed;

  WitnessedStore(
      MetadataStore store,
      long term,
      Map<String, byte[]> initial,
      RequestClient requests,
      WitnessChoice choice) {
    this.store = store;
    this.term = term;
    this.initial = Collections.unmodifiableMap(initial);
    this.requests = requests;
    this.choice = choice;
    replicas = store.replicas().orElseThrow();
    entries = new Entries(new TreeMap<>(initial));
    lastCopy = Term.firstStampOf(term);
    committed = entries.head().revision();
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public Map<String, byte[]> initial() {
    return initial;
  }

  @Override
  public void write(Map<String, byte[]> puts, Set<String> deletes, Runnable done) {
    rosterWrites += puts.containsKey(Roster.KEY) ? 1 : 0;
    store.write(puts, deletes, () -> committed(puts, deletes, done));
  }

  @Override
  public void checkFence(Runnable done) {
    store.checkFence(done);
  }

  /** A write that only confirms the leadership has no new revision, and needs no third disk. */
  private void committed(Map<String, byte[]> puts, Set<String> deletes, Runnable done) {
    long revision = Math.max(committed, new Entries(puts).head().revision());
    waiting.add(new Committed(revision, done));
    if (puts.containsKey(Roster.KEY)) {
      rosterWrites--;
      rosterRevision = revision;
    }
    if (revision > committed) {
      committed = revision;
      termCommitted = true;
      deletes.forEach(entries.byKey()::remove);
      entries.byKey().putAll(puts);
      if (witness != null) {
        witness.writer.changed(deletes);
        witness.writer.changed(puts.keySet());
      }
      askControllers();
      if (witness == null) {
        reviewWitness();
      }
      send();
    }
    release();
  }

  private void askControllers() {
    if (laggingTicks < 0) {
      laggingTicks = 0;
      long revision = committed;
      replicas.whenAllHaveCommitted(() -> allHave(revision));
    }
  }

  private void allHave(long revision) {
    laggingTicks = -1;
    if (hasLatestRoster(revision)) {
      choice.controllersHaveRoster();
    }
    if (revision >= saved) {
      saved = revision;
      savedOn = Optional.empty();
    }
    if (revision < committed) {
      askControllers();
    }
    release();
  }

  private boolean hasLatestRoster(long revision) {
    return rosterWrites == 0 && revision >= rosterRevision;
  }

  void tick() {
    if (laggingTicks >= 0) {
      laggingTicks++;
    }
    lingerTicks = isLagging() ? LINGER_TICKS : Math.max(0, lingerTicks - 1);
    if (witness != null && witness.part != null && ++witness.silentTicks > patienceTicks) {
      // If every disk is slow, each in turn is given longer.
      patienceTicks = Math.min(2 * patienceTicks, MOST_PATIENCE_TICKS);
      witness.silentTicks = 0;
      choice.failed(witness.worker);
    }
    // Names take a while to look up, and so must be known before a witness is needed.
    choice.candidates().forEach(this::isBesideAHolder);
    reviewWitness();
    send();
    release();
    boolean awaited = !waiting.isEmpty() || choice.drained().stream().anyMatch(this::reliesOn);
    if (awaited && laggingTicks % Ticks.PER_SECOND == Ticks.PER_SECOND - 1) {
      // A controller that has caught up shows it only by acknowledging a new write.
      store.checkFence(() -> {});
    }
  }

  private boolean isLagging() {
    return laggingTicks >= LAG_TICKS;
  }

  private void reviewWitness() {
    Optional<Member> current = Optional.ofNullable(witness).map(each -> each.worker);
    Optional<Member> next = Optional.empty();
    if (termCommitted && (lingerTicks > 0 || replicas.voting().size() < Replicas.COUNT)) {
      next = current.filter(choice::isFit).filter(_ -> !isLagging());
      next = next.or(() -> choice.best(current, this::isBesideAHolder));
    }
    if (!next.equals(current)) {
      witness = next.map(Witness::new).orElse(null);
      LOG.debug("the witness is now {}", next.map(Member::name).orElse("nobody"));
    }
  }

  private boolean isBesideAHolder(Member worker) {
    return replicas.upToDate().stream().anyMatch(holder -> replicas.isOn(holder, worker.host()));
  }

  private void send() {
    if (witness == null || witness.asked || closed) {
      return;
    }
    if (witness.part == null && witness.writer.isWornOut()) {
      witness = new Witness(witness.worker);
    }
    Witness asked = witness;
    if (asked.part == null) {
      asked.part = asked.writer.next().orElse(null);
    }
    if (asked.part != null) {
      asked.asked = true;
      requests.ask(asked.worker.address(), asked.part, reply -> answered(asked, reply));
    }
  }

  private void answered(Witness asked, Reply reply) {
    asked.asked = false;
    if (!asked.equals(witness)) {
      return;
    }
    if (reply instanceof Reply.Accepted) {
      asked.part = null;
      asked.silentTicks = 0;
      if (asked.writer.revision() > 0) {
        asked.holds = asked.writer.revision();
        patienceTicks = LEAST_PATIENCE_TICKS;
        choice.succeeded(asked.worker);
      }
      send();
      release();
    } else if (reply instanceof Reply.Refused refused) {
      if (choice.failed(asked.worker)) {
        String why = refused.failure().message();
        LOG.warn("{} cannot keep a copy of the metadata: {}", asked.worker.name(), why);
      }
      witness = null;
    }
  }

  private void release() {
    if (witness != null && hasLatestRoster(witness.holds)) {
      choice.witnessHasRoster(witness.worker, this::isBesideAHolder);
    }
    if (witness == null) {
      if (isLagging() && !choice.isRequired()) {
        saved = committed;
        savedOn = Optional.empty();
      }
    } else if ((witness.holds > saved || (witness.holds == saved && savedOn.isPresent()))
        && choice.counts(witness.worker, this::isBesideAHolder)) {
      saved = witness.holds;
      savedOn = Optional.of(witness.worker);
    }
    while (!closed && !waiting.isEmpty() && waiting.element().revision <= saved) {
      waiting.remove().done.run();
    }
  }

  boolean isWitness(Member worker) {
    return witness != null && witness.worker.equals(worker);
  }

  /** Whether it is a link, or has a write's third copy, which is required or could be moved. */
  boolean reliesOn(Member worker) {
    // By name, since the copy outlasts a restart.
    boolean hasCopy = savedOn.filter(holder -> holder.name().equals(worker.name())).isPresent();
    return choice.isNeededAsLink(worker)
        || (hasCopy
            && (choice.isRequired()
                || choice.candidates().anyMatch(other -> !other.equals(worker))));
  }

  /** Why writes are held up, in words that follow the leader's name; or empty. */
  String problem() {
    return waiting.isEmpty() || laggingTicks < 3 * Ticks.PER_SECOND
        ? ""
        : "waits for a third disk for its records; "
            + choice
                .adviceOnNewcomers(this::isBesideAHolder)
                .orElse("start the missing controller, or a worker");
  }

  void close() {
    closed = true;
  }
}
