package tessera.server.metadata;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 *
 * <p>A large value that changes often, such as a serving job's manifest, is a whole one and then
 * some {@link Delta}s, each in chunks of its own.
 */
record ZnodeLayout(String root) {
  /** Far below ZooKeeper's limit, because a server keeps its last 500 requests in memory. */
  static final int CHUNK_BYTES = 128 << 10;

  private static final byte INLINE = 0;
  private static final byte CHUNKED = 1;
  private static final byte WITH_DELTAS = 2;

  /** What a key's node holds. */
  sealed interface Stored {
    byte[] encode();

    /** Given the contents of all its {@link #chunks}, by name. */
    byte[] value(Map<String, byte[]> contents);

    default List<String> chunks() {
      return List.of();
    }

    static Stored decode(byte[] node) {
      ByteBuffer fields = ByteBuffer.wrap(node);
      return switch (fields.get()) {
        case INLINE -> new Inline(Arrays.copyOfRange(node, 1, node.length));
        case CHUNKED -> Chunked.read(fields);
        case WITH_DELTAS -> WithDeltas.read(fields);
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

    @Override
    public byte[] value(Map<String, byte[]> contents) {
      return value;
    }
  }

  /** The first part is a whole value, and each other is a delta from the value before it. */
  record WithDeltas(List<Chunked> parts) implements Stored {
    private static WithDeltas read(ByteBuffer fields) {
      List<Chunked> parts = new ArrayList<>();
      while (fields.hasRemaining()) {
        parts.add(Chunked.read(fields));
      }
      return new WithDeltas(parts);
    }

    @Override
    public byte[] encode() {
      ByteBuffer node = ByteBuffer.allocate(1 + parts.size() * Chunked.BYTES).put(WITH_DELTAS);
      parts.forEach(part -> part.write(node));
      return node.array();
    }

    @Override
    public byte[] value(Map<String, byte[]> contents) {
      byte[] value = parts.getFirst().value(contents);
      for (Chunked delta : parts.subList(1, parts.size())) {
        value = Delta.apply(value, delta.value(contents));
      }
      return value;
    }

    @Override
    public List<String> chunks() {
      return parts.stream().flatMap(part -> part.chunks().stream()).toList();
    }
  }

  record Chunked(long term, long number, int bytes) implements Stored {
    private static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    private static Chunked read(ByteBuffer fields) {
      return new Chunked(fields.getLong(), fields.getLong(), fields.getInt());
    }

    private ByteBuffer write(ByteBuffer node) {
      return node.putLong(term).putLong(number).putInt(bytes);
    }

    @Override
    public byte[] encode() {
      return write(ByteBuffer.allocate(1 + BYTES).put(CHUNKED)).array();
    }

    @Override
    public byte[] value(Map<String, byte[]> contents) {
      ByteBuffer value = ByteBuffer.allocate(bytes);
      chunks().forEach(chunk -> value.put(Objects.requireNonNull(contents.get(chunk))));
      return value.array();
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
