package tessera.formats.hdfs;

import java.io.IOException;
import java.io.OutputStream;
import java.util.EnumSet;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.slf4j.LoggerFactory;
import tessera.core.spi.FileStore;
import tessera.formats.remote.InterruptibleCall;

/**
 * Writes a file, and writes it anew from a spool whenever a DataNode in its pipeline falls silent
 * or turns slow, or the pipeline stalls. The stream that was given up belongs to a file that no
 * longer exists, so it can harm nothing.
 */
final class HdfsWriter extends FileStore.Writer {
  private static final int CHUNK_BYTES = 480 << 10;

  private final HdfsConnection hdfs;
  private final String path;
  private final PipelineWatch watch;
  private final Spool spool = new Spool();
  private final byte[] chunk = new byte[CHUNK_BYTES];
  private int filled;
  private Created created;
  private boolean closed;

  /** The plain stream lies beneath the other, which encrypts if the directory asks for it. */
  private record Created(OutputStream stream, DFSOutputStream plain, long file) {}

  HdfsWriter(HdfsConnection hdfs, String path) throws IOException {
    this.hdfs = hdfs;
    this.path = path;
    watch = new PipelineWatch(hdfs, path);
    created = create();
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, chunk.length - filled);
      System.arraycopy(bytes, offset + done, chunk, filled, count);
      done += count;
      filled += count;
      if (filled == chunk.length) {
        send(false);
        spool.add(chunk);
        filled = 0;
      }
    }
  }

  @Override
  public void commit() throws IOException {
    send(true);
    close();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      spool.close();
      release();
    }
  }

  private void send(boolean last) throws IOException {
    if (closed) {
      throw new IOException(path + " is closed");
    }
    boolean sent = false;
    try {
      for (boolean again = false; !sent; again = true) {
        sent = trySending(again, last);
      }
    } finally {
      // Nobody knows how much of the chunk arrived, so nothing may follow it.
      if (!sent) {
        close();
      }
    }
  }

  private boolean trySending(boolean again, boolean last) throws IOException {
    try {
      if (again) {
        startAgain();
      }
      transfer(chunk, filled, last);
      return true;
    } catch (RestartTransferException e) {
      LoggerFactory.getLogger(HdfsWriter.class).warn("{}; writing {} again", e.getMessage(), path);
      return false;
    }
  }

  private void startAgain() throws IOException {
    // The name may have passed to another writer, or been removed to stop this one.
    var status = InterruptibleCall.await(() -> hdfs.client().getFileInfo(path));
    if (status == null || status.getFileId() != created.file()) {
      throw new IOException(path + " was removed or replaced while it was written");
    }
    Created fresh = InterruptibleCall.await(this::create);
    release();
    created = fresh;
    byte[] earlier = new byte[CHUNK_BYTES];
    for (int index = 0; index < spool.chunks(); index++) {
      spool.read(index, earlier);
      transfer(earlier, earlier.length, false);
    }
  }

  private void transfer(byte[] bytes, int length, boolean last) throws IOException {
    if (spool.isWhole()) {
      watch.checkForSlowMachines(hdfs.proxy().pipeline(created.file()));
    }
    OutputStream stream = created.stream();
    StallDetector stall = new StallDetector(created.plain());
    InterruptibleCall.await(
        () -> {
          stream.write(bytes, 0, length);
          if (last) {
            stream.close();
          }
          return true;
        },
        () -> checkPipeline(stall));
  }

  private void checkPipeline(StallDetector stall) throws IOException {
    if (spool.isWhole()) {
      watch.check(hdfs.proxy().pipeline(created.file()), stall);
    }
  }

  private Created create() throws IOException {
    DFSClient client = hdfs.client();
    // SYNC_BLOCK: every DataNode syncs a block to its disk before it acknowledges the block's end.
    DFSOutputStream stream =
        client.create(
            path,
            null,
            EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE, CreateFlag.SYNC_BLOCK),
            /* createParent= */ false,
            client.getConf().getDefaultReplication(),
            client.getConf().getDefaultBlockSize(),
            null,
            client.getConf().getIoBufferSize(),
            null);
    hdfs.proxy().follow(stream.getFileId());
    return new Created(client.createWrappedOutputStream(stream, null), stream, stream.getFileId());
  }

  private void release() {
    hdfs.proxy().forget(created.file());
    // Closing a stream that is stuck takes as long as Hadoop's timeouts.
    InterruptibleCall.detach(created.stream());
  }
}
