package tessera.formats.s3;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.FileStore;
import tessera.formats.remote.ParallelRanges;

/** Writes an object, which appears whole at the commit or not at all. */
final class S3Writer extends FileStore.Writer {
  private static final int FIRST_PART_BYTES = 8 << 20;

  /** An object has at most 10,000 parts, so they grow. */
  private static final int PARTS_A_DOUBLING = 1500;

  private final S3Key at;
  private byte[] part = new byte[0];
  private int filled;
  private int partsSent;
  private @Nullable Upload upload;
  private boolean closed;

  S3Writer(S3Key at) {
    this.at = at;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    requireOpen();
    for (int done = 0; done < length; ) {
      int partBytes = FIRST_PART_BYTES << (partsSent / PARTS_A_DOUBLING);
      if (filled == partBytes) {
        sendPart();
        continue;
      }
      int count = Math.min(length - done, partBytes - filled);
      if (filled + count > part.length) {
        long room = upload == null ? 2L * part.length : partBytes;
        part = Arrays.copyOf(part, Math.clamp(room, filled + count, partBytes));
      }
      System.arraycopy(bytes, offset + done, part, filled, count);
      done += count;
      filled += count;
    }
  }

  @Override
  public void commit() throws IOException {
    requireOpen();
    if (upload == null) {
      at.put(new Content(part, filled));
    } else {
      sendPart().complete();
    }
    close();
  }

  @Override
  public void close() {
    closed = true;
    if (upload != null) {
      upload.close();
    }
  }

  private Upload sendPart() throws IOException {
    Upload started = upload == null ? Upload.start(at, Map.of()) : upload;
    upload = started;
    // With the part that is filled next, this holds as much as a reader may.
    int mostInFlight = Math.max(0, ParallelRanges.BYTES_IN_FLIGHT / filled - 1);
    part = started.startPart(part, filled, mostInFlight).orElseGet(() -> new byte[0]);
    partsSent++;
    filled = 0;
    return started;
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException(at.location() + " is closed");
    }
  }
}
