package tessera.core.upgrade;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.Lineage;
import tessera.core.metadata.Term;
import tessera.core.rpc.RequestClient;
import tessera.core.spi.MetadataStore;
import tessera.core.task.Ticks;
import tessera.core.upgrade.Roster.Witness;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Wire;

/**
 * Gathers the records that only a witness holds. Under format 8, while one of three controllers was
 * behind, a worker kept the third copy of the metadata store. If the other two controllers have
 * since lost their disks, that copy is the only one. Runs on the event loop.
 *
 * <pre>
 * no {@link Roster} ---------------------------------------------------> gathered
 * asking the workers --none has more---------------------------------------^  ^
 *                  `--one has a later copy--> writing that over the store-----'
 * </pre>
 *
 * <p>If two controllers have the disks that the roster names, a dead witness is awaited for ten
 * seconds. Otherwise every witness is awaited, however long that takes, and so is some worker. Only
 * an operator can say that one is gone.
 */
public final class WitnessRecords {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessRecords.class);
  private static final int PATIENCE_TICKS = 10 * Ticks.PER_SECOND;

  /** After each worker's answer, for a witness that joined since this store was written. */
  private static final int UNLISTED_TICKS = 5 * Ticks.PER_SECOND;

  /** Is awaited, as if it were a name, while any worker could be a witness. */
  private static final String UNLISTED = "unlisted-workers";

  private static final int KEYS_AT_ONCE = 500;

  private final MetadataStore store;
  private final Supplier<List<Heartbeat>> workers;
  private final Supplier<Map<String, Long>> disks;
  private final Predicate<String> drained;
  private final Consumer<Map<String, byte[]>> onGathered;
  private final Entries own;
  private final CopySearch search;
  private final Set<MetadataVersion> everSeen = new HashSet<>();
  private long answers;
  private int answeredTick;
  private int ticks;
  private boolean searching;

  /**
   * Prepares the search.
   *
   * @param disks the id of each voting controller's disk, by address
   * @param drained whether an operator has said that a worker's disk is gone
   * @param onGathered takes the store's entries, once they lack nothing
   */
  public WitnessRecords(
      MetadataStore store,
      RequestClient requests,
      Supplier<List<Heartbeat>> workers,
      Supplier<Map<String, Long>> disks,
      Predicate<String> drained,
      Consumer<Map<String, byte[]>> onGathered) {
    this.drained = drained;
    this.store = store;
    this.workers = workers;
    this.disks = disks;
    this.onGathered = onGathered;
    own = new Entries(store.initial());
    search = new CopySearch(own, requests);
  }

  public void start() {
    searching = own.byKey().containsKey(Roster.KEY) && Term.canRead(own.head().format());
    if (!searching) {
      onGathered.accept(own.byKey());
    }
  }

  /** Adds to a term's first write that no later term need search. */
  public static Term.Changes finish(Term.Changes first) {
    return first.delete(Roster.KEY);
  }

  /** Returns the names of the workers that are awaited. */
  public List<String> tick() {
    if (!searching) {
      return List.of();
    }
    ticks++;
    List<Heartbeat> live = workers.get();
    live.forEach(search::ask);
    live.forEach(worker -> everSeen.add(worker.seen()));
    if (search.answers() > answers) {
      answers = search.answers();
      answeredTick = ticks;
    }
    boolean behind = !search.latest().include(everSeen);
    boolean suspect = behind || search.sawLater || !own.roster().hasTwoOf(disks.get());
    List<String> unheard =
        search.latest().roster().witnesses().stream()
            .map(Witness::name)
            .filter(name -> !search.hasAnswerFrom(name) && !drained.test(name))
            .toList();
    if (!unheard.isEmpty() && (suspect || ticks < PATIENCE_TICKS)) {
      return unheard;
    }
    if (search.latest().roster().partial()
        || ((behind || (suspect && answers == 0)) && !drained.test(UNLISTED))) {
      return List.of(UNLISTED);
    }
    if ((!suspect || ticks - answeredTick >= UNLISTED_TICKS)
        && live.stream().noneMatch(worker -> search.isFetchingFrom(worker.worker()))) {
      searching = false;
      search.holder().ifPresentOrElse(this::adopt, () -> onGathered.accept(own.byKey()));
    }
    return List.of();
  }

  /**
   * Writes the latest copy over the store. That may take several writes, so the first marks the
   * store as partial, and only the last changes its version.
   */
  private void adopt(Heartbeat holder) {
    Entries copy = search.latest();
    LOG.warn(
        "the controllers' records end at revision {}; catching up to {} from the copy on {}",
        own.head().revision(),
        copy.head().revision(),
        holder.worker().name());
    List<Witness> source = List.of(new Witness(holder.worker().name(), "", ""));
    Roster partial = new Roster(Map.of(), source, true, 0, true);
    store.write(Map.of(Roster.KEY, Wire.encode(Roster.class, partial)), Set.of(), () -> {});
    List<String> last = List.of(Term.HEAD, Lineage.KEY, Roster.KEY);
    List<String> differing =
        Stream.concat(own.byKey().keySet().stream(), copy.byKey().keySet().stream())
            .distinct()
            .filter(key -> !last.contains(key))
            .filter(key -> !Arrays.equals(own.byKey().get(key), copy.byKey().get(key)))
            .toList();
    for (int i = 0; i < differing.size(); i += KEYS_AT_ONCE) {
      write(copy, differing.subList(i, Math.min(differing.size(), i + KEYS_AT_ONCE)), () -> {});
    }
    write(copy, last, () -> onGathered.accept(copy.byKey()));
  }

  private void write(Entries copy, List<String> keys, Runnable done) {
    Map<String, byte[]> puts = new TreeMap<>(copy.byKey());
    puts.keySet().retainAll(Set.copyOf(keys));
    Set<String> deletes = new TreeSet<>(keys);
    deletes.removeAll(puts.keySet());
    store.write(puts, deletes, done);
  }
}
