import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tessera.core.spi.Environment;
import tessera.core.spi.Launcher;
import tessera.core.worker.WorkerNode;
import tessera.core.worker.WorkerSettings;
import tessera.formats.Storage;
import tessera.net.LoopScheduler;
import tessera.net.NettyNetwork;
import tessera.net.Tls;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Member;

/**
 * Starts many workers in one JVM, each with its own port and TLS sessions, and no executors. Usage:
 * {@code CLUSTER STATE COUNT SECONDS}, where the starts are spread over SECONDS.
 */
public final class ManyWorkers {
  private static final long GIB = 1L << 30;

  public static void main(String[] arguments) throws Exception {
    ClusterDirectory cluster = ClusterDirectory.open(Path.of(arguments[0]));
    int count = Integer.parseInt(arguments[2]);
    long gapNanos = Long.parseLong(arguments[3]) * 1_000_000_000 / count;
    List<LoopScheduler> loops =
        Stream.generate(() -> new LoopScheduler(Throwable::printStackTrace)).limit(8).toList();
    long startNanos = System.nanoTime();
    for (int number = 0; number < count; number++) {
      Path state = Files.createDirectories(Path.of(arguments[1], "w" + number));
      start(cluster, loops.get(number % loops.size()), state);
      Thread.sleep(Math.max(0, startNanos + number * gapNanos - System.nanoTime()) / 1_000_000);
    }
    System.out.println("all started");
    Thread.currentThread().join();
  }

  private static void start(ClusterDirectory cluster, LoopScheduler loop, Path state)
      throws Exception {
    NettyNetwork network = new NettyNetwork(loop, new Tls(cluster.credentials()), 0);
    network.listen(new Address(Address.LOOPBACK, 0), Address.LOOPBACK);
    Environment environment =
        new Environment(
            loop, network, Storage.files(), Storage.localDisk(state), Storage.output(), null);
    long incarnation = 1 + (System.nanoTime() >>> 1);
    Member member =
        new Member(state.getFileName().toString(), incarnation, network.address(), "", 1, GIB);
    WorkerSettings settings =
        new WorkerSettings(member, 1, state.toString(), GIB, 1, cluster.controllers());
    loop.post(() -> new WorkerNode(environment, (_, _) -> new NoProcess(), settings).start());
  }

  private static final class NoProcess implements Launcher.Child {
    public long pid() {
      return 0;
    }

    public void send(byte[] message) {}

    public void logAs(String job) {}

    public long heapBytes() {
      return 0;
    }

    public long residentBytes() {
      return 0;
    }

    public long cpuNanos() {
      return 0;
    }

    public void kill() {}
  }
}
