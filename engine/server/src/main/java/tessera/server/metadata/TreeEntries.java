package tessera.server.metadata;

import java.nio.ByteBuffer;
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
        .flatMap(
            node ->
                switch (ZnodeLayout.Stored.decode(node)) {
                  case ZnodeLayout.Inline inline -> Optional.of(inline.value());
                  case ZnodeLayout.Chunked chunked -> join(tree, chunked);
                });
  }

  private static Optional<byte[]> join(DataTree tree, ZnodeLayout.Chunked chunked) {
    ByteBuffer value = ByteBuffer.allocate(chunked.bytes());
    chunked.chunks().forEach(chunk -> data(tree, LAYOUT.chunk(chunk)).ifPresent(value::put));
    return value.hasRemaining() ? Optional.empty() : Optional.of(value.array());
  }

  private static Optional<byte[]> data(DataTree tree, String path) {
    return Optional.ofNullable(tree.getNode(path)).map(DataNode::getData);
  }
}
