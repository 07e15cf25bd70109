package tessera.core.records;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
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
import tessera.core.metadata.Ancestry;
import tessera.core.metadata.Fork;
import tessera.core.metadata.KnownDisks;
import tessera.core.metadata.Lineage;
import tessera.core.metadata.RecordState;
import tessera.core.metadata.Term;
import tessera.core.records.RecordDirectory.Head;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.spi.Environment;
import tessera.core.spi.MetadataStore;
import tessera.core.task.Scope;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * Makes the controllers' records include all that the store has, and so all that was confirmed.
 * Runs on the event loop.
 *
 * <pre>
 * marked {@link #IMPORTING} --> fencing --any {@link ReadLease} is over--> reading --> writing --> unmarked
 *                                  `--the store is changed, or its records prove to be old--> unmarked
 * </pre>
 *
 * <p>Any leader that finds the mark begins again. Workers may have followed later writes, which
 * nobody was told of and which are lost. So the lineage goes on well beyond those.
 */
public final class RecordImport {
  /**
   * Is among the records from an import until their jobs have been adapted to it.
   *
   * @param sinceTerm see {@link Place}
   * @param ofOtherCluster whether the workers that they name are gone for good
   */
  public record Imported(long sinceTerm, boolean ofOtherCluster) {
    public static final String KEY = "records-imported";
  }

  /** Its value says whether some of the controllers' own records have been replaced. */
  static final String IMPORTING = "records-importing";

  /** Comes with the mark, and names the records. */
  static final String SOURCE = "records-importing-from";

  /** Comes with the mark, if an operator has overruled that this owner has left the store. */
  static final String DESPITE = "records-importing-despite";

  /** Leaders that reached neither the store nor a worker that is heard may have made stamps. */
  private static final long SKIPPED_TERMS = 8;

  private static final long SKIPPED_REVISIONS = 1L << 32;
  private static final String WAITING =
      "it first waits %d s, until whoever had them has stopped answering reads"
          .formatted(ReadLease.SUCCESSORS_WAIT.toSeconds());
  private static final int KEYS_AT_ONCE = 500;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final Logger LOG = LoggerFactory.getLogger(RecordImport.class);

  private final Environment environment;
  private final MetadataStore metadata;
  private final RecordDirectory records;
  private final RecordSettings settings;
  private final Consumer<Map<String, byte[]>> done;
  private final Scope scope;
  private String delay = "";

  RecordImport(
      Environment environment,
      MetadataStore metadata,
      RecordDirectory records,
      RecordSettings settings,
      Consumer<Map<String, byte[]>> done) {
    this.environment = environment;
    this.metadata = metadata;
    this.records = records;
    this.settings = settings;
    this.done = done;
    scope = new Scope(environment.scheduler(), thrown -> delay = thrown.message());
    scope.start("import-records", this::run);
  }

  /** What it waits for, or why the last attempt failed; or empty. */
  String delay() {
    return delay;
  }

  void close() {
    scope.abort();
  }

  /** Why the records that a survey has found are not taken. */
  static String whyNot(Survey survey, RecordSettings settings) {
    return survey
        .left()
        .map(it -> Inheritance.whyLeft(survey.records(), it))
        .or(
            () ->
                Comparison.objectionOf(
                    settings.workers().get(), survey.state(), survey.records().store()))
        .orElse("it finds none there");
  }

  /** On a task. */
  private void run() {
    Optional<Owner> owner = Optional.empty();
    while (isPartial() || records.store().equals(settings.store().get())) {
      try {
        if (owner.isEmpty()) {
          // A deposed leader must not pass its successor, which would take it for a rival.
          scope.<Boolean>call(
              leads -> metadata.write(Map.of(), Set.of(), () -> leads.complete(true)));
          long claim = settings.claimIn(metadata.term());
          Optional<Head> head =
              Optional.of(records.head().orElseThrow(() -> new IOException("they are gone")));
          Owner next = RecordDirectory.ownerAfter(requireOwn(), head, claim, settings.cluster());
          owner = Optional.of(records.setOwner(next));
          scope.post(() -> delay = WAITING);
          scope.sleep(ReadLease.SUCCESSORS_WAIT);
          scope.post(() -> delay = "");
        } else {
          var _ = requireOwn();
          scope.post(this::write, restored(owner.get()));
          return;
        }
      } catch (IOException | RuntimeException e) {
        scope.checkAborted();
        LOG.warn("cannot read the records in {}: {}", records.location(), e.toString());
        scope.post(() -> delay = String.valueOf(e.getMessage()));
        scope.sleep(RETRY_DELAY);
        if (e instanceof OldRecordsException && !isPartial()) {
          break;
        }
      }
    }
    Map<String, byte[]> own = new TreeMap<>(metadata.initial());
    own.keySet().removeAll(Set.of(IMPORTING, SOURCE, DESPITE));
    scope.post(() -> write(own, List.of(IMPORTING, SOURCE, DESPITE), () -> scope.post(done, own)));
  }

  /** On a task. */
  private Optional<Owner> requireOwn() throws IOException {
    Optional<Owner> last = records.owner();
    if (!last.stream().allMatch(settings::isOwn)) {
      throw new OldRecordsException("another cluster has taken them over");
    }
    return last;
  }

  private boolean isPartial() {
    return Wire.decode(Boolean.class, metadata.initial().getOrDefault(IMPORTING, new byte[0]));
  }

  /** Reading again will not help, and the {@link RecordCheck} is to look afresh. */
  private static final class OldRecordsException extends IOException {
    private static final long serialVersionUID = 1;

    OldRecordsException(String message) {
      super(message);
    }
  }

  /** On a task. */
  private Map<String, byte[]> restored(Owner owner) throws IOException {
    Map<String, byte[]> own = metadata.initial();
    Head head = records.head().orElseThrow(() -> new IOException("they are gone"));
    boolean ownAreLater =
        !isPartial()
            && Survey.isKnown(
                head, RecordState.of(own), Place.in(own).filter(it -> it.isAt(records)));
    Map<String, byte[]> next =
        new TreeMap<>(
            ownAreLater ? own : records.read().orElseThrow(() -> new IOException("none is whole")));
    RecordState state = RecordState.of(next);
    List<Heartbeat> workers = scope.call(heard -> heard.complete(settings.workers().get()));
    Optional<String> objection =
        records
            .left()
            .filter(it -> !Arrays.equals(own.get(DESPITE), Wire.encode(Owner.class, it)))
            .map(it -> Inheritance.whyLeft(records, it))
            .or(() -> Comparison.objectionOf(workers, state, records.store()));
    if (objection.isPresent()) {
      throw new OldRecordsException(objection.get());
    }
    MetadataVersion version = Ancestry.of(next).version().orElseThrow();
    // Earlier imports may have led to nothing in the store, and this cluster may have led blank.
    long imports = Math.max(1, owner.generation() - head.generation());
    long term = head.version().term() + imports * SKIPPED_TERMS;
    long revision = head.version().revision() + imports * SKIPPED_REVISIONS;
    Stream<MetadataVersion> others =
        Stream.concat(
            Stream.of(own, next).flatMap(it -> Ancestry.of(it).version().stream()),
            workers.stream().map(Heartbeat::seen));
    for (MetadataVersion each : others.toList()) {
      term = Math.max(term, each.term() + SKIPPED_TERMS);
      revision = Math.max(revision, each.revision() + SKIPPED_REVISIONS);
    }
    int format = Wire.decode(Term.Head.class, next.getOrDefault(Term.HEAD, new byte[0])).format();
    next.put(Term.HEAD, Wire.encode(Term.Head.class, new Term.Head(format, revision)));
    Lineage lineage = state.lineage().withImport(term, version.revision());
    next.put(Lineage.KEY, Wire.encode(Lineage.class, lineage));
    next.put(KnownDisks.KEY, Wire.encode(KnownDisks.class, KnownDisks.NONE));
    next.keySet()
        .removeAll(Set.of(IMPORTING, SOURCE, DESPITE, RecordCheck.SUCCESSOR, Fork.SERVERS));

    Optional<Place> before = Place.in(next);
    Volumes volumes = Volumes.above(List.of(records.store()), environment.files().mounts());
    long sinceTerm = before.map(Place::sinceTerm).orElse(term);
    boolean ofOtherCluster =
        before.filter(it -> !it.owner().cluster().equals(settings.cluster())).isPresent();
    if (ofOtherCluster || !next.containsKey(Imported.KEY)) {
      next.put(Imported.KEY, Wire.encode(Imported.class, new Imported(sinceTerm, ofOtherCluster)));
    }
    var place =
        new Place(
            records.store(), records.name(), owner, Fork.idIn(next), volumes, sinceTerm, version);
    next.put(Place.KEY, Wire.encode(Place.class, place));
    LOG.warn(
        ownAreLater
            ? "{} shows that the controllers' records, at revision {}, lack nothing that was confirmed"
            : "going on from the records in {}, at revision {}",
        records.location(),
        version.revision());
    return next;
  }

  /** The version changes last, with the write that removes the mark. */
  private void write(Map<String, byte[]> next) {
    Map<String, byte[]> own = metadata.initial();
    List<String> last =
        List.of(
            Term.HEAD,
            Lineage.KEY,
            Place.KEY,
            KnownDisks.KEY,
            Imported.KEY,
            RecordCheck.SUCCESSOR,
            SOURCE,
            DESPITE,
            IMPORTING);
    Set<String> all = new TreeSet<>(own.keySet());
    all.addAll(next.keySet());
    List<String> differing = new ArrayList<>(all);
    differing.removeIf(key -> last.contains(key) || Arrays.equals(own.get(key), next.get(key)));
    if (!differing.isEmpty() && !differing.equals(List.of(Fork.SERVERS))) {
      metadata.write(Map.of(IMPORTING, Wire.encode(Boolean.class, true)), Set.of(), () -> {});
    }
    for (int i = 0; i < differing.size(); i += KEYS_AT_ONCE) {
      write(next, differing.subList(i, Math.min(differing.size(), i + KEYS_AT_ONCE)), () -> {});
    }
    write(next, last, () -> scope.post(done, next));
  }

  private void write(Map<String, byte[]> next, List<String> keys, Runnable written) {
    Map<String, byte[]> puts = new TreeMap<>(next);
    puts.keySet().retainAll(Set.copyOf(keys));
    Set<String> deletes = new TreeSet<>(keys);
    deletes.removeAll(puts.keySet());
    metadata.write(puts, deletes, written);
  }

  static Map<String, byte[]> mark(String source) {
    return Map.of(
        IMPORTING, Wire.encode(Boolean.class, false), SOURCE, Wire.encode(String.class, source));
  }
}
