package tessera.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tessera.core.driver.DriverNode;
import tessera.core.process.ChildEndpoint;
import tessera.core.spi.Environment;
import tessera.core.spi.JobLoader;
import tessera.core.spi.Launcher;
import tessera.core.worker.executor.ExecutorNode;
import tessera.formats.Storage;
import tessera.net.LoopScheduler;
import tessera.net.NettyNetwork;
import tessera.net.Tls;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.PortRange;
import tessera.protocol.JobSpec;
import tessera.protocol.Wire;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;
import tessera.server.child.ParentPipe;
import tessera.server.warmup.IdleWarmup;

/** A driver, an executor or a sidecar on real threads, sockets and disks. */
public record ChildProcess(ParentPipe parent, LoopScheduler scheduler, Settings settings) {
  private static final int MOST_NETWORK_THREADS = 8;

  /** They count as the job's memory. At most 128 workers send to an executor directly. */
  private static final int MOST_EXECUTOR_HANDSHAKES = 256;

  /**
   * The loop alone can move what so many kernel threads send. Threads for the network would add two
   * hand-offs to every message; see journal/decisions/hand-offs.md.
   */
  private static final int MOST_THREADS_ON_ONE_LOOP = 4;

  /**
   * What a node tells its children on their command line.
   *
   * @param listen the host that an executor binds
   * @param host at which others reach the node
   * @param ports that an executor may take
   * @param threads how many kernels an executor runs at once
   */
  record Settings(
      Path cluster, Path state, String listen, String host, PortRange ports, int threads) {
    List<String> toArguments() {
      return List.of(
          cluster.toAbsolutePath().toString(),
          state.toString(),
          listen,
          host,
          ports.toString(),
          String.valueOf(threads));
    }

    static Settings parse(List<String> words) {
      return new Settings(
          Path.of(words.get(0)),
          Path.of(words.get(1)),
          words.get(2),
          words.get(3),
          PortRange.parse(words.get(4)),
          Integer.parseInt(words.get(5)));
    }
  }

  /**
   * Runs until the node ends this process.
   *
   * @param arguments the role, and then the node's {@link Settings}
   * @param sidecars by the name of a bundled job
   */
  public static void run(List<String> arguments, JobLoader jobs, Function<String, Sidecar> sidecars)
      throws IOException {
    Launcher.Role role = Launcher.Role.valueOf(arguments.getFirst().toUpperCase(Locale.ROOT));
    Logs.toParent();
    if (role != Launcher.Role.DRIVER) {
      Warmup.begin();
    }
    ParentPipe parent = new ParentPipe();
    try {
      Settings settings = Settings.parse(arguments.subList(1, arguments.size()));
      ChildProcess process = new ChildProcess(parent, parent.scheduler, settings);
      switch (role) {
        case DRIVER -> process.startDriver(jobs);
        case EXECUTOR -> process.startExecutor(jobs);
        case SIDECAR -> process.startSidecar(sidecars);
      }
    } catch (IOException | RuntimeException e) {
      parent.internalError(e);
    }
    NodeProcess.parkForever();
  }

  private void startDriver(JobLoader jobs) {
    scheduler.runActionsOnCallers();
    Network none =
        (_, _) -> {
          throw new IllegalStateException("a driver talks only to its controller");
        };
    Environment environment = environment(scheduler, none, settings.state, jobs);
    scheduler.post(() -> new DriverNode(environment, parent, settings.state.toString()).start());
  }

  private void startExecutor(JobLoader jobs) throws IOException {
    // YARN, Slurm and systemd signal all of a worker's processes, and it needs this one to leave.
    Termination.handle(() -> {});
    ClusterDirectory cluster = ClusterDirectory.open(settings.cluster);
    // An idle executor talks to no node, and must still refuse a revoked one.
    cluster.credentials().revoked().follow(StateDirectory.revokedIn(settings.state));
    int threads =
        settings.threads <= MOST_THREADS_ON_ONE_LOOP
            ? 0
            : Math.min(settings.threads / 2, MOST_NETWORK_THREADS);
    NettyNetwork network = new NettyNetwork(scheduler, new Tls(cluster.credentials()), threads);
    network.limitHandshakes(MOST_EXECUTOR_HANDSHAKES);
    listen(network);
    Environment environment = environment(scheduler, network, settings.state, jobs);
    ExecutorNode.Settings own =
        new ExecutorNode.Settings(
            settings.state.toString(), cluster.controllers(), Runtime.getRuntime().maxMemory());
    IdleWarmup warmup = IdleWarmup.of(environment);
    scheduler.post(
        () -> {
          ExecutorNode node = new ExecutorNode(environment, parent, own);
          node.onEpoch(warmup::end);
          node.start();
          warmup.start();
        });
  }

  /** With the real stores, and temporary files in the node's state directory. */
  static Environment environment(Scheduler scheduler, Network network, Path state, JobLoader jobs) {
    return new Environment(
        scheduler,
        network,
        Storage.files(),
        Storage.localDisk(state),
        Storage.outputOfCluster(),
        jobs);
  }

  /** Takes the first port of the range that is free. */
  private void listen(NettyNetwork network) throws IOException {
    for (int port = settings.ports.first(); ; port++) {
      try {
        network.listen(new Address(settings.listen, port), settings.host);
        return;
      } catch (IOException e) {
        if (port == settings.ports.last()) {
          throw new IOException(
              "none of its ports " + settings.ports + " is free: " + e.getMessage(), e);
        }
      }
    }
  }

  private void startSidecar(Function<String, Sidecar> sidecars) throws IOException {
    ClusterDirectory cluster = ClusterDirectory.open(settings.cluster);
    ChildEndpoint.Role role =
        new ChildEndpoint.Role() {
          @Override
          public void received(byte[] message) {
            JobSpec job = Wire.decode(JobSpec.class, message);
            scheduler.start("sidecar", () -> serve(sidecars.apply(job.code()), cluster, job));
          }

          @Override
          public CompletableFuture<?> reset() {
            // It is killed, and never used for a second job.
            return CompletableFuture.completedFuture(true);
          }
        };
    scheduler.post(() -> new ChildEndpoint(scheduler, parent, role).start());
  }

  private void serve(Sidecar sidecar, ClusterDirectory cluster, JobSpec job) {
    try {
      sidecar.serve(cluster, settings.host, job);
    } catch (InterruptedException | RuntimeException e) {
      parent.internalError(e);
    }
  }
}
