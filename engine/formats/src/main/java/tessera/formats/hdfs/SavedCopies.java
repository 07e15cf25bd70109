package tessera.formats.hdfs;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.protocol.LocatedStripedBlock;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import tessera.core.store.ReplicaSet;

/**
 * Asks the NameNode whether a closed file could lose a DataNode. HDFS closes a file once each block
 * has one copy, and Hadoop's client makes do with one if the other DataNodes do not answer.
 */
final class SavedCopies {
  static final String TOO_FEW =
      "would not survive the loss of DataNodes, since too few took it; start more, or set dfs.replication to their number if there are under three";

  private static final long FIRST_PAUSE_MILLIS = 2;
  private static final long LONGEST_PAUSE_MILLIS = 500;

  /** A question about a file, given its blocks. */
  private interface Enough {
    boolean isFor(LocatedBlocks blocks) throws IOException;
  }

  final OfferedDataNodes offered = new OfferedDataNodes();

  private final ClientProtocol nameNode;
  private final boolean copiesAreStated;

  /** Whether the cluster may be a trial with one DataNode, which could never make a second copy. */
  private volatile boolean mayHaveOneDataNode;

  /**
   * @param copiesAreStated whether the site's settings ask for a number of copies
   */
  SavedCopies(ClientProtocol nameNode, boolean copiesAreStated) {
    this.nameNode = nameNode;
    this.copiesAreStated = copiesAreStated;
    mayHaveOneDataNode = !copiesAreStated;
  }

  /**
   * Whether every block has a copy to spare in time, or the file is meant to have only one.
   * DataNodes report their copies a little after they have them.
   */
  boolean awaitSpare(String path, int copiesAskedFor, Duration patience)
      throws IOException, InterruptedException {
    return await(path, _ -> true, () -> copiesAskedFor < 2 || hasOneDataNode(), patience);
  }

  /**
   * The same, but stricter. The file must have three copies while three DataNodes answer. And a
   * NameNode that has just restarted may know only one DataNode of many, so one copy is enough only
   * if some setting asks for that.
   *
   * @param isSilent asked only about the DataNodes of a cluster that has left a block short
   */
  boolean awaitIrreplaceable(
      String path, int copiesAskedFor, Predicate<DatanodeInfo> isSilent, Duration patience)
      throws IOException, InterruptedException {
    return await(
        path,
        blocks -> copiesAskedFor < ReplicaSet.COPIES || !threeMayAnswer(blocks, isSilent),
        () ->
            copiesAskedFor < 2
                || (!copiesAreStated && nameNode.getServerDefaults().getReplication() < 2),
        patience);
  }

  private boolean await(
      String path, Enough twoAreEnough, CallableRaisingIOE<Boolean> oneIsEnough, Duration patience)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      LocatedBlocks blocks = nameNode.getBlockLocations(path, 0, Long.MAX_VALUE);
      ErasureCodingPolicy coding = blocks.getErasureCodingPolicy();
      int spare =
          blocks.getLocatedBlocks().stream()
              .mapToInt(block -> spare(block, coding))
              .min()
              .orElse(Integer.MAX_VALUE);
      if (spare > 1 || (spare == 1 && (coding != null || twoAreEnough.isFor(blocks)))) {
        if (blocks.locatedBlockCount() > 0) {
          mayHaveOneDataNode = false;
        }
        return true;
      } else if (coding == null && oneIsEnough.apply()) {
        return true;
      } else if (Patience.hasRunOut(startNanos, patience)) {
        return false;
      }
      Thread.sleep(pause);
    }
  }

  /**
   * Whether a file that another of Hadoop's connectors wrote, such as viewfs or WebHDFS, lies in
   * HDFS with fewer copies of a block than it asks for, and than three. Connectors to object stores
   * make up their blocks, and name no kind of storage for them.
   */
  static boolean hasShortBlock(BlockLocation[] blocks, int copiesAskedFor) throws IOException {
    for (BlockLocation block : blocks) {
      if (block.getStorageTypes().length > 0
          && block.getNames().length < Math.min(copiesAskedFor, ReplicaSet.COPIES)) {
        return true;
      }
    }
    return false;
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

  /**
   * The NameNode takes ten minutes to give a DataNode up. If it refuses to list them, those that it
   * has offered stand for all, but only once it has run out of others for this file.
   */
  private boolean threeMayAnswer(LocatedBlocks blocks, Predicate<DatanodeInfo> isSilent)
      throws IOException {
    try {
      return threeAnswer(Stream.of(nameNode.getDatanodeReport(DatanodeReportType.LIVE)), isSilent);
    } catch (RemoteException _) {
      // In this order, since only a DataNode that was probed is left out of the next attempt.
      return threeAnswer(offered.all(), isSilent)
          || !offered.hadNoThirdFor(blocks.getLocatedBlocks().getLast());
    }
  }

  private static boolean threeAnswer(Stream<DatanodeInfo> nodes, Predicate<DatanodeInfo> isSilent) {
    return nodes
            .filter(DatanodeInfo::isInService)
            .filter(isSilent.negate())
            .limit(ReplicaSet.COPIES)
            .count()
        == ReplicaSet.COPIES;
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
