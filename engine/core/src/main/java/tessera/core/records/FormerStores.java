package tessera.core.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import tessera.core.metadata.RecordState;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.spi.FileStore;
import tessera.core.task.Ticks;
import tessera.protocol.Wire;

/**
 * Leaves the stores that a cluster had before its present one, or before it had none. Another store
 * must not lift a fence, and records that stay behind must not pass for the latest. Runs on the
 * event loop.
 *
 * <pre>
 * the recorded {@link Place} --is listed too--> asked --no later owner or records, or an operator's word--> only listed
 * only listed --marked as left, and emptied of all but its owners--> forgotten
 * </pre>
 */
final class FormerStores {
  /** That of the list, which changes with the {@link Place}. */
  static final String KEY = "records-former-places";

  private static final int RETRY_TICKS = 10 * Ticks.PER_SECOND;

  /** That of the owners that these controllers have been about to write, in any store. */
  static final String CLAIMS = "records-claims";

  private static final int CLAIMS_KEPT = 64;

  private record Listed(List<Place> places) {}

  private record Claims(List<Owner> owners) {}

  final StoreRequests requests;

  private final FileStore files;
  private final RecordSettings settings;
  private boolean hasAnswered;
  private boolean isVouchedFor;
  private int turn;

  FormerStores(FileStore files, RecordSettings settings, StoreRequests requests) {
    this.files = files;
    this.settings = settings;
    this.requests = requests;
  }

  static List<Place> in(Map<String, byte[]> entries) {
    byte[] listed = entries.get(KEY);
    return listed == null ? List.of() : Wire.decode(Listed.class, listed).places;
  }

  /** Whether leaving that place was begun, so that it may have the mark, or yet get it. */
  static boolean lists(Map<String, byte[]> entries, Place place) {
    return in(entries).stream()
        .anyMatch(it -> it.store().equals(place.store()) && it.owner().equals(place.owner()));
  }

  static List<Owner> claimsIn(Map<String, byte[]> entries) {
    byte[] claims = entries.get(CLAIMS);
    return claims == null ? List.of() : Wire.decode(Claims.class, claims).owners;
  }

  static byte[] withClaim(Map<String, byte[]> entries, Owner next) {
    List<Owner> all = new ArrayList<>(claimsIn(entries));
    all.remove(next);
    all.add(next);
    return Wire.encode(
        Claims.class, new Claims(all.subList(Math.max(0, all.size() - CLAIMS_KEPT), all.size())));
  }

  static byte[] encode(List<Place> places) {
    return Wire.encode(Listed.class, new Listed(places));
  }

  /** Takes an operator's word that nobody has taken over the records in the recorded place. */
  void vouch() {
    isVouchedFor = true;
  }

  /**
   * Whether the recorded place may be given up. If not, it is asked.
   *
   * @param own what these controllers have since become, perhaps there under another name
   */
  boolean mayLeave(Place place, RecordState state, List<Owner> own, Runnable takenOver) {
    if (!hasAnswered && requests.isReady()) {
      requests.start(
          "leave-records",
          () -> {
            if (!hasLaterOwner(place, own) && hasLaterRecords(place, state)) {
              throw new IOException(
                  "it has later records than the controllers; give the cluster that store again, and it takes them");
            }
            return isTakenOver(place, own);
          },
          isTaken -> {
            hasAnswered = !isTaken;
            if (isTaken) {
              takenOver.run();
            }
          },
          () -> {});
    }
    return hasAnswered || (isVouchedFor && requests.isAway());
  }

  /** Turns to one of the listed places now and then. {@code done} learns if it was taken over. */
  void clear(
      List<Place> places, RecordState state, List<Owner> own, BiConsumer<Place, Boolean> done) {
    if (requests.isReady() && (turn == 0 || requests.idleTicks() >= RETRY_TICKS)) {
      Place place = places.get(turn++ % places.size());
      requests.start(
          "delete-former-records",
          () -> {
            boolean isTaken = isTakenOver(place, own);
            RecordDirectory records = place.recordsIn(files);
            if (!isTaken && records.owner().filter(it -> !it.isBefore(place.owner())).isPresent()) {
              if (!hasLaterRecords(place, state)) {
                records.deleteLogsOf(place.owner());
              }
              records.markLeft(place.owner());
            }
            return isTaken;
          },
          isTaken -> done.accept(place, isTaken),
          () -> {});
    }
  }

  /**
   * On a task. It marks and then looks, while whoever takes over fences and then looks for the
   * mark. So one learns of the other.
   */
  private boolean isTakenOver(Place place, List<Owner> own) throws IOException {
    if (place
        .findOwner(files, settings)
        .filter(it -> !place.owner().isBefore(it) || own.contains(it))
        .isPresent()) {
      try {
        place.recordsIn(files).markLeft(place.owner());
      } catch (IOException _) {
        // A store that is full or read-only can be left. It stays listed until it has the mark.
      }
    }
    return hasLaterOwner(place, own);
  }

  /** On a task. The controllers' disks may have gone back. */
  private boolean hasLaterRecords(Place place, RecordState state) throws IOException {
    return place
        .recordsIn(files)
        .head()
        .filter(it -> !Survey.isKnown(it, state, Optional.of(place)))
        .isPresent();
  }

  private boolean hasLaterOwner(Place place, List<Owner> own) throws IOException {
    return place
        .findOwner(files, settings)
        .filter(it -> place.owner().isBefore(it) && !own.contains(it))
        .isPresent();
  }
}
