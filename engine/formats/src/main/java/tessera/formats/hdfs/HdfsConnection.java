package tessera.formats.hdfs;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.HdfsKMSUtil;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.protocol.LocatedStripedBlock;
import org.apache.hadoop.security.UserGroupInformation;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.PeerHosts;

/**
 * This process's client of one HDFS cluster. It stands between Hadoop's client and the NameNode,
 * which picks DataNodes at random and goes on offering a dead one for ten minutes. New blocks go to
 * the {@link PreferredDataNodes} and avoid suspects and slow machines, and a block's copies are put
 * in the order in which they are best read.
 */
final class HdfsConnection implements InvocationHandler {
  /** The DataNodes of the block being written, and what was known when they were chosen. */
  record Pipeline(
      List<DatanodeInfo> nodes, Set<DatanodeInfo> knownSuspects, List<String> knownSlowHosts) {
    static final Pipeline NONE = new Pipeline(List.of(), Set.of(), List.of());
  }

  final DFSClient client;
  final SuspectDataNodes suspects;
  final BlockPlacer placer;
  final SavedCopies copies;

  /** The pipeline of the latest block of each file that a writer has put here. */
  final Map<Long, Pipeline> pipelinesByFile = new ConcurrentHashMap<>();

  private final ClientProtocol nameNode;
  private final Supplier<List<String>> slowHosts;

  volatile PreferredDataNodes preferred = new PreferredDataNodes(PeerHosts.Workers.NONE);

  HdfsConnection(URI cluster, Configuration settings, Supplier<List<String>> slowHosts)
      throws IOException {
    this.slowHosts = slowHosts;
    nameNode =
        NameNodeProxiesClient.createProxyWithClientProtocol(settings, cluster, new AtomicBoolean())
            .getProxy();
    suspects = new SuspectDataNodes(settings);
    placer = new BlockPlacer(nameNode);
    copies = new SavedCopies(nameNode, HadoopSettings.statesCopies(settings));
    Object steered =
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(), new Class<?>[] {ClientProtocol.class}, this);
    client =
        new DFSClient(null, (ClientProtocol) steered, settings, null) {
          // A client that is handed its NameNode lacks the URI by which it would look this up.
          @Override
          public URI getKeyProviderUri() throws IOException {
            String stated = getServerDefaults().getKeyProviderUri();
            UserGroupInformation user = UserGroupInformation.getCurrentUser();
            return HdfsKMSUtil.getKeyProviderUri(user, cluster, stated, settings);
          }
        };
  }

  // Called for each operation, and the list of peers can be long.
  @SuppressWarnings("ReferenceEquality")
  void preferHosts(PeerHosts peerHosts) {
    if (peerHosts != preferred.peerHosts) {
      preferred = new PreferredDataNodes(peerHosts);
    }
  }

  List<String> slowHosts() {
    return slowHosts.get();
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("addBlock")) {
      return addBlock(BlockRequest.of(arguments));
    }
    try {
      Object result = method.invoke(nameNode, arguments);
      if (result instanceof LocatedBlocks blocks) {
        putNearestFirst(blocks);
        Set<DatanodeInfo> known = suspects.current();
        if (!known.isEmpty() && blocks.getErasureCodingPolicy() != null) {
          blocks
              .getLocatedBlocks()
              .replaceAll(block -> without(known, block, blocks.getErasureCodingPolicy()));
        }
      }
      return result;
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  /** All the holders of a range, also those that are kept from Hadoop's client. */
  BlockHolders holdersOf(String path, long position, int length) throws IOException {
    return BlockHolders.of(nameNode.getBlockLocations(path, position, length));
  }

  /**
   * An erasure-coded block without its parts on suspects, if the others suffice. Hadoop's client
   * computes a part that is missing, but waits a minute for one that is on a silent DataNode.
   */
  static LocatedBlock without(
      Set<DatanodeInfo> suspects, LocatedBlock block, ErasureCodingPolicy coding) {
    if (!(block instanceof LocatedStripedBlock whole)) {
      return block;
    }
    DatanodeInfo[] nodes = whole.getLocations();
    int[] kept =
        IntStream.range(0, nodes.length).filter(at -> !suspects.contains(nodes[at])).toArray();
    byte[] parts = new byte[kept.length];
    for (int i = 0; i < kept.length; i++) {
      parts[i] = whole.getBlockIndices()[kept[i]];
    }
    var rest =
        new LocatedStripedBlock(
            whole.getBlock(),
            pick(nodes, kept),
            pick(whole.getStorageIDs(), kept),
            pick(whole.getStorageTypes(), kept),
            parts,
            whole.getStartOffset(),
            whole.isCorrupt(),
            whole.getCachedLocations());
    rest.setBlockToken(whole.getBlockToken());
    rest.setBlockTokens(pick(whole.getBlockTokens(), kept));
    return SavedCopies.spare(rest, coding) < 0 ? whole : rest;
  }

  private static <T> T[] pick(T[] all, int[] indexes) {
    T[] picked = Arrays.copyOf(all, indexes.length);
    Arrays.setAll(picked, i -> all[indexes[i]]);
    return picked;
  }

  private LocatedBlock addBlock(BlockRequest request) throws IOException {
    Set<DatanodeInfo> known = suspects.current();
    PreferredDataNodes near = preferred;
    List<String> favoured = near.favoured(nameNode, request.file());
    List<String> slow = slowHosts();
    LocatedBlock block = placer.place(request, favoured, known, slow);
    copies.offered.add(block);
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
}
