package tessera.server.ensemble;

import java.io.IOException;
import java.util.Optional;
import org.apache.zookeeper.server.ZooKeeperServer;
import tessera.server.metadata.Ensemble;

/** This controller's ZooKeeper server, from one start until it stops. */
interface EnsembleMember {
  /** Reads the disk and starts to serve, or to look for the other members. */
  void begin(DataDirectory data) throws IOException, InterruptedException;

  /** The server, while this member leads. */
  Optional<ZooKeeperServer> leadingServer();

  Ensemble.Role role();

  /** Is called often. Returns false once the member has stopped, as it does on a failed write. */
  boolean tend();

  void end();
}
