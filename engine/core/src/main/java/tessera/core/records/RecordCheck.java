package tessera.core.records;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.Term;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.records.RecordLog.Survey;
import tessera.core.spi.Environment;
import tessera.core.spi.MetadataStore;
import tessera.protocol.Wire;

/**
 * Compares an elected controller's records with those in the cluster's store, before it leads and
 * whenever the store changes under it. Runs on the event loop.
 *
 * <ul>
 *   <li>If the store's have an earlier {@link Owner} than these controllers, it has been put back.
 *       If they have a later one of this cluster, other controllers have been started in place of
 *       these. Either rival may be at work, so an operator must choose.
 *   <li>If they have a later one of another cluster, this one has been replaced, and halts for
 *       good.
 *   <li>If the store's are later, or the controllers have lost the disks that would tell, a {@link
 *       RecordImport} follows. A copy of a cluster leaves its original's alone.
 * </ul>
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

  /** Empty until the takeover has looked at the controllers' disks. */
  private Optional<Disks> disks = Optional.empty();

  private Optional<RecordImport> importing = Optional.empty();

  /** The rival against which an operator has decided. */
  private Optional<Owner> overruled = Optional.empty();

  /** The last {@link #SUCCESSOR} that was written. */
  private Optional<Owner> noted;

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
    log = new RecordLog(environment, metadata, settings, this::review);
    noted = knownSuccessor();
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

  /** Whether the takeover may go on with the records that it has. */
  public boolean mayProceed(Disks found) {
    if (isReplaced()) {
      return true;
    }
    disks = Optional.of(found);
    log.survey().ifPresent(this::review);
    boolean doubted =
        found != Disks.INTACT || Term.isBlank(log.entries()) || metadata instanceof Reread;
    return !decided && problem().isEmpty() && !(doubted && log.awaitsSurvey());
  }

  /** Why only an operator can say that these records are to be used, if that is so. */
  public Optional<String> doubt() {
    if (Term.isBlank(log.entries()) && !log.store().isEmpty() && log.survey().isEmpty()) {
      return Optional.of(
          "has no records, and waits to see whether its store has any: %s. If this cluster is new, \"tessera accept-records\" lets it begin without the store"
              .formatted(log.problem()));
    } else if (rival().filter(this::isSuccessor).isPresent()) {
      return Optional.of(
          "waits for an operator, since other controllers of this cluster have taken over its records in %s. If they are at work, use them, and stop these. Otherwise run \"tessera accept-records\", and these go on from the store's records"
              .formatted(log.store()));
    } else if (rival().isPresent()) {
      return Optional.of(
          "waits for an operator, since %s has gone back to before this cluster took its records over. If other controllers have used the store since, go on with those. Otherwise run \"tessera accept-records\", and this cluster writes its own records there again"
              .formatted(log.store()));
    }
    return log.survey()
        .flatMap(Survey::head)
        .filter(head -> disks.equals(Optional.of(Disks.COPIED)) && head.isBeyond(log.entries()))
        .map(
            _ ->
                "waits for an operator, since the controllers' state is a copy, and the store has later records. To go on from those, start a new cluster with --from-store. To run this copy as it is, beside its original, run \"tessera accept-records\"");
  }

  /** An operator has answered the {@link #doubt}. */
  public void accept() {
    overruled = rival();
    log.waiveLease();
  }

  /** An owner of which only an operator can tell whether it or these controllers are to go on. */
  private Optional<Owner> rival() {
    Optional<Owner> found = log.survey().flatMap(Survey::owner);
    // Controllers that may lack writes may have forgotten that they became its owner.
    boolean intact = disks.equals(Optional.of(Disks.INTACT));
    return found
        .filter(it -> intact && isSuccessor(it))
        .or(this::knownSuccessor)
        .or(() -> found.filter(this::isFormer))
        .filter(it -> !(isMarked() && isOwn(it)));
  }

  private Optional<Owner> knownSuccessor() {
    return Optional.ofNullable(log.entries().get(SUCCESSOR))
        .map(it -> Wire.decode(Owner.class, it));
  }

  private boolean isSuccessor(Owner owner) {
    return knownSuccessor().equals(Optional.of(owner))
        || (isOwn(owner)
            && log.owner().filter(own -> isOwn(own) && own.isBefore(owner)).isPresent());
  }

  private boolean isFormer(Owner owner) {
    return log.owner().filter(own -> isOwn(own) && owner.isBefore(own)).isPresent();
  }

  private boolean isOwn(Owner owner) {
    return owner.cluster().equals(settings.cluster());
  }

  /** The term has made its first write. */
  public void begin() {
    disks = Optional.of(Disks.INTACT);
    begun = true;
    rival().ifPresent(this::stopUnlessOverruled);
    log.begin();
  }

  /** What the takeover waits for without end, in words that follow the controller's name. */
  public String problem() {
    boolean blank = Term.isBlank(log.entries());
    if (isReplaced()) {
      return "";
    } else if (importing.isPresent() || isMarked() || (blank && settings.inheritsRecords())) {
      String why =
          importing
              .map(RecordImport::delay)
              .orElse(log.survey().isPresent() ? "it finds none there" : log.problem());
      return "is reading the cluster's records from "
          + settings.store().get()
          + (why.isEmpty() ? "" : ": " + why);
    } else if (blank && log.survey().filter(Survey::hasForks).isPresent()) {
      return "has no records, and the store has those of this cluster and of copies of it. Start a new cluster from one of them, with --from-store";
    }
    return "";
  }

  private boolean isMarked() {
    return metadata.initial().containsKey(RecordImport.IMPORTING);
  }

  private void review(Survey survey) {
    if (decided || survey.owner().isEmpty()) {
      return;
    }
    Owner found = survey.owner().get();
    Optional<Owner> rival = rival();
    if (isOfFormerStore(survey) || !(isOwn(found) || isFormer(found))) {
      decided = true;
      log.close();
      String why =
          "another cluster was started from the records in %s, and has taken over this one's jobs, tables and graphs. Use that cluster, and stop this one"
              .formatted(survey.records().store());
      LoggerFactory.getLogger(RecordCheck.class).error(why);
      Map<String, byte[]> note = Map.of(Term.REPLACED, Wire.encode(String.class, why));
      metadata.write(note, Set.of(), () -> {});
      environment.scheduler().post(() -> takeOverWith(log.entries(), note));
    } else if (rival.isPresent() && !(rival.equals(overruled) && isSuccessor(rival.get()))) {
      stopUnlessOverruled(rival.get());
    } else if (isMarked() && survey.head().isPresent()) {
      decided = true;
      importing =
          Optional.of(
              new RecordImport(
                  environment,
                  metadata,
                  survey.records(),
                  settings,
                  entries -> takeOverWith(entries, Map.of())));
    } else if (needsImport(survey)) {
      decided = true;
      log.close();
      // A deposed leader, to which its successor's records look later, gets no further.
      Map<String, byte[]> mark = RecordImport.mark(false);
      metadata.write(mark, Set.of(), () -> takeOverWith(log.entries(), mark));
    }
  }

  /** That has an owner only if others have taken it over, even under this cluster's name. */
  private boolean isOfFormerStore(Survey survey) {
    return !survey.records().store().equals(log.store());
  }

  /** A takeover that has not begun waits by itself. */
  private void stopUnlessOverruled(Owner rival) {
    if (isSuccessor(rival) && !noted.equals(Optional.of(rival))) {
      noted = Optional.of(rival);
      log.write(Map.of(SUCCESSOR, Wire.encode(Owner.class, rival)), Set.of(), () -> {});
    }
    if (begun && !decided && !overruled.equals(Optional.of(rival))) {
      decided = true;
      log.close();
      // Only once the writes that are under way are among the entries.
      metadata.write(Map.of(), Set.of(), () -> takeOverWith(log.entries(), Map.of()));
    }
  }

  private boolean needsImport(Survey survey) {
    return survey.head().isPresent()
        && !survey.hasForks()
        && disks.filter(found -> found != Disks.COPIED).isPresent()
        && (disks.get() == Disks.MAY_LACK_WRITES
            || rival().isPresent()
            || survey.head().get().isBeyond(log.entries()));
  }

  private void takeOverWith(Map<String, byte[]> entries, Map<String, byte[]> more) {
    if (!closed) {
      Map<String, byte[]> all = new TreeMap<>(entries);
      all.putAll(more);
      takeOverAgain.accept(new Reread(metadata, all));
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
