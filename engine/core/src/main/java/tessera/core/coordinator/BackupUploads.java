package tessera.core.coordinator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import tessera.core.backup.BackupDirectory;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * The parts of large backups that have been sent ahead of their restores. Only the oldest upload
 * may grow beyond the leader's room, so one always finishes. Runs on the event loop.
 */
final class BackupUploads {
  private static final int MAX_UPLOADS = 16;
  private static final long ROOM_BYTES = 64 << 20;
  private static final int IDLE_TICKS = 30 * Ticks.PER_SECOND;

  private static final class Upload {
    final List<byte[]> parts = new ArrayList<>();
    int bytes;
    long askedTick;
  }

  private final TickClock clock;
  private final SequencedMap<Long, Upload> uploads = new LinkedHashMap<>();

  BackupUploads(TickClock clock) {
    this.clock = clock;
  }

  Reply put(Request.PutBackup put) {
    if (!uploads.containsKey(put.id()) && put.offset() == 0 && uploads.size() >= MAX_UPLOADS) {
      return new Reply.Busy();
    }
    Upload upload =
        put.offset() == 0
            ? uploads.computeIfAbsent(put.id(), _ -> new Upload())
            : uploads.get(put.id());
    if (upload == null || put.offset() > upload.bytes) {
      return new Reply.UnknownTransfer();
    }
    upload.askedTick = clock.now();
    if (put.offset() < upload.bytes) {
      return new Reply.Accepted();
    } else if (put.part().length != Request.OfBackups.PART_BYTES
        || upload.bytes >= BackupDirectory.MAX_MANIFEST_BYTES) {
      return Reply.badInput("the backup's manifest is malformed, or too large");
    } else if (uploads.firstEntry().getKey() != put.id()
        && uploads.values().stream().mapToLong(each -> each.bytes).sum() > ROOM_BYTES) {
      return new Reply.Busy();
    }
    upload.parts.add(put.part());
    upload.bytes += put.part().length;
    return new Reply.Accepted();
  }

  /** The whole of a restore's backup, unless a part is missing. */
  Optional<byte[]> take(Request.Restore restore) {
    Upload upload = Optional.ofNullable(uploads.get(restore.id())).orElseGet(Upload::new);
    if (upload.bytes != restore.offset()) {
      return Optional.empty();
    }
    uploads.remove(restore.id());
    ByteBuffer whole = ByteBuffer.allocate(upload.bytes + restore.backup().length);
    upload.parts.forEach(whole::put);
    return Optional.of(whole.put(restore.backup()).array());
  }

  void tick() {
    uploads.values().removeIf(upload -> clock.now() - upload.askedTick > IDLE_TICKS);
  }
}
