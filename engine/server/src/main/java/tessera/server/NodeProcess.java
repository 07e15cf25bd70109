package tessera.server;

import java.io.IOException;
import java.lang.ref.Reference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.spi.Launcher;
import tessera.formats.Storage;
import tessera.net.HttpAcceptor;
import tessera.net.LoopScheduler;
import tessera.net.NettyNetwork;
import tessera.net.Tls;
import tessera.net.cluster.Address;
import tessera.net.cluster.Credentials;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;
import tessera.server.child.JvmLauncher;

/**
 * What a controller and a worker have in common. Neither shuts down: a node must survive being
 * killed at any moment, so that is also how it stops.
 */
public abstract sealed class NodeProcess permits ControllerProcess, WorkerProcess {
  private final StateDirectory state;
  private final LoopScheduler scheduler;
  private final NettyNetwork network;

  NodeProcess(StateDirectory state, Credentials credentials, int networkThreads)
      throws IOException {
    this.state = state;
    scheduler = new LoopScheduler(NodeProcess::halt);
    network = new NettyNetwork(scheduler, new Tls(credentials), networkThreads);
  }

  public final Scheduler scheduler() {
    return scheduler;
  }

  public final Network network() {
    return network;
  }

  /** The {@code host:port} at which others reach this node. */
  public final String address() {
    return network.address();
  }

  /** Keeps the process, and its lock on the state directory, until it is killed. */
  public final void awaitEnd() {
    try {
      parkForever();
    } finally {
      Reference.reachabilityFence(state);
    }
  }

  /** Serves HTTP on the node's own port. Only a port that admits clients offers it. */
  public final void acceptHttp(HttpAcceptor http) {
    network.acceptHttp(http);
  }

  final void admitClients() {
    network.admitClients();
  }

  static void parkForever() {
    while (true) {
      LockSupport.park();
      Thread.interrupted();
    }
  }

  final Launcher launcher(ChildProcess.Settings children) {
    return new JvmLauncher(
        scheduler,
        state.path(),
        children.toArguments(),
        WorkerMemory.driverHeapBytes(System.getenv()));
  }

  final Environment listen(Address local, String advertisedHost) throws IOException {
    network.listen(local, advertisedHost);
    FileStore files = Storage.files();
    return new Environment(
        scheduler,
        network,
        files,
        Storage.localDisk(state.path()),
        Storage.output(),
        (name, _) -> {
          throw new IllegalStateException("a node loads no job's code, and was asked for " + name);
        });
  }

  /** A broken invariant could give a wrong answer, whereas the cluster recovers from a death. */
  static void halt(Throwable failure) {
    try {
      LoggerFactory.getLogger(NodeProcess.class).error("stopping this process", failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
