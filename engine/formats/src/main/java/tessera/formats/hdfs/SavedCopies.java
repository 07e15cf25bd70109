package tessera.formats.hdfs;

import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.protocol.LocatedStripedBlock;
import org.apache.hadoop.ipc.RemoteException;

/**
 * Asks the NameNode whether a closed file could lose a DataNode. HDFS closes a file once each block
 * has one copy, and Hadoop's client makes do with one if the other DataNodes do not answer.
 */
final class SavedCopies {
  private static final long FIRST_PAUSE_MILLIS = 2;
  private static final long LONGEST_PAUSE_MILLIS = 500;

  private final ClientProtocol nameNode;

  /** Whether the cluster may be a trial with one DataNode, which could never make a second copy. */
  private volatile boolean mayHaveOneDataNode;

  /**
   * @param copiesAreStated whether the site's settings ask for a number of copies
   */
  SavedCopies(ClientProtocol nameNode, boolean copiesAreStated) {
    this.nameNode = nameNode;
    mayHaveOneDataNode = !copiesAreStated;
  }

  /**
   * Whether every block has a copy to spare in time, or the file is meant to have only one.
   * DataNodes report their copies a little after they have them.
   */
  boolean awaitSpare(String path, int copiesAskedFor, Duration patience)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      LocatedBlocks blocks = nameNode.getBlockLocations(path, 0, Long.MAX_VALUE);
      ErasureCodingPolicy coding = blocks.getErasureCodingPolicy();
      if (blocks.getLocatedBlocks().stream().allMatch(block -> spare(block, coding) > 0)) {
        if (blocks.locatedBlockCount() > 0) {
          mayHaveOneDataNode = false;
        }
        return true;
      } else if (coding == null && (copiesAskedFor < 2 || hasOneDataNode())) {
        return true;
      } else if (Patience.hasRunOut(startNanos, patience)) {
        return false;
      }
      Thread.sleep(pause);
    }
  }

  /** How many of a block's DataNodes could be lost. The policy is that of an erasure-coded file. */
  static int spare(LocatedBlock block, ErasureCodingPolicy coding) {
    if (!(block instanceof LocatedStripedBlock striped)) {
      return block.isCorrupt() ? -1 : block.getLocations().length - 1;
    }
    byte[] parts = striped.getBlockIndices();
    long present = IntStream.range(0, parts.length).map(at -> parts[at]).distinct().count();
    long cells = Math.ceilDiv(block.getBlockSize(), coding.getCellSize());
    return (int) (present - Math.min(cells, coding.getNumDataUnits()));
  }

  /** The report has the dead too, if the NameNode has heard of them since it started. */
  private boolean hasOneDataNode() throws IOException {
    try {
      if (mayHaveOneDataNode && nameNode.getDatanodeReport(DatanodeReportType.ALL).length > 1) {
        mayHaveOneDataNode = false;
      }
      return mayHaveOneDataNode;
    } catch (RemoteException _) {
      return false;
    }
  }
}
