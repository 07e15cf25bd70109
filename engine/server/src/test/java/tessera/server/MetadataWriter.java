package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import tessera.core.spi.MetadataStore;
import tessera.net.LoopScheduler;
import tessera.net.cluster.ClusterDirectory;
import tessera.server.ensemble.EmbeddedEnsemble;
import tessera.server.metadata.Leadership;

/**
 * A controller without the core: it writes each key that it reads from standard input, in its
 * latest term even if that is over, and says on standard output what happens.
 */
final class MetadataWriter implements Leadership.Candidate {
  private MetadataStore metadata;

  public static void main(String[] arguments) throws IOException {
    Warmup.begin();
    ClusterDirectory cluster = ClusterDirectory.open(Path.of(arguments[0]));
    StateDirectory state = StateDirectory.lock(Path.of(arguments[1]));
    Logs.toConsoleAnd(state.path);
    int id = Integer.parseInt(arguments[2]);
    EmbeddedEnsemble ensemble =
        EmbeddedEnsemble.start(
            cluster, id, cluster.ports().get(id).rpc().host(), state.path, NodeProcess::halt);
    LoopScheduler scheduler = new LoopScheduler(NodeProcess::halt);
    MetadataWriter member = new MetadataWriter();
    new Leadership(ensemble, scheduler, member).start(NodeProcess::halt);
    Semaphore thaw = new Semaphore(0);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] words = line.split(" ");
      switch (words[0]) {
        case "write" -> scheduler.post(() -> member.write(words[1], Integer.parseInt(words[2])));
        case "role" -> System.out.println("role " + words[1] + " " + ensemble.role());
        case "resign" -> ensemble.resign();
        case "hang" -> hang(ensemble, thaw);
        case "thaw" -> thaw.release();
        default -> throw new IllegalArgumentException(line);
      }
    }
    Runtime.getRuntime().halt(0);
  }

  /**
   * Keeps ZooKeeper from its log, as a disk that hangs would, and says so as a controller would.
   */
  private static void hang(EmbeddedEnsemble ensemble, Semaphore thaw) {
    QuorumPeer peer = (QuorumPeer) field(EmbeddedEnsemble.class, "member", ensemble);
    Object log = field(FileTxnSnapLog.class, "txnLog", peer.getTxnFactory());
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              synchronized (log) {
                ensemble.setDiskHung(true);
                System.out.println("hung");
                thaw.acquireUninterruptibly();
              }
              ensemble.setDiskHung(false);
            });
  }

  private static Object field(Class<?> type, String name, Object owner) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }

  private void write(String key, int bytes) {
    metadata.write(
        Map.of(key, new byte[bytes]),
        Set.of(),
        () -> {
          int disks = metadata.copies().map(MetadataStore.Copies::disks).orElse(0);
          System.out.println(key + " is on " + disks + " disks");
          System.out.println("written " + key);
        });
  }

  @Override
  public void lead(MetadataStore granted) {
    metadata = granted;
    System.out.println(
        "lead "
            + granted.term()
            + " "
            + String.join(" ", new TreeSet<>(granted.initial().keySet())));
  }

  @Override
  public void standBy() {
    System.out.println("standby");
  }
}
