package tessera.server;

import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.JobSpec;

/**
 * Serves a job's outside clients in a protocol of its own, in a process beside each controller. It
 * reaches the job as any client of the cluster does.
 */
@FunctionalInterface
public interface Sidecar {
  /**
   * Never returns: the process is killed when the job stops, and started again if it ends sooner.
   *
   * @param host that of the controller beside it
   */
  void serve(ClusterDirectory cluster, String host, JobSpec job) throws InterruptedException;
}
