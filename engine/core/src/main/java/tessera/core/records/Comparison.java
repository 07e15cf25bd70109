package tessera.core.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.core.metadata.RecordState;
import tessera.core.metadata.RecordState.Order;
import tessera.core.records.RecordCheck.Disks;
import tessera.core.records.RecordDirectory.Owner;
import tessera.protocol.Message.Heartbeat;

/**
 * What follows from the controllers' records, the store's and the workers' marks. It changes
 * nothing. The store's records replace the controllers' only if they include all that those, and
 * the workers, know to have been confirmed. Whatever cannot be proven is a {@link Doubt}.
 */
final class Comparison {
  /**
   * A question that only an operator can answer.
   *
   * @param subject what an answer holds for
   * @param why in words that follow the controller's name
   * @param keepsOwn whether the answer is to go on from the controllers' records
   */
  record Doubt(Object subject, String why, boolean keepsOwn) {}

  private static final String CHOICE =
      ". To go on from the store's, start a new cluster with --from-store. To go on from the controllers', and set the store's aside, run \"tessera accept-records\"";

  private final RecordSettings settings;
  private final Disks disks;
  private final Survey survey;
  private final String store;
  private final RecordState own;
  private final Optional<Place> place;
  private final Optional<Owner> self;
  private final Map<String, byte[]> entries;

  /** {@code self} is the owner that these controllers have become in that store. */
  Comparison(
      Map<String, byte[]> entries,
      Optional<Owner> self,
      Disks disks,
      Survey survey,
      RecordSettings settings) {
    this.entries = entries;
    this.settings = settings;
    this.disks = disks;
    this.survey = survey;
    this.self = self.filter(settings::isOwn);
    store = survey.records().store();
    own = RecordState.of(entries);
    place = Place.in(entries).filter(it -> it.isAt(survey.records()));
  }

  /** Whether another cluster was started from these records. */
  boolean isReplaced() {
    return survey.lastOwner().filter(it -> !settings.isOwn(it)).isPresent() && former().isEmpty();
  }

  /** Other controllers of this cluster that have taken over from these. */
  Optional<Owner> successor() {
    // Controllers that may lack writes may have forgotten that they became its owner.
    return survey
        .lastOwner()
        .filter(
            it ->
                disks == Disks.INTACT
                    && settings.isOwn(it)
                    && !FormerStores.claimsIn(entries).contains(it))
        .filter(it -> self.filter(earlier -> earlier.isBefore(it)).isPresent());
  }

  /** An owner from before these controllers: the store has been put back, or is an old copy. */
  private Optional<Owner> former() {
    return survey
        .lastOwner()
        .filter(
            it ->
                self.map(it::isBefore)
                    .orElse(
                        !settings.isOwn(it)
                            && !own.isBlank()
                            && (!hasNews() || survey.left().equals(Optional.of(it)))));
  }

  private boolean hasNews() {
    return survey.hasNewsFor(own, place);
  }

  /**
   * For controllers without records, in a store that has those of an original and of its copies:
   * the only ones that the workers can have followed.
   */
  Optional<String> fork() {
    if (!own.isBlank()
        || disks == Disks.COPIED
        || !survey.hasForks()
        || survey.forks().containsValue(RecordState.BLANK)) {
      return Optional.empty();
    }
    List<Heartbeat> workers = settings.workers().get();
    Map<String, RecordState> all = new TreeMap<>(survey.forks());
    all.values().removeIf(it -> objectionOf(workers, it, store).isPresent());
    if (survey.head().isPresent()
        && (survey.content().isEmpty() || objectionOf(workers, survey.state(), store).isEmpty())) {
      all.put(survey.records().name(), survey.state());
    }
    boolean isProven =
        all.size() == 1 && workers.stream().anyMatch(it -> it.confirmed().revision() > 0);
    return all.keySet().stream().findAny().filter(_ -> isProven && survey.left().isEmpty());
  }

  /** Whether the store's records are to be taken, unless a doubt says to keep these. */
  boolean callsForImport() {
    // Only a store in which the records were kept has all that the lost disks had.
    boolean vouches = place.isPresent() || own.orderTo(survey.state()) == Order.SAME;
    return survey.head().isPresent()
        && disks != Disks.COPIED
        && !(own.isBlank() && survey.hasForks())
        && (hasNews() || successor().isPresent() || (disks == Disks.MAY_LACK_WRITES && vouches));
  }

  List<Doubt> doubts() {
    List<Doubt> doubts = new ArrayList<>();
    if (former().isPresent() && !(self.isEmpty() && former().equals(survey.left()))) {
      doubts.add(
          keeping(
              former(),
              "%s has gone back to before this cluster took its records over. If other controllers have used the store since, go on with those. Otherwise run \"tessera accept-records\", and this cluster writes its own records there again"
                  .formatted(store)));
    }
    if (wasLeft()) {
      String rest =
          hasNews()
              ? "from the records that it left here"
              : "from the controllers' records, even if they have none";
      doubts.add(
          new Doubt(
              survey.records().markOf(survey.left().orElseThrow()),
              "waits for an operator, since this cluster has left %s for another store or none, and may have gone on there. Give it its latest \"store\" setting. To give up what it did there, and go on %s, run \"tessera accept-records\""
                  .formatted(store, rest),
              !hasNews()));
    }
    if (disks == Disks.COPIED && (hasNews() || survey.hasForks())) {
      doubts.add(
          keeping(
              Disks.COPIED,
              "the controllers' state is a copy, and the store has later records. To go on from those, start a new cluster with --from-store. To run this copy as it is, beside its original, run \"tessera accept-records\""));
    } else if (callsForImport()) {
      objection().ifPresent(why -> doubts.add(keeping(survey.head(), why)));
    }
    return doubts;
  }

  private static Doubt keeping(Object subject, String why) {
    return new Doubt(subject, "waits for an operator, since " + why, true);
  }

  /** Intact controllers know where they have been since, unless they believe that they are here. */
  private boolean wasLeft() {
    boolean knowsBetter =
        disks == Disks.INTACT
            && !own.isBlank()
            && !hasNews()
            && place.stream()
                .allMatch(
                    it ->
                        survey.left().stream()
                            .allMatch(
                                left ->
                                    left.isBefore(it.owner()) || FormerStores.lists(entries, it)));
    return survey.left().isPresent() && !knowsBetter;
  }

  /** Why the store's records are not provably the later ones. */
  private Optional<String> objection() {
    RecordState stored = hasNews() ? survey.state() : own;
    Order order = own.orderTo(stored);
    // What controllers wrote after they had last recorded their place, they confirmed only there.
    Order confirmed =
        place
            .filter(_ -> order == Order.DIVERGED)
            .map(it -> RecordState.at(it.recordedAt()).orderTo(stored))
            .orElse(order);
    if (successor().isEmpty() && confirmed != Order.EARLIER && confirmed != Order.SAME) {
      return Optional.of(
          (order == Order.UNKNOWN
                      ? "it cannot tell whether its own records or those in %s are the later"
                      : "its own records and those in %s have diverged: each has changes that the other lacks")
                  .formatted(store)
              + CHOICE);
    }
    return objectionOf(settings.workers().get(), stored, store);
  }

  /** Names a worker that knows of something confirmed which those records lack. */
  static Optional<String> objectionOf(List<Heartbeat> workers, RecordState stored, String store) {
    return workers.stream()
        .filter(it -> !stored.lineage().mayInclude(it.confirmed(), stored.revision()))
        .findFirst()
        .map(
            it ->
                "%s has seen later records confirmed than those in %s. If the cluster has since had another store, give it that one. If this one was put back, undo that. To give the later ones up, stop every node and delete the file \"mark\" in each worker's state directory"
                    .formatted(it.worker().name(), store));
  }
}
