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
import tessera.formats.remote.ParallelRanges;

/**
 * Fetches ranges of a file, several at once, and opens it afresh whenever a DataNode falls silent
 * or turns slow. A stream that is read only by position holds no connection, so none is ever
 * closed.
 */
final class HdfsReader implements ParallelRanges.Source {
  private static final int ATTEMPTS = 8;

  /** After this long a worker gives up on a block, if the job has another that could read it. */
  private static final Duration OUT_OF_REACH = Duration.ofSeconds(10);

  private final HdfsConnection hdfs;
  private final String path;
  private volatile Opened latest;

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
      stream.readFully(position, into, 0, length);
      return into;
    }
  }

  static ParallelRanges open(HdfsConnection hdfs, String path) throws IOException {
    Opened first = Opened.open(hdfs, path);
    return ParallelRanges.startingSlowly(first.bytes(), new HdfsReader(hdfs, path, first));
  }

  private HdfsReader(HdfsConnection hdfs, String path, Opened first) {
    this.hdfs = hdfs;
    this.path = path;
    latest = first;
  }

  @Override
  public byte[] fetch(long position, int length, byte[] spare) throws IOException {
    Fetch fetch = new Fetch(position, length);
    for (int attempt = 1; ; attempt++) {
      Opened opened = latest;
      byte[] into = attempt == 1 ? spare : new byte[spare.length];
      try {
        if (attempt == ATTEMPTS) {
          return InterruptibleCall.await(() -> opened.read(position, length, into));
        }
        checkForSlowMachine(opened);
        return InterruptibleCall.await(
            () -> opened.read(position, length, into), () -> checkHolders(opened, fetch));
      } catch (RestartTransferException e) {
        replace(opened, e);
      }
    }
  }

  /** The fetches that wait for one DataNode all come here, and the first acts for the others. */
  @SuppressWarnings("ReferenceEquality")
  private synchronized void replace(Opened old, RestartTransferException why) throws IOException {
    if (latest == old) {
      LoggerFactory.getLogger(HdfsReader.class)
          .warn("{}; opening {} again", why.getMessage(), path);
      Opened fresh = InterruptibleCall.await(() -> Opened.open(hdfs, path));
      if (fresh.bytes() != old.bytes()) {
        throw new IOException(path + " changed while it was read");
      }
      latest = fresh;
    }
  }

  private void checkForSlowMachine(Opened opened) throws RestartTransferException {
    List<String> slowHosts = hdfs.slowHosts();
    if (!slowHosts.isEmpty() && !slowHosts.equals(opened.slowHosts())) {
      throw new RestartTransferException("the slow machines are now " + slowHosts);
    }
  }

  /** A range that is being fetched. */
  private final class Fetch {
    final long startNanos = System.nanoTime();
    private final long position;
    private final int length;
    private BlockHolders holders = BlockHolders.UNKNOWN;

    Fetch(long position, int length) {
      this.position = position;
      this.length = length;
    }

    /** The DataNodes that hold it, which are looked up only if it stalls. */
    BlockHolders holders() throws IOException {
      if (holders.all().isEmpty()) {
        holders = InterruptibleCall.await(() -> hdfs.holdersOf(path, position, length));
      }
      return holders;
    }
  }

  private void checkHolders(Opened opened, Fetch fetch) throws IOException {
    checkForSlowMachine(opened);
    BlockHolders holders = fetch.holders();
    SuspectDataNodes suspects = hdfs.suspects;
    PreferredDataNodes near = hdfs.preferred;
    Set<DatanodeInfo> silent = holders.that(suspects.current()::contains);
    Set<DatanodeInfo> local = holders.that(near::isLocal);
    // Asking the others would open new paths, for what is most likely our own load.
    boolean onlyLocal =
        holders.canDoWith(local)
            && local.stream().noneMatch(silent::contains)
            && System.nanoTime() - fetch.startNanos
                < SuspectDataNodes.PATIENCE_WITH_THE_LOCAL.toNanos();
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
