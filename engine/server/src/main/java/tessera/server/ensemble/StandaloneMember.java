package tessera.server.ensemble;

import java.io.IOException;
import java.util.Optional;
import org.apache.zookeeper.server.ZooKeeperServer;
import tessera.server.metadata.Ensemble;

/** The server of a cluster with one controller, which leads whenever its disk works. */
final class StandaloneMember extends ZooKeeperServer implements EnsembleMember {
  @Override
  public void begin(DataDirectory data) throws IOException, InterruptedException {
    data.awaitWritable();
    setTxnLogFactory(data.open());
    setZKDatabase(new ObservedDatabase(getTxnLogFactory()));
    setTickTime(DEFAULT_TICK_TIME);
    startdata();
    startup();
  }

  @Override
  public Optional<ZooKeeperServer> leadingServer() {
    return Optional.of(this);
  }

  /** Nobody looks, and loading JMX takes a good part of start-up. */
  @Override
  protected void registerJMX() {}

  @Override
  public Ensemble.Role role() {
    return isRunning() ? Ensemble.Role.LEADER : Ensemble.Role.UNKNOWN;
  }

  @Override
  public boolean tend() {
    return isRunning();
  }

  @Override
  public void end() {
    shutdown(true);
    try {
      if (getTxnLogFactory() != null) {
        getTxnLogFactory().close();
      }
    } catch (IOException e) {
      LOG.debug("cannot close the log: {}", e.toString());
    }
  }
}
