package tessera.core.table.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;

/**
 * The temporary files of one worker's {@link Run}s. A run has a file to itself while it is written.
 * If that is still short afterwards, a later run of its kind follows it there, since a worker with
 * many partitions has more small runs than it may have open files. Safe for any thread.
 */
final class RunFiles {
  /** The free space is looked at each time that so much more has been written. */
  private static final long CHECK_BYTES = 16 << 20;

  /** Its runs, as much again while they are merged, and three copies of two checkpoints. */
  private static final int DISK_FACTOR = 8;

  /** A file is deleted with the last of its runs, so they should last about equally long. */
  enum Kind {
    PENDING,
    COMMITTED,
    MERGED
  }

  private final LocalFiles files;
  private final Map<Kind, Deque<Shared>> unfilled = new EnumMap<>(Kind.class);
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();

  RunFiles(LocalFiles files) {
    this.files = files;
  }

  /** A file that only the caller appends to, until it {@linkplain Shared#endRun ends its run}. */
  synchronized Shared beginRun(Kind kind) {
    Shared file = unfilledOf(kind).pollLast();
    if (file == null) {
      file = new Shared(kind);
    }
    file.runs++;
    return file;
  }

  private Deque<Shared> unfilledOf(Kind kind) {
    return unfilled.computeIfAbsent(kind, _ -> new ArrayDeque<>());
  }

  /** One file, and how many runs use it. */
  final class Shared {
    final LocalFile file = files.create();

    private final Kind kind;
    private int runs;

    private Shared(Kind kind) {
      this.kind = kind;
    }

    /** Returns the position. Throws if the disk is too full. */
    long append(byte[] bytes, int length) {
      long held = heldBytes.addAndGet(length);
      if (writtenBytes.getAndAdd(length) % CHECK_BYTES + length >= CHECK_BYTES) {
        String need =
            "tables that outgrew memory have %d MiB there so far, which with their merges and checkpoints need up to %d MiB"
                .formatted(Math.ceilDiv(held, 1 << 20), Math.ceilDiv(DISK_FACTOR * held, 1 << 20));
        files.requireRoom(length, need);
      }
      return file.appendUnchecked(bytes, length);
    }

    /** Leaves the file to the next run, unless it has so many bytes. */
    void endRun(long fullBytes) {
      if (file.bytes() >= fullBytes) {
        file.endWriting();
        return;
      }
      synchronized (RunFiles.this) {
        unfilledOf(kind).add(this);
      }
    }

    /** One of its runs is of no further use. */
    void release() {
      synchronized (RunFiles.this) {
        if (--runs > 0) {
          return;
        }
        unfilledOf(kind).remove(this);
      }
      heldBytes.addAndGet(-file.bytes());
      file.close();
    }
  }
}
