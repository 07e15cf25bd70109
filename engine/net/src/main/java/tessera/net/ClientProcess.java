package tessera.net;

import java.io.IOException;
import org.slf4j.LoggerFactory;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;

/** What a client needs to talk to a cluster: one daemon thread, and no port of its own. */
public final class ClientProcess implements AutoCloseable {
  private final LoopScheduler scheduler;
  private final NettyNetwork network;

  private ClientProcess(Tls tls) {
    // The process may be a user's own program, so a bug here must not end it.
    scheduler =
        new LoopScheduler(
            failure -> LoggerFactory.getLogger(ClientProcess.class).error("client bug", failure));
    network = new NettyNetwork(scheduler, tls, 0);
  }

  public static ClientProcess open(ClusterDirectory cluster) throws IOException {
    return new ClientProcess(new Tls(cluster.credentials()));
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  public Network network() {
    return network;
  }

  @Override
  public void close() {
    network.close();
    scheduler.close();
  }
}
