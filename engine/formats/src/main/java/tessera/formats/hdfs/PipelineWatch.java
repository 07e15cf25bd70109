package tessera.formats.hdfs;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/** Decides when the writer of one file should leave its DataNodes and start again with others. */
final class PipelineWatch {
  private static final int MOST_SILENT_NODES = 4;
  private static final int MOST_STALLS = 3;
  private static final int MOST_RESTARTS = 10;

  /** One that is silent again has answered in between, so it is probably only busy. */
  private static final Duration PATIENCE_WITH_THE_BUSY = Duration.ofSeconds(8);

  private final HdfsConnection hdfs;
  private final String path;
  private final Set<DatanodeInfo> blamed = new HashSet<>();
  private int stalls;
  private int restarts;

  PipelineWatch(HdfsConnection hdfs, String path) {
    this.hdfs = hdfs;
    this.path = path;
  }

  /**
   * Throws {@link RestartTransferException} if one of the DataNodes is on a machine that has turned
   * slow.
   */
  void checkForSlowMachines(NameNodeProxy.Pipeline pipeline) throws IOException {
    for (DatanodeInfo node : pipeline.nodes()) {
      if (restarts < MOST_RESTARTS && hdfs.proxy().turnedSlow(node, pipeline.knownSlowHosts())) {
        throw restart("DataNode " + node.getXferAddr() + " is on a slow machine");
      }
    }
  }

  /**
   * Throws {@link RestartTransferException} if that would help a transfer that is slow. Once the
   * writer has started again too often it is left to wait, so being slow is never an error.
   */
  void check(NameNodeProxy.Pipeline pipeline, StallDetector stall) throws IOException {
    if (restarts == MOST_RESTARTS) {
      return;
    }
    checkForSlowMachines(pipeline);
    SuspectDataNodes suspects = hdfs.suspects();
    suspects.ask(pipeline.nodes());
    for (DatanodeInfo node : pipeline.nodes()) {
      Set<DatanodeInfo> silent = suspects.silentFor(patienceWith(node, pipeline));
      // Choosing again cannot help against one that was a suspect when it was chosen.
      if (silent.contains(node) && !pipeline.knownSuspects().contains(node)) {
        blamed.add(node);
        throw restart("DataNode " + node.getXferAddr() + " does not answer");
      }
    }
    if (stalls < MOST_STALLS && pipeline.nodes().size() > 1 && stall.isTooLong(stalls)) {
      stalls++;
      // Of three DataNodes, the second is at one end of both paths.
      hdfs.proxy().placer().shun(pipeline.nodes().get(1));
      throw restart(
          "nothing gets through "
              + pipeline.nodes().stream().map(DatanodeInfo::getXferAddr).toList());
    }
  }

  /** So many DataNodes that stay silent point at this machine, and another may do better. */
  private IOException restart(String why) {
    restarts++;
    return hdfs.suspects().current().stream().filter(blamed::contains).count() < MOST_SILENT_NODES
        ? new RestartTransferException(why)
        : new IOException(
            path + ": " + MOST_SILENT_NODES + " DataNodes fell silent in turn; " + why);
  }

  private Duration patienceWith(DatanodeInfo node, NameNodeProxy.Pipeline pipeline) {
    if (blamed.contains(node)) {
      return PATIENCE_WITH_THE_BUSY;
    }
    List<DatanodeInfo> local =
        pipeline.nodes().stream().filter(hdfs.proxy().preferred()::isLocal).toList();
    return local.equals(List.of(node))
        ? SuspectDataNodes.PATIENCE_WITH_THE_LOCAL
        : SuspectDataNodes.PATIENCE;
  }
}
