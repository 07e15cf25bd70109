package tessera.storage.hdfs;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;
import org.jspecify.annotations.Nullable;

/**
 * Stands between Hadoop's client and the NameNode, which goes on offering a dead DataNode for ten
 * minutes. Suspects are put last among a block's copies, and left out of new blocks.
 */
final class Steering implements InvocationHandler {
  /** Fewer copies than this are not worth the time that avoiding a suspect saves. */
  private static final int FEWEST_COPIES = 2;

  // Places among the arguments of ClientProtocol.addBlock.
  private static final int PATH = 0;
  private static final int CLIENT = 1;
  private static final int EXCLUDED = 3;
  private static final int FILE = 4;

  /** The DataNodes of the block being written, and who was a suspect when they were chosen. */
  record Pipeline(List<DatanodeInfo> nodes, Set<DatanodeInfo> knownSuspects) {
    static final Pipeline NONE = new Pipeline(List.of(), Set.of());
  }

  private final ClientProtocol nameNode;
  private final Suspects suspects;
  private final Map<Long, Pipeline> pipelinesByFile = new ConcurrentHashMap<>();

  Steering(ClientProtocol nameNode, Suspects suspects) {
    this.nameNode = nameNode;
    this.suspects = suspects;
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
      putSuspectsLast(blocks);
    }
    return result;
  }

  private LocatedBlock addBlock(Method method, Object[] arguments) throws Throwable {
    Set<DatanodeInfo> known = suspects.current();
    LocatedBlock block = known.isEmpty() ? null : addBlockWithout(known, method, arguments);
    if (block == null) {
      block = (LocatedBlock) call(method, arguments);
    }
    Pipeline pipeline = new Pipeline(List.of(block.getLocations()), known);
    pipelinesByFile.replace((Long) arguments[FILE], pipeline);
    return block;
  }

  private @Nullable LocatedBlock addBlockWithout(
      Set<DatanodeInfo> avoided, Method method, Object[] arguments) throws Throwable {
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
    if (copies >= FEWEST_COPIES || copies >= nameNode.getFileInfo(path).getReplication()) {
      return block;
    }
    nameNode.abandonBlock(
        block.getBlock(), (Long) arguments[FILE], path, (String) arguments[CLIENT]);
    return null;
  }

  private void putSuspectsLast(LocatedBlocks blocks) {
    Set<DatanodeInfo> known = suspects.current();
    for (LocatedBlock block : blocks.getLocatedBlocks()) {
      // The order of an erasure-coded block's DataNodes says which part each holds.
      if (!known.isEmpty() && !block.isStriped()) {
        Arrays.sort(block.getLocations(), Comparator.comparing(known::contains));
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
