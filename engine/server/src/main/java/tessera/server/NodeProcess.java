package tessera.server;

import java.io.IOException;
import java.lang.ref.Reference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;
import tessera.core.spi.Environment;
import tessera.core.spi.JobLoader;
import tessera.core.spi.Launcher;
import tessera.net.LoopScheduler;
import tessera.net.NettyNetwork;
import tessera.net.Tls;
import tessera.net.cluster.Address;
import tessera.net.cluster.Credentials;
import tessera.server.child.JvmLauncher;

/**
 * What a controller and a worker have in common. Neither cleans up: a node must survive being
 * killed at any moment, so it stops by exiting.
 */
public record NodeProcess(StateDirectory state, LoopScheduler scheduler, NettyNetwork network) {
  static NodeProcess open(StateDirectory state, Credentials credentials, int networkThreads)
      throws IOException {
    LoopScheduler scheduler = new LoopScheduler(NodeProcess::halt);
    NettyNetwork network = new NettyNetwork(scheduler, new Tls(credentials), networkThreads);
    return new NodeProcess(state, scheduler, network);
  }

  /** Keeps the process, and its lock on the state directory, until it is killed. */
  public void awaitEnd() {
    try {
      parkForever();
    } finally {
      Reference.reachabilityFence(state);
    }
  }

  static void parkForever() {
    while (true) {
      LockSupport.park();
      Thread.interrupted();
    }
  }

  Launcher launcher(ChildProcess.Settings children) {
    long driverHeapBytes = WorkerMemory.driverHeapBytes(System.getenv());
    return new JvmLauncher(scheduler, state.path, children.toArguments(), driverHeapBytes);
  }

  Environment listen(Address local, String advertisedHost) throws IOException {
    network.listen(local, advertisedHost);
    JobLoader none =
        (name, _) -> {
          throw new IllegalStateException("a node loads no job's code, and was asked for " + name);
        };
    return ChildProcess.environment(scheduler, network, state.path, none);
  }

  /** A broken invariant could give a wrong answer, whereas the cluster recovers from a death. */
  static void halt(Throwable failure) {
    try {
      LoggerFactory.getLogger(NodeProcess.class).error("stopping this process", failure);
      Logs.flush();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
