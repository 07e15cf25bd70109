package tessera.core.records;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.Term;
import tessera.core.records.Comparison.Doubt;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.spi.Environment;
import tessera.core.spi.MetadataStore;
import tessera.protocol.Wire;

/**
 * Acts on the {@link Comparison} of an elected controller's records with those in the cluster's
 * store, before it leads and whenever the store changes under it. Runs on the event loop.
 *
 * <pre>
 * going on --another cluster has taken the records over--> halted for good
 *   | |  `--a doubt--> waiting --an operator answers, or the doubt ends--> going on
 *   | `--the store's records are later--> {@link RecordImport} --> another takeover
 *   `--the store is silent, and these records may be old--> waiting
 * </pre>
 *
 * <p>An ordinary election does not wait for this, since nothing passes the log's gate before it.
 */
public final class RecordCheck {
  /**
   * Names the controllers of this cluster that were seen to have taken over. The store may go away
   * or be put back, and that must not end the wait for an operator.
   */
  static final String SUCCESSOR = "records-successor";

  private final Environment environment;
  private final MetadataStore metadata;
  private final RecordSettings settings;
  private final Consumer<MetadataStore> takeOverAgain;
  private final RecordLog log;

  /** The subjects of the doubts that an operator has answered. */
  private final Set<Object> answered = new HashSet<>();

  /** Empty until the takeover has looked at the controllers' disks. */
  private Optional<Disks> disks = Optional.empty();

  private Optional<RecordImport> importing = Optional.empty();
  private Optional<Owner> successor;
  private boolean begun;
  private boolean decided;
  private boolean closed;

  /** What the disks of the controllers that vote say about their records. */
  public enum Disks {
    INTACT,
    MAY_LACK_WRITES,
    COPIED
  }

  /** {@code takeOverAgain} ends the takeover, and any leader, and begins another in their term. */
  public RecordCheck(
      Environment environment,
      MetadataStore metadata,
      RecordSettings settings,
      Consumer<MetadataStore> takeOverAgain) {
    this.environment = environment;
    this.metadata = metadata;
    this.settings = settings;
    this.takeOverAgain = takeOverAgain;
    log = new RecordLog(environment, metadata, settings, this::review, this::halt);
    successor =
        Optional.ofNullable(metadata.initial().get(SUCCESSOR))
            .filter(_ -> !isMarked())
            .map(it -> Wire.decode(Owner.class, it));
  }

  /** What the term is to write to. */
  public MetadataStore metadata() {
    return isReplaced() ? metadata : log;
  }

  private boolean isReplaced() {
    return metadata.initial().containsKey(Term.REPLACED);
  }

  public void tick() {
    if (!isReplaced()) {
      log.tick();
    }
  }

  /** Whether the cluster has a store, or its records had one. */
  public boolean isNeeded() {
    return !log.store().isEmpty() || Place.in(log.entries()).isPresent() || !problem().isEmpty();
  }

  /** Whether the takeover may go on with the records that it has, once any doubt is answered. */
  public boolean mayProceed(Disks found) {
    if (isReplaced()) {
      return true;
    }
    disks = Optional.of(found);
    review();
    boolean doubted =
        found != Disks.INTACT || Term.isBlank(log.entries()) || metadata instanceof Reread;
    return !decided && problem().isEmpty() && !(doubted && log.awaitsSurvey());
  }

  /** Why only an operator can say that these records are to be used, if that is so. */
  public Optional<String> doubt() {
    return doubts().stream()
        .filter(it -> !answered.contains(it.subject()))
        .findFirst()
        .map(Doubt::why);
  }

  /** An operator has answered the {@link #doubt}. */
  public void accept() {
    doubts().forEach(it -> answered.add(it.subject()));
    log.waiveLease();
  }

  private List<Doubt> doubts() {
    List<Doubt> doubts = new ArrayList<>();
    String store = log.store();
    if (successor.isPresent()) {
      doubts.add(
          new Doubt(
              successor.get(),
              "waits for an operator, since other controllers of this cluster have taken over its records in %s. If they are at work, use them, and stop these. Otherwise run \"tessera accept-records\", and these go on from the store's records"
                  .formatted(store),
              false));
    }
    comparison().ifPresent(it -> doubts.addAll(it.doubts()));
    boolean isCopy = disks.equals(Optional.of(Disks.COPIED));
    boolean isSilent = !begun && !store.isEmpty() && log.survey().isEmpty();
    Optional<String> former = Place.in(log.entries()).map(Place::store);
    if (isSilent && Term.isBlank(log.entries())) {
      doubts.add(
          new Doubt(
              store,
              "has no records, and waits to see whether its store has any: %s. If this cluster is new, \"tessera accept-records\" lets it begin without the store"
                  .formatted(log.problem()),
              true));
    } else if (isCopy && (isSilent || !former.orElse(store).equals(store))) {
      String cause = isSilent ? log.problem() : "that is no longer its store";
      doubts.add(
          new Doubt(
              store,
              "waits, since the controllers' state is a copy, and it cannot see whether %s has later records: %s. To run this copy as it is, run \"tessera accept-records\""
                  .formatted(isSilent ? store : former.get(), cause),
              true));
    }
    return doubts;
  }

  private Optional<Comparison> comparison() {
    return log.survey()
        .filter(_ -> disks.isPresent())
        .map(it -> new Comparison(log.entries(), log.owner(), disks.get(), it, settings));
  }

  /** The term has made its first write. */
  public void begin() {
    disks = Optional.of(Disks.INTACT);
    begun = true;
    log.begin();
    review();
  }

  /** What the takeover waits for without end, in words that follow the controller's name. */
  public String problem() {
    boolean blank = Term.isBlank(log.entries());
    if (isReplaced()) {
      return "";
    } else if (blank && !isMarked() && log.survey().filter(Survey::hasForks).isPresent()) {
      return "has no records, and the store has those of this cluster and of copies of it. Start the workers that still have their disks, which can show which are theirs. Or start a new cluster from one of them, with --from-store";
    } else if (isMarked() || (blank && settings.inheritsRecords())) {
      String why =
          importing
              .map(RecordImport::delay)
              .or(() -> log.survey().map(it -> RecordImport.whyNot(it, settings)))
              .orElse(log.problem());
      return "is reading the cluster's records from "
          + settings.store().get()
          + (why.isEmpty() ? "" : ": " + why);
    }
    return "";
  }

  private boolean isMarked() {
    return metadata.initial().containsKey(RecordImport.IMPORTING);
  }

  private void review() {
    Optional<Comparison> found = comparison();
    if (decided || found.isEmpty()) {
      return;
    }
    Survey survey = log.survey().orElseThrow();
    Optional<String> fork = found.get().fork().filter(_ -> !isMarked());
    if (fork.isPresent()) {
      writeAndTakeOver(RecordImport.mark(fork.get()));
    } else if (found.get().isReplaced()) {
      halt(survey.records().store());
    } else if (isMarked()) {
      if (survey.head().isPresent()) {
        decided = true;
        importing =
            Optional.of(
                new RecordImport(
                    environment, metadata, survey.records(), settings, this::takeOverWith));
      }
    } else {
      found.get().successor().ifPresent(this::noteSuccessor);
      if (doubt().isPresent() || (begun && !problem().isEmpty())) {
        stopLeading();
      } else if (doubts().stream().noneMatch(Doubt::keepsOwn) && found.get().callsForImport()) {
        // A deposed leader, to which its successor's records look later, gets no further.
        Map<String, byte[]> mark = new TreeMap<>(RecordImport.mark(survey.records().name()));
        survey.left().ifPresent(it -> mark.put(RecordImport.DESPITE, Wire.encode(Owner.class, it)));
        writeAndTakeOver(mark);
      }
    }
  }

  private void noteSuccessor(Owner found) {
    if (!successor.equals(Optional.of(found))) {
      successor = Optional.of(found);
      log.write(Map.of(SUCCESSOR, Wire.encode(Owner.class, found)), Set.of(), () -> {});
    }
  }

  /** A takeover that has not begun waits by itself. */
  private void stopLeading() {
    if (begun) {
      writeAndTakeOver(Map.of());
    }
  }

  private void halt(String store) {
    decided = true;
    log.close();
    String why =
        "another cluster was started from the records in %s, and has taken over this one's jobs, tables and graphs. Use that cluster, and stop this one"
            .formatted(store);
    LoggerFactory.getLogger(RecordCheck.class).error(why);
    Map<String, byte[]> note = Map.of(Term.REPLACED, Wire.encode(String.class, why));
    metadata.write(note, Set.of(), () -> {});
    environment.scheduler().post(() -> takeOverWith(entriesWith(note)));
  }

  /** The writes that are under way are among the entries by then. */
  private void writeAndTakeOver(Map<String, byte[]> puts) {
    decided = true;
    log.close();
    metadata.write(puts, Set.of(), () -> takeOverWith(entriesWith(puts)));
  }

  private Map<String, byte[]> entriesWith(Map<String, byte[]> more) {
    Map<String, byte[]> all = new TreeMap<>(log.entries());
    all.putAll(more);
    return all;
  }

  private void takeOverWith(Map<String, byte[]> entries) {
    if (!closed) {
      takeOverAgain.accept(new Reread(metadata, entries));
    }
  }

  public void close() {
    closed = true;
    log.close();
    importing.ifPresent(RecordImport::close);
  }

  /** The same term, as if it had begun now. */
  private record Reread(MetadataStore store, Map<String, byte[]> initial) implements MetadataStore {
    @Override
    public long term() {
      return store.term();
    }

    @Override
    public void write(Map<String, byte[]> puts, Set<String> deletes, Runnable done) {
      store.write(puts, deletes, done);
    }

    @Override
    public Optional<Copies> copies() {
      return store.copies();
    }
  }
}
