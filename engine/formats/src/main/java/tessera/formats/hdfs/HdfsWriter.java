package tessera.formats.hdfs;

import static tessera.formats.hdfs.PreferredDataNodes.isAmong;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tessera.core.spi.FileStore;
import tessera.formats.hdfs.HdfsConnection.Pipeline;
import tessera.formats.remote.InterruptibleCall;

/**
 * Writes a file, and writes it anew from a spool whenever a DataNode in its pipeline falls silent
 * or turns slow, or the pipeline stalls or ends with one copy. The stream that was given up belongs
 * to a file that no longer exists, so it can harm nothing.
 */
final class HdfsWriter extends FileStore.Writer {
  private static final int CHUNK_BYTES = 480 << 10;
  private static final int MOST_SILENT_NODES = 4;
  private static final int MOST_STALLS = 3;

  /** After so many the writer is left to wait, so being slow is never an error. */
  private static final int MOST_RESTARTS = 10;

  /** One that is silent again has answered in between, so it is probably only busy. */
  private static final Duration PATIENCE_WITH_THE_BUSY = Duration.ofSeconds(8);

  /** Each wait is twice the last: a minute in all, which is enough for DataNodes to restart. */
  private static final Duration FIRST_WAIT_FOR_COPIES = Duration.ofSeconds(2);

  private static final int MOST_SHORTFALLS = 5;

  private final HdfsConnection hdfs;
  private final String path;
  private final boolean irreplaceable;

  private final Spool spool = new Spool();
  private final byte[] chunk = new byte[CHUNK_BYTES];
  private int filled;
  private Created created;
  private boolean closed;

  // Why the writer has started again, and how often.
  private final Set<DatanodeInfo> blamed = new HashSet<>();
  private int stalls;
  private int restarts;
  private int shortfalls;

  /** The plain stream lies beneath the other, which encrypts if the directory asks for it. */
  private record Created(OutputStream stream, DFSOutputStream plain, long file) {}

  HdfsWriter(HdfsConnection hdfs, String path, boolean irreplaceable) throws IOException {
    this.hdfs = hdfs;
    this.irreplaceable = irreplaceable;
    this.path = path;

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
    for (boolean again = false; ; again = true) {
      try {
        if (again) {
          startAgain();
        }
        transfer(chunk, filled, last);
        if (last) {
          requireSpareCopies();
        }
        return;
      } catch (RestartTransferException e) {
        LoggerFactory.getLogger(getClass()).warn("{}; writing {} again", e.getMessage(), path);
      } catch (IOException | RuntimeException | Error e) {
        // Nobody knows how much of the chunk arrived, so nothing may follow it.
        close();
        throw e;
      }
    }
  }

  /** Writing anew is quicker than the NameNode, which retries a copy only after five minutes. */
  private void requireSpareCopies() throws IOException {
    while (shortfalls < MOST_SHORTFALLS) {
      Duration patience = FIRST_WAIT_FOR_COPIES.multipliedBy(1L << shortfalls);
      if (InterruptibleCall.await(() -> awaitCopies(patience))) {
        return;
      }
      if (++shortfalls < MOST_SHORTFALLS && spool.isWhole()) {
        throw new RestartTransferException("too few DataNodes took a block");
      }
    }
    throw new IOException(path + " " + SavedCopies.TOO_FEW);
  }

  private boolean awaitCopies(Duration patience) throws IOException, InterruptedException {
    int askedFor = hdfs.client.getConf().getDefaultReplication();
    if (!irreplaceable) {
      return hdfs.copies.awaitSpare(path, askedFor, patience);
    }
    return hdfs.copies.awaitIrreplaceable(path, askedFor, hdfs.suspects::isSilent, patience);
  }

  private void startAgain() throws IOException {
    // The name may have passed to another writer, or been removed to stop this one.
    var status = InterruptibleCall.await(() -> hdfs.client.getFileInfo(path));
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
    checkForSlowMachines(pipelineToWatch());
    OutputStream stream = created.stream();
    StallDetector stall = new StallDetector();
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

  /** The DataNodes that are being written to; none if the writer cannot start again. */
  private Pipeline pipelineToWatch() {
    return spool.isWhole() && restarts < MOST_RESTARTS
        ? hdfs.pipelinesByFile.getOrDefault(created.file(), Pipeline.NONE)
        : Pipeline.NONE;
  }

  /** Throws if one of the DataNodes is on a machine that was found slow after it was chosen. */
  private void checkForSlowMachines(Pipeline pipeline) throws IOException {
    for (DatanodeInfo node : pipeline.nodes()) {
      if (isAmong(node, hdfs.slowHosts()) && !isAmong(node, pipeline.knownSlowHosts())) {
        throw restart("DataNode " + node.getXferAddr() + " is on a slow machine");
      }
    }
  }

  /** Throws {@link RestartTransferException} if that would help a transfer that is slow. */
  private void checkPipeline(StallDetector stall) throws IOException {
    Pipeline pipeline = pipelineToWatch();
    checkForSlowMachines(pipeline);
    hdfs.suspects.ask(pipeline.nodes());
    for (DatanodeInfo node : pipeline.nodes()) {
      Set<DatanodeInfo> silent = hdfs.suspects.silentFor(patienceWith(node, pipeline));
      // Choosing again cannot help against one that was a suspect when it was chosen.
      if (silent.contains(node) && !pipeline.knownSuspects().contains(node)) {
        blamed.add(node);
        throw restart("DataNode " + node.getXferAddr() + " does not answer");
      }
    }
    if (stalls < MOST_STALLS && pipeline.nodes().size() > 1 && stall.isTooLong()) {
      stalls++;
      // Of three DataNodes, the second is at one end of both paths.
      hdfs.placer.shun(pipeline.nodes().get(1));
      List<String> addresses = pipeline.nodes().stream().map(DatanodeInfo::getXferAddr).toList();
      throw restart("nothing gets through " + addresses);
    }
  }

  /** So many DataNodes that stay silent point at this machine, and another may do better. */
  private IOException restart(String why) {
    restarts++;
    long silent = hdfs.suspects.current().stream().filter(blamed::contains).count();
    return silent < MOST_SILENT_NODES
        ? new RestartTransferException(why)
        : new IOException(
            path + ": " + MOST_SILENT_NODES + " DataNodes fell silent in turn; " + why);
  }

  private Duration patienceWith(DatanodeInfo node, Pipeline pipeline) {
    if (blamed.contains(node)) {
      return PATIENCE_WITH_THE_BUSY;
    }
    List<DatanodeInfo> local = pipeline.nodes().stream().filter(hdfs.preferred::isLocal).toList();
    return local.equals(List.of(node))
        ? SuspectDataNodes.PATIENCE_WITH_THE_LOCAL
        : SuspectDataNodes.PATIENCE;
  }

  private Created create() throws IOException {
    DFSClient client = hdfs.client;
    // SYNC_BLOCK: every DataNode syncs a block to its disk before it acknowledges the block's end.
    var flags = EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE, CreateFlag.SYNC_BLOCK);
    boolean createParent = false;
    short copies = client.getConf().getDefaultReplication();
    long blockBytes = client.getConf().getDefaultBlockSize();
    int bufferBytes = client.getConf().getIoBufferSize();
    DFSOutputStream stream =
        client.create(path, null, flags, createParent, copies, blockBytes, null, bufferBytes, null);
    hdfs.pipelinesByFile.put(stream.getFileId(), Pipeline.NONE);
    return new Created(client.createWrappedOutputStream(stream, null), stream, stream.getFileId());
  }

  private void release() {
    hdfs.pipelinesByFile.remove(created.file());
    // Closing a stream that is stuck takes as long as Hadoop's timeouts.
    InterruptibleCall.detach(created.stream());
  }

  /**
   * Notices a pipeline that acknowledges nothing during one wait for it. Its DataNodes may all
   * answer us and still be unable to reach each other.
   */
  private final class StallDetector {
    /**
     * A pipeline that has never carried a byte is the likelier to be broken, and cheap to leave.
     */
    private static final Duration WHILE_CONNECTING = Duration.ofSeconds(4);

    private static final Duration WHILE_FLOWING = Duration.ofSeconds(12);

    private long acknowledged = -1;
    private long sinceNanos;

    /** Whether it has lasted too long, which is twice as long for each stall before it. */
    boolean isTooLong() throws IOException {
      ExtendedBlock block = block();
      if (block == null || block.getNumBytes() != acknowledged) {
        acknowledged = block == null ? -1 : block.getNumBytes();
        sinceNanos = System.nanoTime();
        return false;
      }
      Duration limit = acknowledged == 0 ? WHILE_CONNECTING : WHILE_FLOWING;
      return Patience.hasRunOut(sinceNanos, limit.multipliedBy(1L << stalls));
    }

    /** The block being written, as long as what has been acknowledged of it. */
    private @Nullable ExtendedBlock block() throws IOException {
      try {
        Method getBlock = DFSOutputStream.class.getDeclaredMethod("getBlock");
        getBlock.setAccessible(true);
        // An erasure-coded file has many pipelines, and this would show only one of them.
        boolean replicated = created.plain.getClass() == DFSOutputStream.class;
        return replicated ? (ExtendedBlock) getBlock.invoke(created.plain) : null;
      } catch (ReflectiveOperationException e) {
        throw new IOException("this version of Hadoop's client is not supported", e);
      }
    }
  }
}
