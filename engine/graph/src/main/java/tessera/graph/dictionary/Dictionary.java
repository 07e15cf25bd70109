package tessera.graph.dictionary;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tessera.protocol.Wire;

/**
 * The loaded dictionary as one worker sees it during an epoch: the shards that it holds, and whom
 * to ask about the others.
 */
final class Dictionary {
  /** The id of a name that the graph does not have. */
  static final long NO_ID = -1;

  /** A remote read. */
  sealed interface Query {
    /** Is answered with {@link Names}. */
    record NamesOf(long[] ids) implements Query {}

    /** Is answered with a {@code long[]}. */
    record IdsOf(List<byte[]> keys) implements Query {}
  }

  record Names(List<byte[]> names) {}

  private final ShardLayout layout;
  private final Splitters splitters;
  private final int[] servers;
  private final Map<Integer, Shard> shards;

  Dictionary(ShardLayout layout, int[] servers, Map<Integer, Shard> shards) {
    this.layout = layout;
    this.servers = servers;
    this.shards = shards;
    splitters = new Splitters(layout.bounds());
  }

  ShardLayout layout() {
    return layout;
  }

  int shardOf(ByteString key) {
    return splitters.shardOf(key);
  }

  boolean holds(int shard) {
    return shards.containsKey(shard);
  }

  Shard shard(int shard) {
    return Objects.requireNonNull(shards.get(shard), "a shard that another worker holds");
  }

  /** The worker that answers remote reads of a shard. */
  int serverOf(int shard) {
    return servers[shard];
  }

  byte[] answer(ByteBuffer question) {
    byte[] bytes = new byte[question.remaining()];
    question.get(bytes);
    return answer(Wire.decode(Query.class, bytes));
  }

  /** Answers from this worker's shards. */
  byte[] answer(Query query) {
    Shard.Cursor cursor = new Shard.Cursor();
    return switch (query) {
      case Query.NamesOf(long[] ids) -> {
        SortKeys sortKeys = new SortKeys();
        List<byte[]> names = new ArrayList<>();
        for (long id : ids) {
          int shard = layout.shardOf(id);
          int rank = (int) (id - layout.firstIds()[shard]);
          names.add(sortKeys.toName(cursor.keyAt(shard(shard), rank)).toArray());
        }
        yield Wire.encode(Names.class, new Names(names));
      }
      case Query.IdsOf(List<byte[]> keys) ->
          Wire.encode(long[].class, keys.stream().mapToLong(key -> idOf(key, cursor)).toArray());
    };
  }

  private long idOf(byte[] bytes, Shard.Cursor cursor) {
    ByteString key = ByteString.of(bytes);
    int shard = shardOf(key);
    int rank = cursor.rankOf(shard(shard), key);
    return rank == Shard.ABSENT ? NO_ID : layout.firstIds()[shard] + rank;
  }
}
