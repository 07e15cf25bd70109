package tessera.formats.hdfs;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import tessera.core.store.ReplicaSet;

/**
 * What the NameNode has lately offered for new blocks. That is all that an ordinary user can learn
 * about the DataNodes, since only HDFS's superuser may list them.
 */
final class OfferedDataNodes {
  /** A DataNode that has not been offered for so long may be out of service, and still answer. */
  private static final Duration MEMORY = Duration.ofMinutes(15);

  private final Map<DatanodeInfo, Long> offeredAtNanos = new ConcurrentHashMap<>();

  /** By their ids, the blocks for which it had fewer than three. */
  private final Map<Long, Long> shortAtNanos = new ConcurrentHashMap<>();

  void add(LocatedBlock block) {
    long now = System.nanoTime();
    for (DatanodeInfo node : block.getLocations()) {
      offeredAtNanos.put(node, now);
    }
    if (block.getLocations().length < ReplicaSet.COPIES) {
      forgetOld(shortAtNanos);
      shortAtNanos.put(block.getBlock().getBlockId(), now);
    }
  }

  /**
   * Whether the NameNode had no third DataNode for a block, but those that the writer ruled out.
   */
  boolean hadNoThirdFor(LocatedBlock block) {
    return shortAtNanos.containsKey(block.getBlock().getBlockId());
  }

  Stream<DatanodeInfo> all() {
    forgetOld(offeredAtNanos);
    return offeredAtNanos.keySet().stream();
  }

  private static void forgetOld(Map<?, Long> atNanos) {
    long now = System.nanoTime();
    atNanos.values().removeIf(at -> now - at > MEMORY.toNanos());
  }
}
