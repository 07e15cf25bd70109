package tessera.server.metadata;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;

/**
 * The layout of the metadata store in ZooKeeper.
 *
 * <pre>
 * ROOT/term                   the fence
 * ROOT/seat                   in a user's ensemble, the leader's ephemeral node
 * ROOT/values/KEY             a small value, or the name of a large one's chunks
 * ROOT/chunks/TERM-NUMBER-I   written first, so that naming them switches the value atomically
 * </pre>
 */
record ZnodeLayout(String root) {
  /** Far below ZooKeeper's limit, because a server keeps its last 500 requests in memory. */
  static final int CHUNK_BYTES = 128 << 10;

  private static final byte INLINE = 0;
  private static final byte CHUNKED = 1;

  /** What a key's node holds. */
  sealed interface Stored {
    byte[] encode();

    default List<String> chunks() {
      return List.of();
    }

    static Stored decode(byte[] node) {
      ByteBuffer fields = ByteBuffer.wrap(node);
      return switch (fields.get()) {
        case INLINE -> new Inline(Arrays.copyOfRange(node, 1, node.length));
        case CHUNKED -> new Chunked(fields.getLong(), fields.getLong(), fields.getInt());
        default ->
            throw new IllegalStateException("a later version of Tessera wrote the metadata store");
      };
    }
  }

  record Inline(byte[] value) implements Stored {
    @Override
    public byte[] encode() {
      return ByteBuffer.allocate(1 + value.length).put(INLINE).put(value).array();
    }
  }

  record Chunked(long term, long number, int bytes) implements Stored {
    @Override
    public byte[] encode() {
      ByteBuffer node = ByteBuffer.allocate(1 + 2 * Long.BYTES + Integer.BYTES);
      return node.put(CHUNKED).putLong(term).putLong(number).putInt(bytes).array();
    }

    @Override
    public List<String> chunks() {
      return IntStream.range(0, Math.ceilDiv(bytes, CHUNK_BYTES))
          .mapToObj(i -> term + "-" + number + "-" + i)
          .toList();
    }
  }

  String term() {
    return root + "/term";
  }

  String seat() {
    return root + "/seat";
  }

  String values() {
    return root + "/values";
  }

  String value(String key) {
    return values() + "/" + key;
  }

  String chunks() {
    return root + "/chunks";
  }

  String chunk(String name) {
    return chunks() + "/" + name;
  }

  /** Creates the nodes of an empty store. */
  List<Op> creation(byte[] firstStamp) {
    return List.of(
        Session.create(root, new byte[0]),
        Session.create(values(), new byte[0]),
        Session.create(chunks(), new byte[0]),
        Session.create(term(), firstStamp));
  }
}
