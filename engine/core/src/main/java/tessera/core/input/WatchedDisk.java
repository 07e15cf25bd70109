package tessera.core.input;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import tessera.core.spi.LocalDisk;
import tessera.core.task.Ticks;

/**
 * A disk for temporary files that tells when it hangs. Nothing can interrupt a thread that waits
 * for such a disk, so the event loop watches for calls that do not return.
 */
public final class WatchedDisk implements LocalDisk {
  private static final int HUNG_SECONDS = 20;

  private final LocalDisk disk;
  private final AtomicInteger open = new AtomicInteger();
  private final AtomicLong writtenBytes = new AtomicLong();
  private volatile boolean answered;
  private int silentTicks;

  public WatchedDisk(LocalDisk disk) {
    this.disk = disk;
  }

  /** On the event loop. Returns an error for as long as calls are open and none has returned. */
  public Optional<LocalFile.DiskException> tick() {
    silentTicks = answered || open.get() == 0 ? 0 : silentTicks + 1;
    answered = false;
    if (silentTicks <= HUNG_SECONDS * Ticks.PER_SECOND) {
      return Optional.empty();
    }
    var why = new IOException("its disk has not answered for " + HUNG_SECONDS + " s");
    return Optional.of(new LocalFile.DiskException(disk, "write", why));
  }

  @Override
  public File create() throws IOException {
    File file;
    open.incrementAndGet();
    try {
      file = disk.create();
    } finally {
      returned();
    }
    return new File() {
      @Override
      public void write(long position, ByteBuffer from) throws IOException {
        writtenBytes.addAndGet(from.remaining());
        open.incrementAndGet();
        try {
          file.write(position, from);
        } finally {
          returned();
        }
      }

      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        open.incrementAndGet();
        try {
          file.read(position, into);
        } finally {
          returned();
        }
      }

      @Override
      public void readAhead(long position, int length) throws IOException {
        open.incrementAndGet();
        try {
          file.readAhead(position, length);
        } finally {
          returned();
        }
      }

      @Override
      public void endWriting() throws IOException {
        open.incrementAndGet();
        try {
          file.endWriting();
        } finally {
          returned();
        }
      }

      @Override
      public void yieldCache() {
        file.yieldCache();
      }

      @Override
      public void close() throws IOException {
        open.incrementAndGet();
        try {
          file.close();
        } finally {
          returned();
        }
      }
    };
  }

  @Override
  public long freeBytes() {
    open.incrementAndGet();
    try {
      return disk.freeBytes();
    } finally {
      returned();
    }
  }

  @Override
  public long writtenBytes() {
    return writtenBytes.get();
  }

  @Override
  public long maxHeapBytes() {
    return disk.maxHeapBytes();
  }

  @Override
  public long tableHeapBytes(long heapBytes) {
    return disk.tableHeapBytes(heapBytes);
  }

  @Override
  public void overlap(int count, IntConsumer read) {
    disk.overlap(count, read);
  }

  @Override
  public String location() {
    return disk.location();
  }

  private void returned() {
    answered = true;
    open.decrementAndGet();
  }
}
