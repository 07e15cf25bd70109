package tessera.formats.local;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tessera.core.spi.LocalDisk;

/**
 * Temporary files in a directory, each unlinked as soon as it is open.
 *
 * <p>A {@code FileChannel} closes when a thread that uses it is interrupted, as tasks are at the
 * end of every epoch. An asynchronous channel does not, so this uses one, on the caller's own
 * thread.
 */
public record UnlinkedFiles(Path directory) implements LocalDisk {
  private static final ExecutorService CALLING_THREAD =
      new ThreadPoolExecutor(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>()) {
        @Override
        public void execute(Runnable task) {
          task.run();
        }
      };

  @Override
  public File create() throws IOException {
    Path path = Files.createTempFile(directory, "tessera", ".tmp");
    return new OpenFile(
        AsynchronousFileChannel.open(path, Set.of(READ, WRITE, DELETE_ON_CLOSE), CALLING_THREAD));
  }

  @Override
  public long freeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public String location() {
    return directory.toString();
  }

  private record OpenFile(AsynchronousFileChannel channel) implements File {
    @Override
    public void write(long position, ByteBuffer from) throws IOException {
      for (long at = position; from.hasRemaining(); ) {
        at += resultOf(channel.write(from, at));
      }
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      for (long at = position, count = 0; into.hasRemaining() && count >= 0; at += count) {
        count = resultOf(channel.read(into, at));
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static int resultOf(Future<Integer> done) throws IOException {
      if (done.state() == Future.State.FAILED) {
        throw new IOException(done.exceptionNow().getMessage(), done.exceptionNow());
      }
      return done.resultNow();
    }
  }
}
