package tessera.core.metadata;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.core.spi.MetadataStore;
import tessera.core.spi.RecordGate;
import tessera.core.spi.RecordGate.Need;
import tessera.protocol.Message;
import tessera.protocol.Wire;

/**
 * One leader's term: its fenced writes to the metadata store, and its <em>stamps</em>. A stamp is a
 * logical timestamp made of the term and a counter, like ZooKeeper's zxid. Stamps identify jobs,
 * epochs, checkpoints and events. Each is greater than all earlier ones, in any term, without being
 * stored. Runs on the event loop.
 */
public final class Term {
  /** Of the metadata store, and of the checkpoints that it points at. */
  public static final int FORMAT = 12;

  /** Those that were released. The package {@code upgrade} converts them. */
  private static final List<Integer> EARLIER_FORMATS = List.of(5, 8, 9, 10, 11);

  private static final int COUNTER_BITS = 38;
  public static final String HEAD = "head";

  /** Says why the cluster has halted for good: another has been started from its records. */
  public static final String REPLACED = "replaced";

  /** Is in the store until that first holds anything but {@link #OWN_KEYS}. */
  private static final String BLANK = "blank";

  /**
   * Comes with the first write to a store of an earlier format, and stays until that is converted.
   */
  private static final String UNCONVERTED = "unconverted";

  private static final Set<String> OWN_KEYS =
      Set.of(HEAD, BLANK, UNCONVERTED, Lineage.KEY, KnownDisks.KEY, Fork.SERVERS);

  /** Every release must be able to read this, so it never changes. */
  public record Head(int format, long revision) {}

  private final MetadataStore metadata;
  private final Map<String, byte[]> initial;
  private final RollbackMarks marks;
  private final long number;
  private final Confirmations afterWrites;
  private final Confirmations ofLeadership;
  private final long author;
  private final Head inherited;
  private final Lineage lineage;
  private final Map<String, Integer> sizes = new HashMap<>();
  private long stamp;

  /** What this term inherited, as it is after any conversion. */
  private final Map<String, byte[]> entries;

  private boolean converted;

  /** Writes are numbered through all terms. This is the revision of the last to be begun. */
  private long issued;

  /** The revision of the last write that is known to be durable. Only this is told to workers. */
  private long written;

  /** The last revision at which the store had never held a job, a table or the like. */
  private long blankUntil;

  private boolean over;
  private Fork fork = Fork.NONE;

  /**
   * Begins a term.
   *
   * @param initial the store's entries
   * @param author a number that no other term has had
   */
  public Term(
      MetadataStore metadata, Map<String, byte[]> initial, long author, RollbackMarks marks) {
    this.initial = initial;
    this.marks = marks;
    this.author = author;
    this.metadata = metadata;
    afterWrites = new Confirmations(done -> checkFence(() -> marks.release(this, done)));
    ofLeadership = new Confirmations(this::checkFence);
    entries = new TreeMap<>(initial);
    entries.forEach((key, value) -> sizes.put(key, value.length));
    inherited = inherited(HEAD, Head.class).orElse(new Head(FORMAT, 0));
    converted = inherited.format == FORMAT && !entries.containsKey(UNCONVERTED);
    issued = inherited.revision;
    written = issued;
    blankUntil = isBlank(initial) ? Long.MAX_VALUE : -1;
    Lineage earlier =
        incompatibility().isEmpty()
            ? inherited(Lineage.KEY, Lineage.class).orElse(Lineage.NONE)
            : Lineage.NONE;
    // The store's own count of terms may have been set back, but stamps must not be.
    number = Math.max(metadata.term(), earlier.lastTerm() + 1);
    stamp = number << COUNTER_BITS;
    lineage = earlier.with(new Lineage.Ancestor(number, author, issued));
  }

  /** Whether a store with these entries has never held a job, a table or the like. */
  public static boolean isBlank(Map<String, byte[]> entries) {
    return entries.containsKey(BLANK) || Set.of(Ancestry.LACKS).containsAll(entries.keySet());
  }

  private void checkFence(Runnable done) {
    metadata.write(Map.of(), Set.of(), () -> metadata.gate().await(Need.CURRENT, done));
  }

  public RecordGate gate() {
    return metadata.gate();
  }

  /** See {@link RecordGate#await}. The action never runs once the term is over. */
  public void await(Need need, Runnable action) {
    gate()
        .await(
            need,
            () -> {
              if (!over) {
                action.run();
              }
            });
  }

  /** The term in which a stamp was made. */
  public static long of(long stamp) {
    return stamp >>> COUNTER_BITS;
  }

  public long nextStamp() {
    return ++stamp;
  }

  /**
   * The store's current version, which workers remember so that a rollback can be detected. A blank
   * store has revision 0, since nothing is lost with it.
   */
  public Message.MetadataVersion version() {
    return new Message.MetadataVersion(number, written > blankUntil ? written : 0, author);
  }

  /** Whether this release reads what was stored in that format. */
  public static boolean canRead(int format) {
    return format == FORMAT || EARLIER_FORMATS.contains(format);
  }

  /** Why this release, or this cluster, cannot use the metadata store, if it cannot. */
  public Optional<String> incompatibility() {
    return canRead(inherited.format)
        ? inherited(REPLACED, String.class)
        : Optional.of(
            "the saved jobs and checkpoints are "
                + whyNotReading(inherited.format)
                + "; finish them with the build that started them");
  }

  /** For messages about data in a format that this release cannot read. */
  public static String whyNotReading(int format) {
    return "in stored format %d, which %s, and this release reads %d, as well as %s"
        .formatted(
            format,
            format < FORMAT ? "only development builds wrote" : "is of a later release",
            FORMAT,
            EARLIER_FORMATS);
  }

  /** The last version of which anything may have been confirmed, as far as this term knows. */
  public Message.MetadataVersion confirmed() {
    return gate().confirmedOf(version());
  }

  /**
   * Whether a worker has seen a version that this store does not descend from. An import may have
   * given that up, if it was not confirmed.
   */
  public boolean isBehind(Message.Heartbeat worker) {
    Message.MetadataVersion seen = worker.seen();
    boolean ofAnEarlierBlankStore = seen.revision() == 0 && seen.term() < number;
    boolean wasGivenUp =
        lineage.hasImportAfter(seen)
            && seen.revision() <= issued
            && lineage.mayInclude(worker.confirmed(), issued);
    return !ofAnEarlierBlankStore && !wasGivenUp && !lineage.includes(seen, issued);
  }

  /** Adds this term to the store's lineage. Some worker has followed the term that is given. */
  public Changes addToLineage(long followedTerm) {
    return new Changes()
        .put(Lineage.KEY, Lineage.class, lineage.trimmed(followedTerm))
        .delete(Ancestry.LACKS);
  }

  /**
   * Records {@link Ancestry#lacks}, even if the term is over. It makes no new version. A store that
   * an earlier release wrote is left as it is.
   */
  public void recordLack(Optional<Message.MetadataVersion> lacked) {
    if (converted) {
      Changes changes = new Changes().delete(Ancestry.LACKS);
      lacked.ifPresent(it -> changes.put(Ancestry.LACKS, Message.MetadataVersion.class, it));
      metadata.write(changes.puts, changes.deletes, () -> {});
    }
  }

  /** Settles which {@link Fork} this term belongs to, with its first write. */
  public void joinFork(Fork.Signs signs, Changes first) {
    fork = Fork.of(this, signs, first);
  }

  public int fork() {
    return fork.id();
  }

  /** Whether the cluster that this one is a copy of may still be using a claim on an output. */
  public boolean sharesClaim(long claim) {
    return fork.claims().contains(claim);
  }

  public boolean isOver() {
    return over;
  }

  /** See {@link MetadataStore#copies}. */
  public Optional<MetadataStore.Copies> copies() {
    return metadata.copies();
  }

  /** How many lost disks some files survive, if the record that names them must survive too. */
  public int survivableDiskLosses(int ofFiles) {
    return copies()
        .filter(MetadataStore.Copies::areTooFew)
        .map(copies -> Math.min(ofFiles, copies.disks() - 1))
        .orElse(ofFiles);
  }

  /** Whether the entry was recorded when this term began. */
  public boolean inherits(String key) {
    return initial.containsKey(key);
  }

  /** An entry that was recorded when this term began. */
  public <T> Optional<T> inherited(String key, Class<T> type) {
    return Optional.ofNullable(entries.get(key)).map(bytes -> Wire.decode(type, bytes));
  }

  /** All such entries whose keys have a prefix, by key. */
  public <T> Map<String, T> inheritedUnder(String prefix, Class<T> type) {
    Map<String, T> found = new TreeMap<>();
    for (String key : entries.keySet()) {
      if (key.startsWith(prefix)) {
        found.put(key, inherited(key, type).orElseThrow());
      }
    }
    return found;
  }

  /** Whether all that was inherited is in the present format. */
  public boolean isConverted() {
    return converted;
  }

  /** Writes the changes, and makes them to what was inherited too. */
  public void convert(Changes changes) {
    amend(changes);
    write(changes);
  }

  /** Makes the changes to what was inherited, for this term alone. */
  public void amend(Changes changes) {
    entries.putAll(changes.puts);
    entries.keySet().removeAll(changes.deletes);
  }

  public void finishConversion() {
    converted = true;
    write(new Changes().delete(UNCONVERTED));
  }

  /** The size of all values, once the writes that have begun are done. */
  public long storedBytes() {
    return sizes.values().stream().mapToLong(size -> size).sum();
  }

  /** Writes atomically and in order. {@code done} never runs once the term is over. */
  public void write(Changes changes, Runnable done) {
    write(changes.then(done));
  }

  /** The same, running only the actions that the changes carry. */
  public void write(Changes changes) {
    issue(
        changes,
        () ->
            marks.release(
                this,
                () -> {
                  if (!over) {
                    changes.actions.forEach(Runnable::run);
                  }
                }));
  }

  /** Makes a new {@link #version}, and runs the action without waiting for any mark. */
  void advance(Runnable done) {
    if (!over) {
      issue(new Changes(), done);
    }
  }

  private void issue(Changes changes, Runnable done) {
    long revision = ++issued;
    if (blankUntil == Long.MAX_VALUE) {
      if (OWN_KEYS.containsAll(changes.puts.keySet())) {
        changes.put(BLANK, Boolean.class, true);
      } else {
        changes.delete(BLANK);
        blankUntil = revision - 1;
      }
    }
    if (!converted) {
      changes.put(UNCONVERTED, Boolean.class, true);
    }
    changes.put(HEAD, Head.class, new Head(FORMAT, revision));
    changes.puts.forEach((key, value) -> sizes.put(key, value.length));
    changes.deletes.forEach(sizes::remove);
    metadata.write(
        changes.puts,
        changes.deletes,
        () -> {
          written = revision;
          done.run();
        });
  }

  /**
   * Runs the action if the metadata store still takes this term's writes. It changes nothing there.
   * Those that arrive during one such write share the next, so that clients who time out and ask
   * again cannot keep a slow store's queue from draining.
   */
  public void confirm(Runnable done) {
    afterWrites.add(done);
  }

  /** The same, but without waiting for {@link RollbackMarks}. */
  public void confirmLeadership(Runnable done) {
    ofLeadership.add(done);
  }

  /** This leader must act on nothing more, though writes that it began may still land. */
  public void end() {
    over = true;
  }

  /** Actions that wait for a check that began after them, with one check under way at a time. */
  private static final class Confirmations {
    private final Consumer<Runnable> check;
    private final List<Runnable> unconfirmed = new ArrayList<>();

    Confirmations(Consumer<Runnable> check) {
      this.check = check;
    }

    void add(Runnable done) {
      unconfirmed.add(done);
      if (unconfirmed.size() == 1) {
        confirmBatch();
      }
    }

    private void confirmBatch() {
      int batch = unconfirmed.size();
      check.accept(
          () -> {
            List<Runnable> confirmed = List.copyOf(unconfirmed.subList(0, batch));
            unconfirmed.subList(0, batch).clear();
            if (!unconfirmed.isEmpty()) {
              confirmBatch();
            }
            confirmed.forEach(Runnable::run);
          });
    }
  }

  /** What one write does. */
  public static final class Changes {
    private final Map<String, byte[]> puts = new TreeMap<>();
    private final Set<String> deletes = new TreeSet<>();
    private final List<Runnable> actions = new ArrayList<>();

    public <T> Changes put(String key, Class<T> type, T value) {
      deletes.remove(key);
      puts.put(key, Wire.encode(type, value));
      return this;
    }

    /** Adds an action that runs once the write is durable, after those added before. */
    public Changes then(Runnable action) {
      actions.add(action);
      return this;
    }

    public Changes delete(String key) {
      puts.remove(key);
      deletes.add(key);
      return this;
    }
  }
}
