package tessera.formats.hdfs;

import java.io.IOException;
import java.lang.reflect.Method;
import java.time.Duration;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.jspecify.annotations.Nullable;

/**
 * Notices a pipeline that acknowledges nothing during one wait for it. Its DataNodes may all answer
 * us and still be unable to reach each other.
 */
final class StallDetector {
  /** A pipeline that has never carried a byte is the likelier to be broken, and cheap to leave. */
  private static final Duration WHILE_CONNECTING = Duration.ofSeconds(4);

  private static final Duration WHILE_FLOWING = Duration.ofSeconds(12);

  private final DFSOutputStream stream;
  private long acknowledged = -1;
  private long sinceNanos;

  StallDetector(DFSOutputStream stream) {
    this.stream = stream;
  }

  /** Whether it has lasted too long, which is twice as long for each stall before it. */
  boolean isTooLong(int earlier) throws IOException {
    ExtendedBlock block = block();
    if (block == null || block.getNumBytes() != acknowledged) {
      acknowledged = block == null ? -1 : block.getNumBytes();
      sinceNanos = System.nanoTime();
      return false;
    }
    Duration limit = acknowledged == 0 ? WHILE_CONNECTING : WHILE_FLOWING;
    return System.nanoTime() - sinceNanos > limit.toNanos() << earlier;
  }

  /** The block being written, as long as what has been acknowledged of it. */
  private @Nullable ExtendedBlock block() throws IOException {
    try {
      Method getBlock = DFSOutputStream.class.getDeclaredMethod("getBlock");
      getBlock.setAccessible(true);
      // An erasure-coded file has many pipelines, and this would show only one of them.
      return stream.getClass() == DFSOutputStream.class
          ? (ExtendedBlock) getBlock.invoke(stream)
          : null;
    } catch (ReflectiveOperationException e) {
      throw new IOException("this version of Hadoop's client is not supported", e);
    }
  }
}
