package tessera.formats.hdfs;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.PeerHosts;

/**
 * Stands between Hadoop's client and the NameNode, which picks DataNodes at random and goes on
 * offering a dead one for ten minutes. New blocks go to the {@link PreferredDataNodes} and avoid
 * suspects and slow machines, and a block's copies are put in the order in which they are best
 * read.
 */
final class NameNodeProxy implements InvocationHandler {
  /** The DataNodes of the block being written, and what was known when they were chosen. */
  record Pipeline(
      List<DatanodeInfo> nodes, Set<DatanodeInfo> knownSuspects, List<String> knownSlowHosts) {
    static final Pipeline NONE = new Pipeline(List.of(), Set.of(), List.of());
  }

  private final ClientProtocol nameNode;
  private final SuspectDataNodes suspects;
  private final Supplier<List<String>> slowHosts;
  private final BlockPlacer placer;
  private final Map<Long, Pipeline> pipelinesByFile = new ConcurrentHashMap<>();
  private volatile PreferredDataNodes preferred = new PreferredDataNodes(PeerHosts.Workers.NONE);

  NameNodeProxy(
      ClientProtocol nameNode, SuspectDataNodes suspects, Supplier<List<String>> slowHosts) {
    this.slowHosts = slowHosts;
    this.nameNode = nameNode;
    this.suspects = suspects;
    placer = new BlockPlacer(nameNode);
  }

  @SuppressWarnings(
      "ReferenceEquality") // Called for each operation, and the list of peers can be long.
  void preferHosts(PeerHosts peerHosts) {
    if (peerHosts != preferred.peerHosts()) {
      preferred = new PreferredDataNodes(peerHosts);
    }
  }

  PreferredDataNodes preferred() {
    return preferred;
  }

  List<String> slowHosts() {
    return slowHosts.get();
  }

  /** Whether a DataNode's machine has been found slow since the given ones were. */
  boolean turnedSlow(DatanodeInfo node, List<String> knownSlowHosts) {
    return PreferredDataNodes.isAmong(node, slowHosts())
        && !PreferredDataNodes.isAmong(node, knownSlowHosts);
  }

  BlockPlacer placer() {
    return placer;
  }

  /** Remembers the pipeline of each new block of a file, until {@link #forget}. */
  void follow(long file) {
    pipelinesByFile.put(file, Pipeline.NONE);
  }

  Pipeline pipeline(long file) {
    return pipelinesByFile.getOrDefault(file, Pipeline.NONE);
  }

  void forget(long file) {
    pipelinesByFile.remove(file);
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("addBlock")) {
      return addBlock(BlockRequest.of(arguments));
    }
    Object result = call(method, arguments);
    if (result instanceof LocatedBlocks blocks) {
      putNearestFirst(blocks);
    }
    return result;
  }

  private LocatedBlock addBlock(BlockRequest request) throws IOException {
    Set<DatanodeInfo> known = suspects.current();
    PreferredDataNodes near = preferred;
    List<String> favoured = near.favoured(nameNode, request.file());
    List<String> slow = slowHosts();
    LocatedBlock block = placer.place(request, favoured, known, slow);
    // Otherwise the favoured may have been passed over only because they were excluded.
    if (known.isEmpty() && slow.isEmpty() && request.excluded().isEmpty()) {
      near.granted(favoured, block.getLocations());
    }
    pipelinesByFile.replace(
        request.file(), new Pipeline(List.of(block.getLocations()), known, slow));
    return block;
  }

  private void putNearestFirst(LocatedBlocks blocks) {
    Set<DatanodeInfo> known = suspects.current();
    List<String> slow = slowHosts();
    Comparator<DatanodeInfo> order =
        Comparator.<DatanodeInfo, Boolean>comparing(known::contains)
            .thenComparingInt(
                node -> Math.max(slow.indexOf(node.getHostName()), slow.indexOf(node.getIpAddr())))
            .thenComparingInt(preferred::distance);
    for (LocatedBlock block : blocks.getLocatedBlocks()) {
      // The order of an erasure-coded block's DataNodes says which part each holds.
      if (!block.isStriped()) {
        Arrays.sort(block.getLocations(), order);
        block.updateCachedStorageInfo();
      }
    }
  }

  private Object call(Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(nameNode, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
