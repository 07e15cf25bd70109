package tessera.storage.hdfs;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.net.NetworkTopology;
import org.jspecify.annotations.Nullable;
import tessera.engine.port.Company;

/**
 * Stands between Hadoop's client and the NameNode, which picks DataNodes at random and goes on
 * offering a dead one for ten minutes. New blocks go to the {@link Neighbourhood} and avoid
 * suspects, and a block's copies are put in the order in which they are best read.
 */
final class Steering implements InvocationHandler {
  /** Fewer copies than this are not worth the time that avoiding a suspect saves. */
  private static final int FEWEST_COPIES = 2;

  private static final int USUAL_COPIES = 3;
  private static final Duration SHUNNED_FOR = Duration.ofMinutes(2);

  // Places among the arguments of ClientProtocol.addBlock.
  private static final int PATH = 0;
  private static final int CLIENT = 1;
  private static final int EXCLUDED = 3;
  private static final int FILE = 4;
  private static final int FAVOURED = 5;

  /** The DataNodes of the block being written, and who was a suspect when they were chosen. */
  record Pipeline(List<DatanodeInfo> nodes, Set<DatanodeInfo> knownSuspects) {
    static final Pipeline NONE = new Pipeline(List.of(), Set.of());
  }

  private final ClientProtocol nameNode;
  private final Suspects suspects;
  private final Map<Long, Pipeline> pipelinesByFile = new ConcurrentHashMap<>();
  private final Map<DatanodeInfo, Long> shunnedAtNanos = new ConcurrentHashMap<>();
  private volatile Neighbourhood neighbourhood = new Neighbourhood(Company.NONE);

  /** DataNodes on other racks, if the neighbourhood had none; empty if there is only one rack. */
  private volatile @Nullable List<String> beyondRack;

  Steering(ClientProtocol nameNode, Suspects suspects) {
    this.nameNode = nameNode;
    this.suspects = suspects;
  }

  void keep(Company company) {
    if (company != neighbourhood.company()) {
      neighbourhood = new Neighbourhood(company);
    }
  }

  Neighbourhood neighbourhood() {
    return neighbourhood;
  }

  /** Leaves a DataNode out of new blocks for a while, as long as that costs them no copy. */
  void shun(DatanodeInfo node) {
    shunnedAtNanos.put(node, System.nanoTime());
  }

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
    Object result =
        method.getName().equals("addBlock") ? addBlock(method, arguments) : call(method, arguments);
    if (result instanceof LocatedBlocks blocks) {
      putNearestFirst(blocks);
    }
    return result;
  }

  private LocatedBlock addBlock(Method method, Object[] arguments) throws Throwable {
    Set<DatanodeInfo> known = suspects.current();
    Neighbourhood near = neighbourhood;
    List<String> favoured = near.favoured(nameNode);
    LocatedBlock block =
        favoured.isEmpty()
            ? addBlockAvoiding(known, method, arguments)
            : addBlockNear(favoured, known, method, arguments);
    if (known.isEmpty() && arguments[EXCLUDED] == null) {
      near.granted(favoured, block.getLocations());
    }
    Pipeline pipeline = new Pipeline(List.of(block.getLocations()), known);
    pipelinesByFile.replace((Long) arguments[FILE], pipeline);
    return block;
  }

  private LocatedBlock addBlockNear(
      List<String> favoured, Set<DatanodeInfo> known, Method method, Object[] arguments)
      throws Throwable {
    List<String> beyond = beyondRack;
    Object[] changed = arguments.clone();
    changed[FAVOURED] =
        Stream.concat(favoured.stream(), Stream.ofNullable(beyond).flatMap(List::stream))
            .toArray(String[]::new);
    LocatedBlock block = addBlockAvoiding(known, method, changed);
    String rack = block.getLocations()[0].getNetworkLocation();
    if (NetworkTopology.DEFAULT_RACK.equals(rack)
        || !offRack(block, rack).isEmpty()
        || (beyond != null && beyond.isEmpty())) {
      return block;
    }
    // Given favourites on one rack only, the NameNode may put every copy there.
    abandon(block, arguments);
    block = addBlockAvoiding(known, method, arguments);
    if (block.getLocations().length > 1) {
      beyondRack = offRack(block, rack);
    }
    return block;
  }

  private static List<String> offRack(LocatedBlock block, String rack) {
    return Stream.of(block.getLocations())
        .filter(node -> !Objects.equals(node.getNetworkLocation(), rack))
        .map(DatanodeInfo::getXferAddr)
        .toList();
  }

  private LocatedBlock addBlockAvoiding(Set<DatanodeInfo> known, Method method, Object[] arguments)
      throws Throwable {
    shunnedAtNanos.values().removeIf(at -> System.nanoTime() - at > SHUNNED_FOR.toNanos());
    Set<DatanodeInfo> doubtful = new HashSet<>(shunnedAtNanos.keySet());
    LocatedBlock block = null;
    if (!doubtful.isEmpty()) {
      doubtful.addAll(known);
      block = addBlockWithout(doubtful, USUAL_COPIES, method, arguments);
    }
    if (block == null && !known.isEmpty()) {
      block = addBlockWithout(known, FEWEST_COPIES, method, arguments);
    }
    return block != null ? block : (LocatedBlock) call(method, arguments);
  }

  private @Nullable LocatedBlock addBlockWithout(
      Set<DatanodeInfo> avoided, int enough, Method method, Object[] arguments) throws Throwable {
    Set<DatanodeInfo> excluded = new HashSet<>(avoided);
    if (arguments[EXCLUDED] instanceof DatanodeInfo[] failed) {
      excluded.addAll(List.of(failed));
    }
    Object[] changed = arguments.clone();
    changed[EXCLUDED] = excluded.toArray(DatanodeInfo[]::new);
    LocatedBlock block;
    try {
      block = (LocatedBlock) call(method, changed);
    } catch (RemoteException e) {
      // A plain IOException is how the NameNode says that no DataNode is left.
      if (IOException.class.getName().equals(e.getClassName())) {
        return null;
      }
      throw e;
    }
    String path = (String) arguments[PATH];
    int copies = block.getLocations().length;
    if (copies >= enough || copies >= nameNode.getFileInfo(path).getReplication()) {
      return block;
    }
    abandon(block, arguments);
    return null;
  }

  private void abandon(LocatedBlock block, Object[] arguments) throws IOException {
    nameNode.abandonBlock(
        block.getBlock(),
        (Long) arguments[FILE],
        (String) arguments[PATH],
        (String) arguments[CLIENT]);
  }

  private void putNearestFirst(LocatedBlocks blocks) {
    Set<DatanodeInfo> known = suspects.current();
    Comparator<DatanodeInfo> order =
        Comparator.<DatanodeInfo, Boolean>comparing(known::contains)
            .thenComparingInt(neighbourhood::distance);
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
