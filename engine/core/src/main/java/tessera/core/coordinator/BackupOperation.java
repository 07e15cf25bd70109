package tessera.core.coordinator;

import java.util.Optional;
import tessera.core.store.Store;
import tessera.core.store.Transfer;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** A backup or a restore, which drives one {@link Transfer}. Runs on the event loop. */
abstract class BackupOperation {
  final Store store;
  final Transfer copies;
  Runnable unpin = () -> {};
  Optional<Reply> outcome = Optional.empty();
  long polledTick;

  /** Whether it waits for the metadata store, or for the admission of a job. */
  boolean writing;

  BackupOperation(Store store) {
    this.store = store;
    copies = new Transfer(store);
  }

  /** Finishes the transfer if it can be finished. */
  abstract void advance();

  abstract long heldBytes();

  /** Lets workers remove the files that were kept for it. May be repeated. */
  void release() {
    copies.stop();
    unpin.run();
  }

  boolean isCopying() {
    return outcome.isEmpty() && !writing;
  }

  String problem() {
    return copies.problem();
  }

  Reply progress() {
    return new Reply.Transferring(
        copies.copiedBytes(),
        copies.totalBytes(),
        copies.durableFiles(),
        writing ? "" : problem(),
        again());
  }

  Optional<Request.BackUp> again() {
    return Optional.empty();
  }

  void finish(Reply reply) {
    writing = false;
    outcome = Optional.of(reply);
    release();
  }
}
