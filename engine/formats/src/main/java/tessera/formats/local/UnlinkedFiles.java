package tessera.formats.local;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static tessera.formats.local.DirectWriter.BLOCK_BYTES;

import com.sun.management.OperatingSystemMXBean;
import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.LocalDisk;
import tessera.protocol.DiskSpace;

/**
 * Temporary files in a directory, each unlinked as soon as it is open.
 *
 * <p>Rounds read their files in a cycle, and a page cache that is a little too small for that
 * misses every time. So the files together keep only a fixed number of blocks in the cache: the
 * first to be used while there is room. The others bypass it ({@code O_DIRECT}), which also takes
 * far less processor time than finding free pages does. See journal/decisions/direct-io.md.
 *
 * <p>A {@code FileChannel} closes when a thread that uses it is interrupted, as tasks are at the
 * end of every epoch. An asynchronous channel does not, so this uses those, on the caller's own
 * thread.
 */
public final class UnlinkedFiles implements LocalDisk {
  /** What the system, the worker, a DataNode and this JVM take beside its heap. */
  private static final long OTHER_BYTES = 768 << 20;

  private static final int PAGE_BYTES = 4 << 10;
  private static final int SHORT_READ_BYTES = 64 << 10;
  private static final int MAX_WINDOWS = 2 * Runtime.getRuntime().availableProcessors() + 2;

  private static final ExecutorService CALLING_THREAD =
      new ThreadPoolExecutor(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>()) {
        @Override
        public void execute(Runnable task) {
          task.run();
        }
      };

  /** Bytes of a file that were read directly, from {@code start} on, up to the buffer's limit. */
  private record Window(OpenFile file, long start, ByteBuffer bytes) {}

  /** A block that will be written directly once it is full. */
  private static final class PartialBlock {
    final ByteBuffer bytes = DirectWriter.takeBuffer();
    int filled;
  }

  private final Path directory;
  private final LongSupplier cacheBytes;
  private final SpaceWatch space;

  /** Those that no thread is using, the most recent last. */
  private final List<Window> windows = new ArrayList<>();

  /** A permit for each block that may yet be cached. */
  private @Nullable Semaphore cacheRoom;

  public UnlinkedFiles(Path directory) {
    // Benchmarks set the property, to show how files that exceed the memory would fare.
    this(
        directory,
        () ->
            Objects.requireNonNullElseGet(
                Long.getLong("tessera.cacheBytes"), UnlinkedFiles::spareMemory));
  }

  /** The size is asked for only when a file is needed, since that takes a fresh JVM some time. */
  UnlinkedFiles(Path directory, LongSupplier cacheBytes) {
    this.directory = directory;
    this.cacheBytes = cacheBytes;
    space = new SpaceWatch(directory);
  }

  @Override
  public synchronized File create() throws IOException {
    if (cacheRoom == null) {
      cacheRoom = new Semaphore((int) (cacheBytes.getAsLong() / BLOCK_BYTES));
    }
    return new OpenFile(Files.createTempFile(directory, "tessera", ".tmp"), cacheRoom);
  }

  @Override
  public long freeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public DiskSpace space() {
    return space.latest();
  }

  @Override
  public long machine() {
    return BootId.VALUE;
  }

  @Override
  public long spareHeapBytes() {
    Runtime jvm = Runtime.getRuntime();
    return jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory();
  }

  @Override
  public void overlap(int count, IntConsumer read) {
    OverlappedReads.run(count, read);
  }

  @Override
  public String location() {
    return directory.toString();
  }

  /** Half of what is left, since other files need the cache too. */
  private static long spareMemory() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return Math.max(0, system.getTotalMemorySize() - Runtime.getRuntime().maxMemory() - OTHER_BYTES)
        / 2;
  }

  /** The window that holds this position or ends at it, if there is one. */
  private synchronized @Nullable Window takeWindow(OpenFile file, long position) {
    for (int i = windows.size() - 1; i >= 0; i--) {
      Window each = windows.get(i);
      if (each.file == file
          && position >= each.start
          && position <= each.start + each.bytes.limit()) {
        return windows.remove(i);
      }
    }
    return null;
  }

  private synchronized void returnWindow(Window window) {
    windows.add(window);
    if (windows.size() > MAX_WINDOWS) {
      DirectWriter.returnBuffer(windows.removeFirst().bytes);
    }
  }

  private static AsynchronousFileChannel open(Path path, OpenOption option) throws IOException {
    return AsynchronousFileChannel.open(path, Set.of(READ, WRITE, option), CALLING_THREAD);
  }

  private static int resultOf(Future<Integer> done) throws IOException {
    if (done.state() == Future.State.FAILED) {
      throw new IOException(done.exceptionNow().getMessage(), done.exceptionNow());
    }
    return done.resultNow();
  }

  /** Each byte is written once, and is read only afterwards. */
  private final class OpenFile implements File {
    private final Semaphore cacheRoom;
    private final @Nullable AsynchronousFileChannel direct;
    private final AsynchronousFileChannel cached;
    private final BitSet cachedBlocks = new BitSet();

    /** How many of those count against the room. The system evicts the others when it must. */
    private int permits;

    private final Map<Integer, PartialBlock> partialBlocks = new HashMap<>();

    OpenFile(Path path, Semaphore cacheRoom) throws IOException {
      this.cacheRoom = cacheRoom;
      direct = openDirect(path);
      cached = open(path, DELETE_ON_CLOSE);
    }

    @Override
    public void write(long position, ByteBuffer from) throws IOException {
      for (long at = position; from.hasRemaining(); ) {
        int block = (int) (at / BLOCK_BYTES);
        ByteBuffer piece = nextPiece(from, at);
        PartialBlock partial;
        synchronized (this) {
          partial =
              isCached(block)
                  ? null
                  : partialBlocks.computeIfAbsent(block, _ -> new PartialBlock());
          if (partial != null) {
            partial.bytes.put((int) (at % BLOCK_BYTES), piece, 0, piece.limit());
            partial.filled += piece.limit();
            at += piece.limit();
            if (partial.filled < BLOCK_BYTES) {
              continue;
            }
          }
        }
        if (partial == null) {
          writeCached(at, piece);
          at += piece.limit();
        } else {
          writeDirectly(block, partial.bytes);
        }
      }
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      for (long at = position; into.hasRemaining(); ) {
        ByteBuffer piece = nextPiece(into, at);
        readPiece(at, piece);
        if (piece.hasRemaining()) {
          into.position(into.position() - piece.remaining());
          return;
        }
        at += piece.limit();
      }
    }

    @Override
    public void readAhead(long position, int length) throws IOException {
      int block = (int) (position / BLOCK_BYTES);
      synchronized (this) {
        if (isCached(block) || partialBlocks.containsKey(block)) {
          return;
        }
      }
      returnWindow(fill(DirectWriter.takeBuffer(), position, position + length));
    }

    /** Reads directly, but not beyond the block in which the position lies. */
    private Window fill(ByteBuffer bytes, long position, long end) throws IOException {
      long fetched = Math.min(end, (position / BLOCK_BYTES + 1) * BLOCK_BYTES);
      Window window = new Window(this, position & -PAGE_BYTES, bytes);
      bytes.clear().limit((int) (Math.ceilDiv(fetched, PAGE_BYTES) * PAGE_BYTES - window.start));
      resultOf(Objects.requireNonNull(direct).read(bytes, window.start));
      bytes.flip();
      return window;
    }

    /** What has been written has no gaps, so each partial block is filled from its start. */
    @Override
    public synchronized void endWriting() throws IOException {
      for (int block : List.copyOf(partialBlocks.keySet())) {
        PartialBlock partial = Objects.requireNonNull(partialBlocks.get(block));
        writeCached((long) block * BLOCK_BYTES, partial.bytes.slice(0, partial.filled));
        cachedBlocks.set(block);
        partialBlocks.remove(block);
        DirectWriter.returnBuffer(partial.bytes);
      }
    }

    @Override
    public synchronized void yieldCache() {
      cacheRoom.release(permits);
      permits = 0;
    }

    @Override
    public synchronized void close() throws IOException {
      yieldCache();
      cachedBlocks.clear();
      // A full one is still being written.
      partialBlocks.values().stream()
          .filter(partial -> partial.filled < BLOCK_BYTES)
          .forEach(partial -> DirectWriter.returnBuffer(partial.bytes));
      partialBlocks.clear();
      try (direct) {
        cached.close();
      }
    }

    private static @Nullable AsynchronousFileChannel openDirect(Path path) {
      try {
        boolean aligned = PAGE_BYTES % Files.getFileStore(path).getBlockSize() == 0;
        return aligned ? open(path, ExtendedOpenOption.DIRECT) : null;
      } catch (IOException | UnsupportedOperationException _) {
        return null;
      }
    }

    /** Takes from the buffer what belongs to the block in which this position lies. */
    private static ByteBuffer nextPiece(ByteBuffer buffer, long position) {
      int length = (int) Math.min(buffer.remaining(), BLOCK_BYTES - position % BLOCK_BYTES);
      ByteBuffer piece = buffer.slice(buffer.position(), length);
      buffer.position(buffer.position() + length);
      return piece;
    }

    /** Admits the block to the cache if there is room. */
    private boolean isCached(int block) throws IOException {
      if (!cached.isOpen()) {
        throw new ClosedChannelException();
      }
      if (!cachedBlocks.get(block) && !partialBlocks.containsKey(block) && cacheRoom.tryAcquire()) {
        cachedBlocks.set(block);
        permits++;
      }
      return direct == null || cachedBlocks.get(block);
    }

    private void writeCached(long position, ByteBuffer from) throws IOException {
      while (from.hasRemaining()) {
        resultOf(cached.write(from, position + from.position()));
      }
    }

    private void writeDirectly(int block, ByteBuffer whole) throws IOException {
      ByteBuffer from = whole.duplicate();
      resultOf(Objects.requireNonNull(direct).write(from, (long) block * BLOCK_BYTES));
      // A disk that is nearly full may take a part, and the rest is then not aligned.
      writeCached((long) block * BLOCK_BYTES, from);
      synchronized (this) {
        partialBlocks.remove(block);
      }
      DirectWriter.returnBuffer(whole);
    }

    private void readPiece(long position, ByteBuffer into) throws IOException {
      int block = (int) (position / BLOCK_BYTES);
      boolean isCached;
      synchronized (this) {
        isCached = isCached(block);
        PartialBlock partial = partialBlocks.get(block);
        if (partial != null) {
          into.put(partial.bytes.slice((int) (position % BLOCK_BYTES), into.limit()));
          return;
        }
      }
      if (isCached) {
        while (into.hasRemaining()
            && resultOf(cached.read(into, position + into.position())) >= 0) {}
      } else {
        readDirectly(position, into);
      }
    }

    /**
     * A short read that continues earlier ones fetches more than the last did, within its block.
     */
    private void readDirectly(long position, ByteBuffer into) throws IOException {
      long end = position + into.limit();
      Window window = takeWindow(this, position);
      if (window == null || end > window.start + window.bytes.limit()) {
        long ahead =
            window == null || into.limit() > SHORT_READ_BYTES ? 0 : 2L * window.bytes.limit();
        ByteBuffer bytes = window == null ? DirectWriter.takeBuffer() : window.bytes;
        window = fill(bytes, position, end + ahead);
      }
      int from = (int) Math.min(position - window.start, window.bytes.limit());
      into.put(window.bytes.slice(from, Math.min(into.limit(), window.bytes.limit() - from)));
      returnWindow(window);
    }
  }
}
