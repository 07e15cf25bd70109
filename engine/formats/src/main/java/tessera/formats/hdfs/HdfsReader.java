package tessera.formats.hdfs;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.slf4j.LoggerFactory;
import tessera.formats.remote.InterruptibleCall;
import tessera.formats.remote.ReadAhead;

/** Reads a file, and opens it afresh whenever its DataNode falls silent or turns slow. */
final class HdfsReader extends ReadAhead {
  /** Below half of G1's smallest region, and still in the cache when it is parsed. */
  private static final int FETCH_BYTES = 480 << 10;

  /**
   * A stream makes the DataNode send on to the end of the block, which a short read would waste.
   */
  private static final int STREAMED_BYTES = 1 << 16;

  private static final int ATTEMPTS = 8;

  /** After this long a worker gives up on a block, if the job has another that could read it. */
  private static final Duration OUT_OF_REACH = Duration.ofSeconds(10);

  private final HdfsConnection hdfs;
  private final String path;
  private Opened opened;

  /** The DataNodes that hold the bytes being fetched, looked up only if the fetch stalls. */
  private BlockHolders holders = BlockHolders.UNKNOWN;

  /** An open stream, with the suspects and the slow machines that were known when it was opened. */
  private record Opened(
      HdfsDataInputStream stream, long bytes, Set<DatanodeInfo> suspects, List<String> slowHosts) {
    static Opened open(HdfsConnection hdfs, String path) throws IOException {
      Set<DatanodeInfo> known = hdfs.suspects.current();
      List<String> slowHosts = hdfs.slowHosts();
      DFSInputStream plain = hdfs.client.open(path);
      return new Opened(
          hdfs.client.createWrappedInputStream(plain), plain.getFileLength(), known, slowHosts);
    }

    byte[] read(long position, int length, byte[] into) throws IOException {
      if (length < STREAMED_BYTES && (position == 0 || position != stream.getPos())) {
        stream.readFully(position, into, 0, length);
      } else {
        stream.seek(position);
        stream.readFully(into, 0, length);
      }
      return into;
    }
  }

  HdfsReader(HdfsConnection hdfs, String path) throws IOException {
    Opened first = Opened.open(hdfs, path);
    super(first.bytes(), FETCH_BYTES);
    this.hdfs = hdfs;
    this.path = path;
    opened = first;
  }

  @Override
  protected byte[] fetch(long position, int length, byte[] spare) throws IOException {
    holders = BlockHolders.UNKNOWN;
    long startNanos = System.nanoTime();
    for (int attempt = 1; ; attempt++) {
      Opened current = opened;
      byte[] into = attempt == 1 ? spare : new byte[spare.length];
      try {
        if (attempt == ATTEMPTS) {
          return InterruptibleCall.await(() -> current.read(position, length, into));
        }
        checkForSlowMachine();
        return InterruptibleCall.await(
            () -> current.read(position, length, into),
            () -> checkHolders(position, length, startNanos));
      } catch (RestartTransferException e) {
        LoggerFactory.getLogger(HdfsReader.class)
            .warn("{}; opening {} again", e.getMessage(), path);
        close();
        opened = InterruptibleCall.await(() -> Opened.open(hdfs, path));
        if (opened.bytes() != current.bytes()) {
          throw new IOException(path + " changed while it was read");
        }
      }
    }
  }

  @Override
  public void close() {
    // Closing waits for a read that was given up.
    InterruptibleCall.detach(opened.stream());
  }

  /** The stream's lock is held while it reads, so it cannot be asked which DataNode that is. */
  private void checkForSlowMachine() throws RestartTransferException {
    List<String> slowHosts = hdfs.slowHosts();
    if (!slowHosts.isEmpty() && !slowHosts.equals(opened.slowHosts())) {
      throw new RestartTransferException("the slow machines are now " + slowHosts);
    }
  }

  private void checkHolders(long position, int length, long startNanos) throws IOException {
    checkForSlowMachine();
    if (holders.all().isEmpty()) {
      holders = InterruptibleCall.await(() -> hdfs.holdersOf(path, position, length));
    }
    SuspectDataNodes suspects = hdfs.suspects;
    PreferredDataNodes near = hdfs.preferred;
    Set<DatanodeInfo> silent = holders.that(suspects.current()::contains);
    Set<DatanodeInfo> local = holders.that(near::isLocal);
    // Asking the others would open new paths, for what is most likely our own load.
    boolean onlyLocal =
        holders.canDoWith(local)
            && local.stream().noneMatch(silent::contains)
            && System.nanoTime() - startNanos < SuspectDataNodes.PATIENCE_WITH_THE_LOCAL.toNanos();
    suspects.ask(onlyLocal ? local : holders.all());
    if (holders.confinedTo(silent).isEmpty()) {
      // Opening again can help only if the order of the copies would be another.
      if (!onlyLocal
          && !silent.isEmpty()
          && !silent.equals(holders.that(opened.suspects()::contains))) {
        throw new RestartTransferException(addresses(silent) + " does not answer");
      }
    } else if (near.peerHosts.hasOneToSpare()) {
      Optional<List<DatanodeInfo>> lost = holders.confinedTo(suspects.silentFor(OUT_OF_REACH));
      if (lost.isPresent()) {
        throw new IOException(path + ": no copy is within reach: " + addresses(lost.get()));
      }
    }
  }

  private static String addresses(Collection<DatanodeInfo> nodes) {
    return nodes.stream()
        .map(DatanodeInfo::getXferAddr)
        .sorted()
        .collect(Collectors.joining(", ", "DataNode ", ""));
  }
}
