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
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.jar.JarDirectory;
import tessera.core.metadata.Ancestry;
import tessera.core.metadata.Fork;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.RecordState;
import tessera.core.metadata.Term;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.spi.Environment;
import tessera.core.spi.MetadataStore;
import tessera.core.spi.RecordGate;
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
 * surveying --the log has begun, and {@link FormerStores} agrees--> recording its {@link Place} --> writing
 *   | | ^----------------------------------------------a request fails, or the owner has changed-----'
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

  private record Waiter(Need need, long write, long sinceNanos, Runnable action) {}

  private final Environment environment;
  private final MetadataStore metadata;
  private final RecordSettings settings;
  private final Runnable surveyed;
  private final Consumer<String> replaced;

  /** What the controllers are known to have. */
  private final Map<String, byte[]> entries;

  /** The one among the entries. */
  private Optional<Place> recorded;

  private MetadataVersion stored = MetadataVersion.NONE;
  private final Set<String> unwritten = new TreeSet<>();
  private List<Waiter> waiters = new ArrayList<>();
  private Copy copy;

  /** Counts the writes that are done. What was inherited is the first. */
  private long writes = 1;

  private long exposed;
  private boolean begun;
  private boolean closed;

  /**
   * Both listeners may close the log.
   *
   * @param replaced is told of a former store in which the records have been taken over
   */
  RecordLog(
      Environment environment,
      MetadataStore metadata,
      RecordSettings settings,
      Runnable surveyed,
      Consumer<String> replaced) {
    this.environment = environment;
    this.metadata = metadata;
    this.settings = settings;
    this.surveyed = surveyed;
    this.replaced = replaced;
    entries = new TreeMap<>(metadata.initial());
    recorded = Place.in(entries);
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
            if (puts.containsKey(Place.KEY) || deletes.contains(Place.KEY)) {
              recorded = Place.in(entries);
            }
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
    environment.scheduler().post(this::advance);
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
    byte[] source = entries.get(RecordImport.SOURCE);
    if (source != null) {
      return Wire.decode(String.class, source);
    }
    int fork = Fork.idIn(entries);
    return ownPlace()
        .filter(place -> place.store().equals(store))
        .map(Place::name)
        .orElse(settings.name() + (fork == 0 ? "" : "-" + Integer.toHexString(fork)));
  }

  /** A fork leaves its original's records alone. */
  private Optional<Place> ownPlace() {
    return recorded.filter(it -> it.fork() == Fork.idIn(entries));
  }

  private List<Place> formerPlaces() {
    return FormerStores.in(entries).stream().filter(it -> it.fork() == Fork.idIn(entries)).toList();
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
    Waiter waiter = new Waiter(need, write, settings.lease().nowNanos(), action);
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
  public MetadataVersion confirmedOf(MetadataVersion present) {
    return copy.isNeedless() ? present : stored;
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
    if (copy.leaving().isPresent() && copy.former.requests.isAway()) {
      return "the leader cannot see whether another cluster has been started from its records in %s, which it is to leave: %s. It confirms nothing until that store answers. If none has been, run \"tessera accept-records\""
          .formatted(copy.leaving().get().store(), copy.former.requests.problem());
    }
    StoreRequests failing = copy.looking.isAway() ? copy.looking : copy.writing;
    return failing.isAway()
        ? "the leader cannot keep its records in %s: %s".formatted(copy.store, failing.problem())
        : "";
  }

  @Override
  public boolean mayHaveBeenReplaced() {
    return copy.isCutOff() && !copy.hasLeaseAt(settings.lease().nowNanos());
  }

  @Override
  public void waiveLease() {
    copy.leaseIsWaived = copy.isCutOff();
    copy.former.vouch();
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
    final StoreRequests readingBack =
        new StoreRequests(scope, settings.ageTicks(), RecordLog.this::advance);
    final StoreRequests writing =
        new StoreRequests(scope, settings.ageTicks(), RecordLog.this::advance);

    Optional<Survey> survey = Optional.empty();

    /** The number of the last write that the store has, or 0. */
    long logged;

    /** An owner that this leader has written, and may not have recorded yet. */
    Optional<Owner> claimed = Optional.empty();

    final FormerStores former =
        new FormerStores(
            environment.files(),
            settings,
            new StoreRequests(scope, settings.ageTicks(), RecordLog.this::advance));

    private final RecordDirectory records;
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
    }

    /** The recorded place, if that is in another store. A leader that has not begun leaves none. */
    Optional<Place> leaving() {
      return ownPlace().filter(it -> begun && !it.store().equals(store));
    }

    /** Whether the cluster has no store, and has left any that it had. */
    boolean isNeedless() {
      return store.isEmpty() && leaving().isEmpty();
    }

    /** Whether it cannot learn who owns the records. */
    boolean isCutOff() {
      return looking.isAway()
          || (leaving().isPresent() && (writing.isAway() || former.requests.isAway()));
    }

    boolean meets(Waiter waiter) {
      boolean isOwner = isSeenSince(waiter.sinceNanos - FRESH.toNanos()) && leaving().isEmpty();
      boolean isStored = logged >= waiter.write || Term.isBlank(entries);
      return switch (waiter.need) {
        case STORED -> isOwner && isStored;
        case REMOVABLE -> isOwner && (isStored || (writing.hasFailed() && writing.isAway()));
        case STORED_UNLESS_AWAY, CURRENT ->
            isCutOff() || (isOwner && (isStored || writing.isAway()));
        case OWNED -> isOwner || (isCutOff() && hasLeaseAt(waiter.sinceNanos));
      };
    }

    /** Records that are in no store cannot have been taken over. */
    boolean hasLeaseAt(long nanos) {
      long since = nanos - ReadLease.LENGTH.toNanos();
      return leaseIsWaived
          || (isSeenSince(since) && leaving().isEmpty())
          || ownPlace().stream()
              .allMatch(
                  it ->
                      settings
                          .lease()
                          .sawSince(it.recordsIn(environment.files()), it.owner(), since));
    }

    private boolean isSeenSince(long nanos) {
      return seenNanos.filter(seen -> seen - nanos > 0).isPresent();
    }

    void advance() {
      if (begun && leaving().isEmpty() && (store.isEmpty() || logged > 0)) {
        clearFormerStores();
      }
      if (store.isEmpty()) {
        if (begun && recorded.isPresent() && !placing && mayLeave()) {
          placing = true;
          record(Optional.empty(), () -> placing = false);
        }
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
      if (isWhole && readingBack.isReady()) {
        readingBack.start(
            "read-records-back",
            writer.orElseThrow()::areLargeFilesIntact,
            intact -> needsSnapshot |= !intact,
            () -> needsSnapshot = true);
      }
    }

    /** The intention comes first, since the mark may land after the move has been called off. */
    private boolean mayLeave() {
      if (leaving().isEmpty()) {
        return true;
      }
      Place place = leaving().get();
      if (!FormerStores.lists(entries, place)) {
        placing = true;
        byte[] listed =
            FormerStores.encode(Stream.concat(formerPlaces().stream(), Stream.of(place)).toList());
        RecordLog.this.write(
            Map.of(FormerStores.KEY, listed),
            Set.of(),
            () -> {
              placing = false;
              RecordLog.this.advance();
            });
        return false;
      }
      return former.mayLeave(
          place, RecordState.of(entries), ownOwners(), () -> replaced.accept(place.store()));
    }

    private List<Owner> ownOwners() {
      return Stream.concat(
              FormerStores.claimsIn(entries).stream(), ownPlace().map(Place::owner).stream())
          .toList();
    }

    private void clearFormerStores() {
      if (!entries.containsKey(FormerStores.KEY) || formerPlaces().isEmpty() || placing) {
        return;
      }
      former.clear(
          formerPlaces(),
          RecordState.of(entries),
          ownOwners(),
          (place, isTaken) -> {
            // Whoever has been started from later records is not replaced by a start from these.
            if (isTaken && !RecordState.of(entries).lineage().hasImportAfter(place.recordedAt())) {
              replaced.accept(place.store());
            } else if (!placing) {
              List<Place> rest = new ArrayList<>(formerPlaces());
              rest.remove(place);
              RecordLog.this.write(
                  Map.of(FormerStores.KEY, FormerStores.encode(rest)), Set.of(), () -> {});
            }
          });
    }

    /** Records the next place, or none. */
    private void record(Optional<Place> next, Runnable done) {
      Map<String, byte[]> puts = new TreeMap<>();
      next.ifPresent(it -> puts.put(Place.KEY, Wire.encode(Place.class, it)));
      if (entries.containsKey(FormerStores.KEY)) {
        puts.put(
            FormerStores.KEY,
            FormerStores.encode(formerPlaces().stream().filter(it -> !it.isAt(records)).toList()));
      }
      Set<String> deletes = new TreeSet<>(Set.of(Place.KEY, RecordCheck.SUCCESSOR));
      deletes.removeAll(puts.keySet());
      RecordLog.this.write(puts, deletes, done);
    }

    private Optional<Place> place() {
      return recorded.filter(it -> it.isAt(records));
    }

    private void look() {
      long nanos = settings.lease().nowNanos();
      Optional<Place> here = place();
      // A new fork has no place yet, but needs the mount that its original had.
      Optional<Place> beside = recorded.filter(it -> here.isEmpty() && it.store().equals(store));
      Optional<Owner> expected = opened;
      RecordState own = RecordState.of(entries);
      boolean needsSign =
          !entries.containsKey(Term.HEAD) || (here.isEmpty() && settings.wasMarked(store));
      looking.start(
          "look-at-records",
          () -> {
            if (beside.isPresent()) {
              beside.get().requireMount(environment.files());
            }
            if (needsSign) {
              records.requireStore(settings.wasMarked(store));
            }
            Optional<Owner> owner =
                here.isPresent()
                    ? here.get().findOwner(environment.files(), settings)
                    : records.owner();
            return expected.isPresent() && expected.equals(owner)
                ? Optional.<Survey>empty()
                : Optional.of(Survey.of(records, owner, own, here, settings));
          },
          found -> {
            // It may have begun before this leader became the owner.
            if (found.isPresent() && expected.equals(opened) && !placing) {
              survey = found;
              logged = found.get().head().isPresent() ? logged : 0;
              opened = Optional.empty();
              surveyed.run();
            }
            if (survey.isPresent() && expected.equals(opened)) {
              saw(nanos);
            }
          },
          () -> {});
    }

    private void saw(long nanos) {
      leaseIsWaived &= leaving().isPresent();
      opened.ifPresent(owner -> settings.lease().saw(records, owner, nanos));
      if (!isSeenSince(nanos)) {
        seenNanos = Optional.of(nanos);
      }
    }

    /** Records that an operator has decided against are not written over by their own owner. */
    private void open(Survey found) {
      boolean overrules =
          found.left().filter(it -> owner().filter(it::isBefore).isEmpty()).isPresent()
              || place().filter(it -> FormerStores.lists(entries, it)).isPresent()
              || found.hasNewsFor(RecordState.of(entries), place());
      Optional<Owner> own = claimed.or(() -> owner().filter(_ -> !overrules));
      if (own.isEmpty() || !own.equals(found.owner())) {
        placing = true;
        Owner next =
            own.filter(it -> found.owner().filter(it::isBefore).isEmpty())
                .orElseGet(
                    () ->
                        RecordDirectory.ownerAfter(
                            found.owner().or(RecordLog.this::owner),
                            found.head(),
                            settings.claimIn(term()),
                            settings.cluster()));
        Optional<Map<String, byte[]>> aside = found.content().filter(_ -> overrules);
        // A deposed leader must not pass its successor, which would take it for a rival.
        RecordLog.this.write(
            Map.of(FormerStores.CLAIMS, FormerStores.withClaim(entries, next)),
            Set.of(),
            () -> scope.post(() -> claim(next, aside)));
      } else if (mayLeave()) {
        placing = true;
        recordPlace(own.get());
      }
    }

    /** The survey that follows finds whatever an earlier owner has confirmed meanwhile. */
    private void claim(Owner next, Optional<Map<String, byte[]>> aside) {
      Optional<Volumes> earlier = place().map(Place::volumes);
      writing.prepare(
          "claim-records",
          () -> {
            if (earlier.isPresent()) {
              records.requireSameStore(earlier.get(), settings.wasMarked(store));
            }
            if (aside.isPresent()) {
              records.setAside(aside.get());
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
      MetadataVersion version = version();
      long sinceTerm = recorded.map(Place::sinceTerm).orElse(version.term());
      int fork = Fork.idIn(entries);
      writing.prepare(
          "open-records",
          () -> {
            Volumes volumes = Volumes.above(List.of(store), environment.files().mounts());
            // The mount may have gone since the survey.
            if (!records.owner().equals(Optional.of(owner))) {
              throw new IOException("the owner of " + records.location() + " has changed");
            }
            return new Place(store, name, owner, fork, volumes, sinceTerm, version);
          },
          place -> record(Optional.of(place), () -> opened(owner)),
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
        jars = RecordDirectory.jarsIn(entries);
      }
      RecordDirectory.Part part = takePart(whole);
      Set<String> needed = jars;
      retriesJars = false;
      long upTo = writes;
      MetadataVersion version = version();
      long revision = version.revision();
      writing.start(
          "write-records",
          () -> {
            long log = 0;
            if (whole) {
              log = to.writeSnapshot(revision, part, needed);
            } else {
              to.append(revision, part, needed);
            }
            long nanos = settings.lease().nowNanos();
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
            stored = version;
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

    private void deleteBefore(String directory, long log) {
      if (!deleting) {
        deleting = true;
        scope.start("delete-records", () -> records.deleteBefore(directory, log), this::deleted);
      }
    }

    private void deleted() {
      deleting = false;
    }
  }
}
