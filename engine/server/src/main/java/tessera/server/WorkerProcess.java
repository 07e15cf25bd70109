package tessera.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.core.spi.Environment;
import tessera.core.spi.Launcher;
import tessera.core.store.WorkerStore;
import tessera.core.worker.Departure;
import tessera.core.worker.WorkerNode;
import tessera.core.worker.WorkerSettings;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.ControllerPorts;
import tessera.net.cluster.PortRange;
import tessera.protocol.Member;
import tessera.protocol.Message.HandOver;

/**
 * A worker on real threads, sockets and disks. An empty string leaves the choice to Tessera.
 *
 * @param wantedName by default made once, and kept in the state directory
 * @param threads how many kernels run at once
 * @param listen {@code HOST:PORT}; by default any free port
 * @param executorPorts those that its executors may listen on
 * @param advertise the host at which others reach this worker
 * @param grace how long it may take to hand over its work after SIGTERM
 */
public record WorkerProcess(
    ClusterDirectory cluster,
    Path directory,
    String wantedName,
    int threads,
    String listen,
    PortRange executorPorts,
    String advertise,
    String rack,
    Duration grace) {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);
  private static final int MOST_THREADS = 4096;

  /** The exit status of a worker whose disk is still needed. */
  private static final int NOT_HANDED_OVER = 3;

  /** The usual exit status after SIGTERM. */
  private static final int TERMINATED = 143;

  /** Returns once the worker listens. It then joins by itself, whenever a controller answers. */
  public NodeProcess start() throws IOException {
    Warmup.begin();
    AtomicReference<Runnable> leave =
        new AtomicReference<>(() -> exit(new Departure("it had yet to join", HandOver.PENDING)));
    takeNotice(leave);
    checkThreads(threads);
    if (!wantedName.matches("[A-Za-z0-9._-]{0,100}")) {
      throw new BadInputException(
          "a worker's name is letters, digits, dots, dashes and underscores, not \"%s\""
              .formatted(wantedName));
    }
    WorkerMemory memory = WorkerMemory.of(System.getenv());
    Address local = listenAddress();
    String host = advertisedHost(local);
    cluster.credentials().requireNode();
    StateDirectory state = StateDirectory.lock(directory);
    SecureRandom random = new SecureRandom();
    String freshName = "worker-" + HexFormat.of().toHexDigits(random.nextLong(), 12);
    String name = state.claim(cluster.id(), "worker", wantedName, freshName);
    state.start(cluster.credentials().revoked());

    NodeProcess process = NodeProcess.open(state, cluster.credentials(), 0);
    process
        .network()
        .learnRevocationsFrom(cluster.controllers(), "", cluster.zooKeeper().isEmpty());
    Environment environment = process.listen(local, host);
    var children =
        new ChildProcess.Settings(
            cluster.path(), state.path, local.host(), host, executorPorts, threads);
    Launcher launcher = process.launcher(children);
    String address = process.network().address();
    long incarnation = random.nextLong(1, Long.MAX_VALUE);
    Member member = new Member(name, incarnation, address, rack, threads, memory.heapBytes());
    WorkerSettings settings =
        new WorkerSettings(
            member,
            ProcessHandle.current().pid(),
            state.path.toString(),
            memory.totalBytes(),
            Runtime.getRuntime().availableProcessors(),
            cluster.controllers());
    process
        .scheduler()
        .post(
            () -> {
              WorkerNode node = new WorkerNode(environment, launcher, settings);
              leave.set(() -> process.scheduler().post(() -> node.leave(grace, this::exit)));
              node.start();
            });

    LOG.info("{} listens at {} with {} threads", name, address, threads);
    return process;
  }

  private void takeNotice(AtomicReference<Runnable> leave) {
    AtomicBoolean given = new AtomicBoolean();
    Termination.handle(
        () -> {
          if (given.getAndSet(true)) {
            Runtime.getRuntime().halt(TERMINATED);
          }
          LOG.info("given notice; leaving within {} s", grace.toSeconds());
          Objects.requireNonNull(leave.get()).run();
        });
  }

  private void exit(Departure departure) {
    boolean diskIsNeeded = departure.handOver() == HandOver.PENDING && mayHoldSavedFiles();
    if (diskIsNeeded) {
      LOG.error(
          "this worker exits: {}. It may hold the only copy of saved data, so keep {} and start a worker on it again",
          departure.why(),
          directory);
    } else {
      LOG.info("this worker exits: {}", departure.why());
    }
    Logs.flush();
    Runtime.getRuntime().exit(diskIsNeeded ? NOT_HANDED_OVER : 0);
  }

  private boolean mayHoldSavedFiles() {
    Path saved = directory.resolve(WorkerStore.DIRECTORY);
    try (Stream<Path> paths = Files.walk(saved, FileVisitOption.FOLLOW_LINKS)) {
      return paths.anyMatch(Files::isRegularFile);
    } catch (IOException | UncheckedIOException _) {
      return !Files.notExists(saved);
    }
  }

  /** Every job makes a thread for each thread, so an absurd number would fail them all. */
  public static void checkThreads(int threads) {
    if (threads < 1 || threads > MOST_THREADS) {
      throw new BadInputException(
          "--threads: a worker has 1 to " + MOST_THREADS + " threads, not " + threads);
    }
  }

  private Address listenAddress() {
    if (!listen.isEmpty()) {
      return Address.parse(listen);
    }
    boolean alone = advertise.isEmpty() && cluster.onLoopback();
    return new Address(alone ? Address.LOOPBACK : Address.EVERY_INTERFACE, 0);
  }

  private String advertisedHost(Address local) throws IOException {
    if (!advertise.isEmpty()) {
      return advertise;
    }
    boolean wildcard = local.host().equals(Address.EVERY_INTERFACE) || local.host().equals("::");
    return wildcard ? hostFacingCluster() : local.host();
  }

  /** This machine's address on the route to a controller. No packet is sent to find it. */
  private String hostFacingCluster() throws IOException {
    for (ControllerPorts controller : cluster.ports()) {
      Address remote = controller.rpc();
      try (DatagramSocket probe = new DatagramSocket()) {
        probe.connect(new InetSocketAddress(remote.host(), remote.port()));
        InetAddress own = probe.getLocalAddress();
        if (!own.isLoopbackAddress() && !own.isAnyLocalAddress()) {
          return own.getHostAddress();
        }
        if (own.isLoopbackAddress()) {
          // The controller is on this machine, and everyone knows how to reach its host.
          return remote.host();
        }
      } catch (IOException e) {
        LOG.debug("no route to {}: {}", remote, e.toString());
      }
    }
    throw new IOException(
        "no route to any of " + cluster.controllers() + "; check the names, or give --advertise");
  }
}
