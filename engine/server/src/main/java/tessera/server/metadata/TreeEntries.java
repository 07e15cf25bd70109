package tessera.server.metadata;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/** Reads entries straight from an embedded server's tree, whether or not it is in a quorum. */
public final class TreeEntries {
  /** Where an embedded ensemble keeps the metadata store. */
  public static final String ROOT = "/tessera";

  private static final ZnodeLayout LAYOUT = new ZnodeLayout(ROOT);

  private TreeEntries() {}

  /** Empty too if the value is replaced while its chunks are read. */
  public static Optional<byte[]> read(DataTree tree, String key) {
    return data(tree, LAYOUT.value(key))
        .map(ZnodeLayout.Stored::decode)
        .flatMap(stored -> valueOf(tree, stored));
  }

  private static Optional<byte[]> valueOf(DataTree tree, ZnodeLayout.Stored stored) {
    Map<String, byte[]> contents = new HashMap<>();
    for (String chunk : stored.chunks()) {
      data(tree, LAYOUT.chunk(chunk)).ifPresent(bytes -> contents.put(chunk, bytes));
    }
    return contents.size() < stored.chunks().size()
        ? Optional.empty()
        : Optional.of(stored.value(contents));
  }

  private static Optional<byte[]> data(DataTree tree, String path) {
    return Optional.ofNullable(tree.getNode(path)).map(DataNode::getData);
  }
}
