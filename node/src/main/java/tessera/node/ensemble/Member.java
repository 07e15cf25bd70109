package tessera.node.ensemble;

import java.io.IOException;
import org.apache.zookeeper.server.ServerCnxnFactory;
import tessera.node.record.Ensemble;

/** One life of this controller's ZooKeeper server. */
interface Member {
  /** Reads the disk and starts to serve clients, or to look for the other members. */
  void begin(DataDirectory data, ServerCnxnFactory clients)
      throws IOException, InterruptedException;

  Ensemble.Seat seat();

  /** Is called often. Returns false once the member has stopped, as it does on a failed write. */
  boolean tend();

  void end();
}
