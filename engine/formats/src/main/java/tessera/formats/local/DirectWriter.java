package tessera.formats.local;

import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.FileStore;

/**
 * Writes a file's whole blocks past the page cache ({@code O_DIRECT}). That saves the kernel a copy
 * and the search for free pages, and the disk works while the file is written, not only once it is
 * synced. The last part of a file, and all of it where the file system refuses, is written as
 * usual.
 */
final class DirectWriter extends FileStore.Writer {
  static final int BLOCK_BYTES = 512 << 10;

  /** A multiple of the block size of every common local file system. NFS reports larger ones. */
  private static final int ALIGNMENT_BYTES = 64 << 10;

  private static final Queue<ByteBuffer> FREE = new ArrayBlockingQueue<>(64);

  /** What direct writes need of a file system. */
  interface FileSystem {
    default long blockBytes(Path file) throws IOException {
      return Files.getFileStore(file).getBlockSize();
    }

    default FileChannel openDirect(Path file) throws IOException {
      return FileChannel.open(file, WRITE, ExtendedOpenOption.DIRECT);
    }
  }

  private final FileSystem fileSystem;
  private final Path path;
  private final FileChannel cached;
  private @Nullable FileChannel direct;
  private @Nullable ByteBuffer block;
  private long position;

  /** Takes over the channel of an empty file. */
  DirectWriter(Path path, FileChannel cached) {
    this(path, cached, new FileSystem() {});
  }

  DirectWriter(Path path, FileChannel cached, FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    this.path = path;
    this.cached = cached;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (block == null) {
      block = takeBuffer();
    }
    for (int done = 0; done < length; ) {
      int part = Math.min(block.remaining(), length - done);
      block.put(bytes, offset + done, part);
      done += part;
      if (!block.hasRemaining()) {
        direct = direct == null ? openDirect() : direct;
        flush(block, direct);
      }
    }
  }

  @Override
  public void commit() throws IOException {
    try {
      if (block != null) {
        flush(block, cached);
      }
      // This syncs the file, whichever channel wrote to it.
      cached.force(true);
    } finally {
      close();
    }
    LocalFileStore.sync(LocalFileStore.parent(path));
  }

  @Override
  public void close() throws IOException {
    if (block != null) {
      returnBuffer(block);
      block = null;
    }
    try (cached) {
      if (direct != null) {
        direct.close();
      }
    }
  }

  private void flush(ByteBuffer bytes, FileChannel channel) throws IOException {
    bytes.flip();
    position += channel.write(bytes, position);
    // A disk that is nearly full may take a part, and the rest is then not aligned.
    while (bytes.hasRemaining()) {
      position += cached.write(bytes, position);
    }
    bytes.clear();
  }

  private FileChannel openDirect() {
    try {
      // The JDK refuses a direct write that is not aligned to the file system's blocks.
      long blockBytes = fileSystem.blockBytes(path);
      boolean aligned = blockBytes > 0 && ALIGNMENT_BYTES % blockBytes == 0;
      return aligned ? fileSystem.openDirect(path) : cached;
    } catch (IOException | UnsupportedOperationException _) {
      return cached;
    }
  }

  static void returnBuffer(ByteBuffer buffer) {
    FREE.offer(buffer.clear());
  }

  /** One of {@link #BLOCK_BYTES}, aligned for direct reads and writes. */
  static ByteBuffer takeBuffer() {
    ByteBuffer free = FREE.poll();
    return free != null
        ? free
        : ByteBuffer.allocateDirect(BLOCK_BYTES + ALIGNMENT_BYTES)
            .alignedSlice(ALIGNMENT_BYTES)
            .slice(0, BLOCK_BYTES);
  }
}
