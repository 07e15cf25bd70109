package tessera.core.records;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.core.metadata.RecordState;
import tessera.core.metadata.RecordState.Order;
import tessera.core.records.RecordDirectory.Head;
import tessera.core.records.RecordDirectory.Owner;

/**
 * What a store was seen to hold.
 *
 * @param left see {@link RecordDirectory#left}
 * @param content the records themselves, if the controllers' own were not known to include them
 * @param forks the records of the cluster's copies, or of its original, that the controllers lack,
 *     by name. Only controllers without any read them; and nobody knows those that have left
 */
record Survey(
    RecordDirectory records,
    Optional<Owner> owner,
    Optional<Owner> left,
    Optional<Head> head,
    Optional<Map<String, byte[]>> content,
    Map<String, RecordState> forks) {
  /** On a task, for controllers whose records are in that state, and have that place here. */
  static Survey of(
      RecordDirectory records,
      Optional<Owner> owner,
      RecordState own,
      Optional<Place> place,
      RecordSettings settings)
      throws IOException {
    Optional<Head> head = records.head();
    boolean isNew = head.filter(it -> !isKnown(it, own, place)).isPresent();
    return new Survey(
        records,
        owner,
        records.left(),
        head,
        isNew && owner.stream().allMatch(settings::isOwn) ? records.read() : Optional.empty(),
        forksBeside(records, own, settings));
  }

  private static Map<String, RecordState> forksBeside(
      RecordDirectory records, RecordState own, RecordSettings settings) throws IOException {
    Map<String, RecordState> forks = new TreeMap<>();
    for (RecordDirectory each : RecordDirectory.allIn(records.files(), records.store())) {
      if (each.equals(records)
          || !(each.name() + "-").startsWith(settings.name() + "-")
          || each.name().contains(RecordDirectory.ASIDE)
          // An operator has chosen this cluster's records over those of its predecessor's copies.
          || (settings.inheritsRecords() && !each.owner().stream().allMatch(settings::isOwn))) {
        continue;
      }
      if (each.left().isPresent()) {
        forks.put(each.name(), RecordState.BLANK);
      } else if (each.head().filter(it -> !isKnown(it, own, Optional.empty())).isPresent()) {
        Optional<Map<String, byte[]>> read = own.isBlank() ? each.read() : Optional.empty();
        forks.put(each.name(), read.map(RecordState::of).orElse(RecordState.BLANK));
      }
    }
    return forks;
  }

  boolean hasForks() {
    return !forks.isEmpty();
  }

  /** Whoever has recorded its place has dealt with all that earlier owners wrote there. */
  static boolean isKnown(Head head, RecordState own, Optional<Place> place) {
    Order order = own.orderTo(RecordState.at(head.version()));
    return order == Order.SAME
        || order == Order.LATER
        || place.filter(it -> head.isBefore(it.owner())).isPresent();
  }

  /** Whether the store has records that these may not include. */
  boolean hasNewsFor(RecordState own, Optional<Place> place) {
    return head.filter(it -> !isKnown(it, own, place)).isPresent();
  }

  RecordState state() {
    return content
        .map(RecordState::of)
        .or(() -> head.map(it -> RecordState.at(it.version())))
        .orElse(RecordState.BLANK);
  }

  /** The owner or, if the store has lost the owners' files, the last that wrote. */
  Optional<Owner> lastOwner() {
    return owner.or(() -> content.flatMap(Place::in).map(Place::owner));
  }
}
