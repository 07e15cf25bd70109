package tessera.core.coordinator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.job.Jobs;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.store.Store;
import tessera.core.store.StoreDirectories;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.WireException;

/**
 * Hands clients' requests to each open {@link Backup} and {@link Restore}. Runs on the event loop.
 *
 * <p>Nothing is recorded but the one write that adds a restored job or table. A new leader
 * therefore knows no transfers, and their clients start them again. One whose client stops polling
 * is dropped.
 */
final class BackupRequests {
  private static final int MAX_OPEN_TRANSFERS = 16;
  static final long MAX_KEPT_BYTES = 64 << 20;
  private static final int IDLE_TICKS = 60 * Ticks.PER_SECOND;

  /** A backup whose client is silent for this long writes nothing: its directory may be deleted. */
  private static final int UNATTENDED_TICKS = 5 * Ticks.PER_SECOND;

  private final Term term;
  private final TickClock clock;
  private final Store store;
  private final StoreDirectories directories;
  private final Catalog catalog;
  private final HealthLedger health;

  private final Jobs jobs;
  private final Submissions submissions;
  private final BackupUploads uploads;
  private final Map<Long, BackupOperation> transfers = new LinkedHashMap<>();

  BackupRequests(
      Term term,
      TickClock clock,
      Store store,
      StoreDirectories directories,
      Catalog catalog,
      HealthLedger health,
      Jobs jobs,
      Submissions submissions) {
    this.term = term;
    this.clock = clock;
    this.store = store;
    this.directories = directories;
    this.catalog = catalog;
    this.health = health;

    this.jobs = jobs;
    this.submissions = submissions;
    uploads = new BackupUploads(clock);
  }

  void answer(Request.OfBackups request, Requester who, Consumer<Reply> client) {
    if (request instanceof Request.PutBackup put) {
      client.accept(transfers.containsKey(put.id()) ? new Reply.Accepted() : uploads.put(put));
      return;
    } else if (request instanceof Request.ReadBackup read) {
      client.accept(read(read));
      return;
    }
    boolean starts =
        !transfers.containsKey(request.id()) && !(request instanceof Request.PollTransfer);
    long open = transfers.values().stream().filter(each -> each.outcome.isEmpty()).count();
    if (starts && (open >= MAX_OPEN_TRANSFERS || keptBytes() > MAX_KEPT_BYTES)) {
      client.accept(new Reply.Busy());
      return;
    }
    if (starts && request instanceof Request.BackUp backUp) {
      Backup backup = new Backup(backUp, store, clock, catalog, jobs);
      transfers.put(request.id(), backup);
      term.confirm(backup::takeLatestState);
    } else if (starts && request instanceof Request.Restore restore) {
      try {
        uploads
            .take(restore)
            .ifPresent(
                backup ->
                    transfers.put(
                        request.id(),
                        new Restore(
                            restore,
                            who,
                            backup,
                            store,
                            term,
                            clock,
                            directories,
                            catalog,
                            health,
                            submissions)));
      } catch (WireException e) {
        client.accept(Reply.badInput("the backup's manifest is malformed: " + e.getMessage()));
        return;
      }
    }
    BackupOperation transfer = transfers.get(request.id());
    if (transfer == null) {
      client.accept(new Reply.UnknownTransfer());
      return;
    }
    transfer.polledTick = clock.now();
    Optional<Reply> aboutJar =
        transfer.isCopying() && transfer instanceof Restore restore
            ? restore.checkJars()
            : Optional.empty();
    if (aboutJar.isPresent()) {
      client.accept(aboutJar.get());
      return;
    }
    // Only a poll can finish a transfer, so a late copy of its first request changes nothing.
    if (request instanceof Request.PollTransfer && transfer.isCopying()) {
      transfer.advance();
    }
    client.accept(transfer.outcome.orElseGet(transfer::progress));
  }

  private Reply read(Request.ReadBackup request) {
    if (!(transfers.get(request.id()) instanceof Backup backup)) {
      return new Reply.UnknownTransfer();
    }
    Reply part = backup.read(request.offset());
    if (part instanceof Reply.UnknownTransfer && backup.outcome.isPresent()) {
      transfers.remove(request.id());
    }
    return part;
  }

  void tick() {
    uploads.tick();
    for (BackupOperation transfer : List.copyOf(transfers.values())) {
      if (!transfer.writing && clock.now() - transfer.polledTick > IDLE_TICKS) {
        transfer.release();
        transfers.values().remove(transfer);
      } else if (transfer instanceof Backup
          && clock.now() - transfer.polledTick > UNATTENDED_TICKS) {
        transfer.copies.pause();
      } else if (transfer.isCopying()) {
        transfer.copies.tick();
      } else if (transfer instanceof Restore restore) {
        restore.limitAdmission();
      }
    }
  }

  /** Roughly, for the transfers that are open or have lately ended. */
  private long keptBytes() {
    return transfers.values().stream().mapToLong(each -> each.heldBytes() + (64 << 10)).sum();
  }
}
