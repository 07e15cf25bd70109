package tessera.node;

import java.io.IOException;
import java.lang.ref.Reference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;
import tessera.engine.port.FileStore;
import tessera.engine.port.Launcher;
import tessera.engine.port.Network;
import tessera.engine.port.Ports;
import tessera.engine.port.Scheduler;
import tessera.node.child.JvmLauncher;
import tessera.node.cluster.Address;
import tessera.node.cluster.Credentials;
import tessera.node.net.LoopScheduler;
import tessera.node.net.NettyNetwork;
import tessera.node.net.Tls;
import tessera.storage.Storage;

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
    return new JvmLauncher(scheduler, state.path(), children.toArguments());
  }

  final Ports listen(Address local, String advertisedHost) throws IOException {
    network.listen(local, advertisedHost);
    FileStore files = Storage.files();
    return new Ports(
        scheduler,
        network,
        files,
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
