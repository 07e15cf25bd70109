package tessera.node.ensemble;

import java.io.IOException;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import tessera.node.record.Ensemble;

/** The server of a cluster with one controller, which leads whenever its disk works. */
final class LoneMember extends ZooKeeperServer implements Member {
  @Override
  public void begin(DataDirectory data, ServerCnxnFactory clients)
      throws IOException, InterruptedException {
    setTxnLogFactory(data.open());
    setTickTime(ZooKeeperSettings.TICK_MILLIS);
    setMinSessionTimeout(ZooKeeperSettings.SESSION_MILLIS);
    setMaxSessionTimeout(ZooKeeperSettings.SESSION_MILLIS);
    startdata();
    data.syncSnapshots();
    clients.startup(this);
  }

  /** Nobody looks, and loading JMX takes a good part of start-up. */
  @Override
  protected void registerJMX() {}

  @Override
  public Ensemble.Seat seat() {
    return isRunning() ? Ensemble.Seat.MINE : Ensemble.Seat.UNKNOWN;
  }

  @Override
  public boolean tend() {
    return isRunning();
  }

  @Override
  public void end() {
    shutdown(true);
  }
}
