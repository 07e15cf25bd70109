package tessera.formats.hdfs;

import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.ipc.RPC;
import tessera.formats.remote.InterruptibleCall;

/**
 * The DataNodes that have not answered a probe for a while. A busy one answers long before its disk
 * does, and any answer clears it, so a mistake costs little.
 */
final class SuspectDataNodes {
  static final Duration PATIENCE = Duration.ofMillis(1500);

  /** A DataNode on this machine is mostly slow because we keep its core busy. */
  static final Duration PATIENCE_WITH_THE_LOCAL = Duration.ofSeconds(4);

  private static final Duration BETWEEN_PROBES = Duration.ofSeconds(1);
  private static final int PROBE_TIMEOUT_MILLIS = 5000;

  /** By then the NameNode has declared it dead, and offers it no more. */
  private static final Duration MEMORY = Duration.ofMinutes(15);

  private final Configuration settings;
  private final Map<DatanodeInfo, Long> askedAtNanos = new ConcurrentHashMap<>();

  SuspectDataNodes(Configuration site) {
    settings = new Configuration(site);
    settings.setInt("ipc.client.connect.timeout", PROBE_TIMEOUT_MILLIS);
    settings.setInt("ipc.client.connect.max.retries", 0);
    settings.setInt("ipc.client.connect.max.retries.on.timeouts", 0);
  }

  Set<DatanodeInfo> current() {
    return silentFor(PATIENCE);
  }

  Set<DatanodeInfo> silentFor(Duration least) {
    return askedAtNanos.entrySet().stream()
        .filter(asked -> Patience.hasRunOut(asked.getValue(), least))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Also probes it, so that a later call can tell. */
  boolean isSilent(DatanodeInfo node) {
    ask(Set.of(node));
    return current().contains(node);
  }

  /** Probes the DataNodes of a stalled transfer, unless they are being probed already. */
  void ask(Collection<DatanodeInfo> involved) {
    for (DatanodeInfo node : involved) {
      if (askedAtNanos.putIfAbsent(node, System.nanoTime()) == null) {
        InterruptibleCall.detach(() -> askUntilAnswered(node));
      }
    }
  }

  private void askUntilAnswered(DatanodeInfo node) throws InterruptedException {
    long start = System.nanoTime();
    try {
      while (!answers(node) && System.nanoTime() - start < MEMORY.toNanos()) {
        Thread.sleep(BETWEEN_PROBES);
      }
    } finally {
      askedAtNanos.remove(node);
    }
  }

  private boolean answers(DatanodeInfo node) {
    boolean byName = settings.getBoolean("dfs.client.use.datanode.hostname", false);
    try {
      ClientDatanodeProtocol proxy =
          DFSUtilClient.createClientDatanodeProtocolProxy(
              node, settings, PROBE_TIMEOUT_MILLIS, byName);
      try {
        proxy.getDatanodeInfo();
      } finally {
        RPC.stopProxy(proxy);
      }
      return true;
    } catch (SocketException | SocketTimeoutException _) {
      return false;
    } catch (IOException _) {
      // A refusal is an answer too.
      return true;
    }
  }
}
