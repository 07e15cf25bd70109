package tessera.core.records;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.jar.JarDirectory;
import tessera.core.metadata.Ancestry;
import tessera.core.metadata.Fork;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.records.RecordDirectory.Head;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.spi.Environment;
import tessera.core.spi.MetadataStore;
import tessera.core.spi.RecordGate;
import tessera.core.store.PathCheck;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * A metadata store whose writes are copied to the cluster's store, if it has one. A write is done
 * as soon as the controllers have it. The copy follows within a second, or at once if something
 * waits at the gate. Runs on the event loop.
 *
 * <pre>
 * surveying --the takeover has begun the log--> recording its {@link Place} --> writing
 *   | | ^----------------------------a request fails, or the owner has changed-----'
 *   | `--these controllers are not yet the {@link Owner}--> claiming --> surveying
 *   `--the store has a rival, or later records--> closed
 * </pre>
 *
 * <p>Whatever passes the gate has seen this cluster as the owner within {@link #FRESH}, unless the
 * store is away. Reads then go on for as long as the {@link ReadLease} lasts.
 */
final class RecordLog implements MetadataStore, RecordGate {
  private static final Duration FRESH = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(RecordLog.class);

  private static final int IDLE_CHECK_TICKS = 10 * Ticks.PER_SECOND;

  /** Nothing reads the files while the cluster runs, so they are replaced in case of damage. */
  private static final int SNAPSHOT_TICKS = 3600 * Ticks.PER_SECOND;

  /**
   * What a store was seen to hold.
   *
   * @param hasForks whether copies of the cluster have records there. Only a blank cluster asks
   */
  record Survey(
      RecordDirectory records, Optional<Owner> owner, Optional<Head> head, boolean hasForks) {}

  private record Waiter(Need need, long write, long sinceNanos, Runnable action) {}

  private final Environment environment;
  private final MetadataStore metadata;
  private final RecordSettings settings;
  private final Consumer<Survey> listener;

  /** What the controllers are known to have. */
  private final Map<String, byte[]> entries;

  private final Set<String> unwritten = new TreeSet<>();
  private List<Waiter> waiters = new ArrayList<>();
  private Copy copy;

  /** Counts the writes that are done. What was inherited is the first. */
  private long writes = 1;

  private long exposed;
  private boolean begun;
  private boolean closed;

  /** The listener is told of every survey, and may close the log. */
  RecordLog(
      Environment environment,
      MetadataStore metadata,
      RecordSettings settings,
      Consumer<Survey> listener) {
    this.environment = environment;
    this.metadata = metadata;
    this.settings = settings;
    this.listener = listener;
    entries = new TreeMap<>(metadata.initial());
    copy = new Copy(settings.store().get());
  }

  @Override
  public long term() {
    return metadata.term();
  }

  @Override
  public Map<String, byte[]> initial() {
    return metadata.initial();
  }

  @Override
  public Optional<Copies> copies() {
    return metadata.copies();
  }

  @Override
  public RecordGate gate() {
    return this;
  }

  Map<String, byte[]> entries() {
    return Collections.unmodifiableMap(entries);
  }

  @Override
  public void write(Map<String, byte[]> puts, Set<String> deletes, Runnable done) {
    if (puts.isEmpty() && deletes.isEmpty()) {
      metadata.write(puts, deletes, done);
    } else if (!closed) {
      metadata.write(
          puts,
          deletes,
          () -> {
            deletes.forEach(entries::remove);
            entries.putAll(puts);
            if (copy.opened.isPresent()) {
              unwritten.addAll(deletes);
              unwritten.addAll(puts.keySet());
            }
            writes++;
            done.run();
          });
    }
  }

  /** The term has made its first write, so the records may be copied. */
  void begin() {
    begun = true;
    if (!copy.name.equals(nameIn(copy.store))) {
      replaceCopy();
    }
    advance();
  }

  /** Drops all that waits, and takes no more changes. */
  void close() {
    closed = true;
    waiters.clear();
    copy.scope.abort();
  }

  void tick() {
    if (!closed && !copy.store.equals(settings.store().get())) {
      replaceCopy();
    }
    advance();
  }

  private void replaceCopy() {
    copy.scope.abort();
    copy = new Copy(settings.store().get());
  }

  private String nameIn(String store) {
    int fork = Fork.idIn(entries);
    return Place.in(entries)
        .filter(place -> place.fork() == fork && place.store().equals(store))
        .map(Place::name)
        .orElse(settings.name() + (fork == 0 ? "" : "-" + Integer.toHexString(fork)));
  }

  /** The latest survey, unless the store has failed since. */
  Optional<Survey> survey() {
    return copy.survey;
  }

  /** The owner that these controllers have become in the present store. */
  Optional<Owner> owner() {
    return copy.claimed.or(() -> copy.place().map(Place::owner));
  }

  /** Whether there is a store that may yet give its first answer. */
  boolean awaitsSurvey() {
    return !copy.store.isEmpty() && copy.survey.isEmpty() && !copy.looking.isAway();
  }

  @Override
  public void await(Need need, Runnable action) {
    long write = need == Need.CURRENT ? exposed : writes;
    Waiter waiter = new Waiter(need, write, environment.scheduler().nowNanos(), action);
    if (!closed && copy.isNeedless()) {
      action.run();
    } else if (!closed) {
      waiters.add(waiter);
      advance();
    }
  }

  @Override
  public String store() {
    return copy.store;
  }

  @Override
  public void expose() {
    exposed = writes;
  }

  @Override
  public boolean hasInherited() {
    return copy.isNeedless() || copy.logged > 0;
  }

  @Override
  public String problem() {
    StoreRequests failing = copy.looking.isAway() ? copy.looking : copy.writing;
    return failing.isAway()
        ? "the leader cannot keep its records in %s: %s".formatted(copy.store, failing.problem())
        : "";
  }

  @Override
  public boolean mayHaveBeenReplaced() {
    return copy.looking.isAway() && !copy.hasLeaseAt(environment.scheduler().nowNanos());
  }

  @Override
  public void waiveLease() {
    copy.leaseIsWaived = copy.looking.isAway();
    advance();
  }

  private void advance() {
    if (closed) {
      return;
    }
    List<Waiter> due = new ArrayList<>();
    List<Waiter> left = new ArrayList<>();
    waiters.forEach(each -> (copy.isNeedless() || copy.meets(each) ? due : left).add(each));
    waiters = left;
    copy.advance();
    due.stream().filter(_ -> !closed).forEach(each -> each.action.run());
  }

  private MetadataVersion version() {
    return Ancestry.of(entries).version().orElseThrow();
  }

  private record Written(Optional<Owner> owner, long seenNanos, long log, boolean hasAllJars) {}

  /** The records in one store. */
  private final class Copy {
    final String store;
    final String name;
    final Scope scope = new Scope(environment.scheduler(), failure -> LOG.warn(failure.message()));
    final StoreRequests looking =
        new StoreRequests(scope, settings.ageTicks(), RecordLog.this::advance);
    final StoreRequests writing =
        new StoreRequests(scope, settings.ageTicks(), RecordLog.this::advance);

    Optional<Survey> survey = Optional.empty();

    /** The number of the last write that the store has, or 0. */
    long logged;

    /** An owner that this leader has written, and may not have recorded yet. */
    Optional<Owner> claimed = Optional.empty();

    private final RecordDirectory records;
    private final Optional<Place> former = Place.in(entries);
    private final Optional<FormerStore> elsewhere;
    private Optional<LogWriter> writer = Optional.empty();

    /** Present from when the place is recorded until the next survey. */
    private Optional<Owner> opened = Optional.empty();

    private Optional<Long> seenNanos = Optional.empty();
    private boolean leaseIsWaived;
    private boolean placing;
    private boolean deleting;
    private boolean needsSnapshot;
    private long snapshotTick;
    private long auditTick;
    private Set<String> jars = Set.of();
    private boolean hasAllJars;
    private boolean retriesJars;

    Copy(String store) {
      this.store = store;
      name = nameIn(store);
      records = new RecordDirectory(environment.files(), store, name);
      var leaving = new StoreRequests(scope, settings.ageTicks(), RecordLog.this::advance);
      elsewhere =
          former
              .filter(it -> !it.store().equals(store))
              .map(it -> new FormerStore(it.recordsIn(environment.files()), it.owner(), leaving));
    }

    /** Whether the cluster has no store, and owes none that it had a last look. */
    boolean isNeedless() {
      return store.isEmpty() && mayMoveHere();
    }

    boolean meets(Waiter waiter) {
      boolean isOwner = isSeenSince(waiter.sinceNanos - FRESH.toNanos()) && mayMoveHere();
      boolean isStored = logged >= waiter.write || Term.isBlank(entries);
      return switch (waiter.need) {
        case STORED -> isOwner && isStored;
        case REMOVABLE ->
            isOwner
                && (isStored
                    || (writing.hasFailed() && writing.isAway() && logged >= Math.max(1, exposed)));
        case STORED_UNLESS_AWAY, CURRENT ->
            looking.isAway() || (isOwner && (isStored || writing.isAway()));
        case OWNED -> isOwner || (looking.isAway() && hasLeaseAt(waiter.sinceNanos));
      };
    }

    /** Records that were never in this store cannot have been taken over there. */
    boolean hasLeaseAt(long nanos) {
      long since = nanos - ReadLease.LENGTH.toNanos();
      return leaseIsWaived
          || isSeenSince(since)
          || place().map(it -> settings.lease().sawSince(records, it.owner(), since)).orElse(true);
    }

    private boolean isSeenSince(long nanos) {
      return seenNanos.filter(seen -> seen - nanos > 0).isPresent();
    }

    void advance() {
      if (store.isEmpty()) {
        leaveFormerStore();
        return;
      }
      boolean doubted =
          waiters.stream().anyMatch(each -> !isSeenSince(each.sinceNanos - FRESH.toNanos()));
      if (looking.isReady()
          && (survey.isEmpty()
              || doubted
              || looking.hasFailed()
              || looking.idleTicks() >= IDLE_CHECK_TICKS)) {
        look();
      }
      if (!mayMoveHere()) {
        left().orElseThrow().look(store.isEmpty(), listener);
        return;
      }
      if (!begun || survey.isEmpty() || placing || !writing.isReady() || Term.isBlank(entries)) {
        return;
      }
      long idleTicks = writing.idleTicks();
      long now = settings.ageTicks().getAsLong();
      needsSnapshot |= now - snapshotTick >= SNAPSHOT_TICKS;
      if (opened.isEmpty()) {
        open(survey.get());
      } else if (!needsSnapshot && now - auditTick >= IDLE_CHECK_TICKS) {
        writing.prepare(
            "audit-records", writer.orElseThrow()::isWhole, this::audited, this::surveyAgain);
      } else if (needsSnapshot
          || waiters.stream().anyMatch(each -> each.write > logged)
          || (logged < writes && idleTicks >= Ticks.PER_SECOND)
          || retriesJars) {
        write(opened.get(), writer.orElseThrow());
      }
    }

    private void audited(boolean isWhole) {
      needsSnapshot |= !isWhole;
      retriesJars = !hasAllJars;
      auditTick = settings.ageTicks().getAsLong();
    }

    /** A fork leaves its original's records alone. */
    private Optional<FormerStore> left() {
      return elsewhere.filter(_ -> former.orElseThrow().fork() == Fork.idIn(entries));
    }

    /** A leader that has not begun answers only {@code status}. */
    private boolean mayMoveHere() {
      return !begun || left().map(FormerStore::mayBeLeft).orElse(true);
    }

    private void leaveFormerStore() {
      if (!mayMoveHere()) {
        left().orElseThrow().look(store.isEmpty(), listener);
      } else if (begun && former.isPresent() && !placing) {
        placing = true;
        RecordLog.this.write(Map.of(), Set.of(Place.KEY, RecordCheck.SUCCESSOR), () -> {});
      }
    }

    private Optional<Place> place() {
      return Place.in(entries).filter(it -> it.store().equals(store) && it.name().equals(name));
    }

    private void look() {
      long nanos = environment.scheduler().nowNanos();
      Optional<Volumes> earlier = place().map(Place::volumes);
      Optional<Owner> expected = opened;
      boolean blank = Term.isBlank(entries);
      boolean mayBeErased = !entries.containsKey(Term.HEAD);
      looking.start(
          "look-at-records",
          () -> {
            // Without its mount, a store only seems to be empty.
            if (PathCheck.lacksMount(environment.files(), earlier.orElse(Volumes.NONE), store)) {
              throw new IOException("it lacks the file system of " + store + "; mount it there");
            }
            if (mayBeErased) {
              records.requireStore(wasMarked());
            }
            Optional<Owner> owner = records.owner();
            if (owner.isEmpty() && earlier.isPresent()) {
              records.requireSameStore(earlier.get(), wasMarked());
            }
            return expected.isPresent() && expected.equals(owner)
                ? Optional.<Survey>empty()
                : Optional.of(new Survey(records, owner, records.head(), blank && hasForks()));
          },
          found -> {
            // It may have begun before this leader became the owner.
            if (found.isPresent() && expected.equals(opened) && !placing) {
              survey = found;
              logged = found.get().head.isPresent() ? logged : 0;
              opened = Optional.empty();
              listener.accept(found.get());
            }
            if (survey.isPresent() && expected.equals(opened)) {
              saw(nanos);
            }
          },
          () -> {});
    }

    private boolean wasMarked() {
      return store.equals(settings.markedStore());
    }

    private void saw(long nanos) {
      leaseIsWaived = false;
      opened.ifPresent(owner -> settings.lease().saw(records, owner, nanos));
      if (!isSeenSince(nanos)) {
        seenNanos = Optional.of(nanos);
      }
    }

    /** On a task. */
    private boolean hasForks() throws IOException {
      return RecordDirectory.allIn(environment.files(), store).stream()
          .anyMatch(each -> each.name().startsWith(name + "-"));
    }

    private void open(Survey found) {
      placing = true;
      Optional<Owner> own = owner();
      if (own.isPresent() && own.equals(found.owner)) {
        recordPlace(own.get());
      } else {
        Owner next =
            own.filter(it -> found.owner.filter(it::isBefore).isEmpty())
                .orElseGet(() -> settings.ownerAfter(found.owner, term()));
        // A deposed leader must not pass its successor, which would take it for a rival.
        metadata.write(Map.of(), Set.of(), () -> scope.post(this::claim, next));
      }
    }

    /** The survey that follows finds whatever an earlier owner has confirmed meanwhile. */
    private void claim(Owner next) {
      Optional<Volumes> earlier = place().map(Place::volumes);
      writing.prepare(
          "claim-records",
          () -> {
            if (earlier.isPresent()) {
              records.requireSameStore(earlier.get(), wasMarked());
            }
            return records.setOwner(next);
          },
          owner -> {
            claimed = Optional.of(owner);
            surveyAgain();
          },
          this::surveyAgain);
    }

    /** A deposed leader cannot record a place, and so never writes under a later owner. */
    private void recordPlace(Owner owner) {
      long sinceTerm = former.map(Place::sinceTerm).orElse(version().term());
      int fork = Fork.idIn(entries);
      writing.prepare(
          "open-records",
          () -> {
            Volumes volumes = Volumes.above(List.of(store), environment.files().mounts());
            // The mount may have gone since the survey.
            if (!records.owner().equals(Optional.of(owner))) {
              throw new IOException("the owner of " + records.location() + " has changed");
            }
            return new Place(store, name, owner, fork, volumes, sinceTerm);
          },
          place -> {
            Map<String, byte[]> puts = Map.of(Place.KEY, Wire.encode(Place.class, place));
            RecordLog.this.write(puts, Set.of(RecordCheck.SUCCESSOR), () -> opened(owner));
          },
          this::surveyAgain);
    }

    private void opened(Owner owner) {
      placing = false;
      opened = Optional.of(owner);
      needsSnapshot = true;
      String directory = records.directoryOf(owner, version());
      if (writer.filter(each -> each.directory.equals(directory)).isEmpty()) {
        var ownJars = new JarDirectory(environment.files(), settings.stateDirectory());
        writer = Optional.of(new LogWriter(records, directory, ownJars));
      }
      RecordLog.this.advance();
    }

    private void surveyAgain() {
      placing = false;
      survey = Optional.empty();
      opened = Optional.empty();
    }

    private void write(Owner owner, LogWriter to) {
      boolean whole = needsSnapshot || to.isFull();
      if (whole || unwritten.stream().anyMatch(JobMetadata::beginsOrEndsJob)) {
        jars =
            JobMetadata.unfinishedIn(entries).stream()
                .flatMap(job -> job.jarDigest().stream())
                .collect(Collectors.toSet());
      }
      RecordDirectory.Part part = takePart(whole);
      Set<String> needed = jars;
      retriesJars = false;
      long upTo = writes;
      long revision = version().revision();
      writing.start(
          "write-records",
          () -> {
            long log = 0;
            if (whole) {
              log = to.writeSnapshot(revision, part, needed);
            } else {
              to.append(revision, part, needed);
            }
            long nanos = environment.scheduler().nowNanos();
            Optional<Owner> found = records.owner();
            return new Written(
                found, nanos, log, found.equals(Optional.of(owner)) && to.retainJars(needed));
          },
          written -> {
            if (!written.owner.equals(Optional.of(owner))) {
              seenNanos = Optional.empty();
              surveyAgain();
              return;
            }
            logged = upTo;
            hasAllJars = written.hasAllJars;
            saw(written.seenNanos);
            if (whole) {
              deleteBefore(to.directory, written.log);
            }
          },
          this::surveyAgain);
    }

    private RecordDirectory.Part takePart(boolean whole) {
      var part =
          new RecordDirectory.Part(new TreeMap<>(whole ? entries : Map.of()), new ArrayList<>());
      if (whole) {
        needsSnapshot = false;
        snapshotTick = settings.ageTicks().getAsLong();
      }
      for (String key : whole ? Set.<String>of() : unwritten) {
        byte[] value = entries.get(key);
        if (value == null) {
          part.deletes().add(key);
        } else {
          part.puts().put(key, value);
        }
      }
      unwritten.clear();
      return part;
    }

    /** Records that stayed in the cluster's former store would pass for its latest. */
    private void deleteBefore(String directory, long log) {
      if (!deleting) {
        deleting = true;
        scope.start("delete-records", () -> records.deleteBefore(directory, log), this::deleted);
      }
      left()
          .ifPresent(it -> scope.start("delete-former-records", () -> it.deleteIfMovedTo(records)));
    }

    private void deleted() {
      deleting = false;
    }
  }
}
