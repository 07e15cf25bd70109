package tessera.core.records;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.records.RecordLog.Survey;

/**
 * The records in the store that a cluster had before its present one, or before it had none.
 * Another store must not lift a fence, so they get a last look. But a cluster can leave a store
 * that is gone for good. Runs on the event loop.
 */
final class FormerStore {
  private final RecordDirectory records;
  private final Owner own;
  private final StoreRequests requests;
  private boolean sawOwner;

  FormerStore(RecordDirectory records, Owner own, StoreRequests requests) {
    this.records = records;
    this.own = own;
    this.requests = requests;
  }

  boolean mayBeLeft() {
    return sawOwner || requests.isAway();
  }

  /**
   * The listener learns of an owner only if that has taken the records over.
   *
   * @param isLast whether the cluster has no store now, so that these would pass for its latest
   */
  void look(boolean isLast, Consumer<Survey> listener) {
    if (requests.isReady()) {
      requests.start(
          "look-at-former-records",
          () -> {
            Optional<Owner> owner = records.owner();
            if (isLast && owner.equals(Optional.of(own))) {
              records.files().delete(records.location());
            }
            return owner.filter(own::isBefore);
          },
          later -> {
            sawOwner = later.isEmpty();
            listener.accept(new Survey(records, later, Optional.empty(), false));
          },
          () -> {});
    }
  }

  /** On a task, once the present store has a snapshot. */
  void deleteIfMovedTo(RecordDirectory present) throws IOException {
    records.deleteIfMoved(present, own);
  }
}
