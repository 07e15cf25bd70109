package tessera.core.published;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import tessera.core.table.primitive.LongList;
import tessera.internal.ByteSink;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.protocol.WireException;
import tessera.protocol.rows.ByteInput;
import tessera.protocol.rows.TableLayout;

/** The encoded keys of one lookup, split by shard. */
public final class LookupBatch {
  private final TableInfo table;
  private final byte[] keys;
  private final int[] shardOfKey;
  private final long[] hashes;

  /** By shard: each key's index in the upper half, and its offset among the keys in the lower. */
  private final Map<Integer, LongList> members = new TreeMap<>();

  /** Throws {@link WireException} if the keys are malformed or too many. */
  public LookupBatch(TableInfo table, byte[] keys) {
    this.table = table;
    this.keys = keys;
    hashes = new long[count(keys)];
    shardOfKey = new int[hashes.length];
    ByteInput in = new ByteInput(keys);
    for (int i = 0; i < hashes.length; i++) {
      int start = in.position();
      int length = in.readLength();
      if (!table.hasTextKeys() && length != Long.BYTES) {
        throw new WireException("a numeric key takes 8 bytes");
      }
      hashes[i] = TableLayout.hash(table.hasTextKeys(), keys, in.skip(length), length);
      shardOfKey[i] = TableLayout.partOf(hashes[i], table.shards().size());
      members.computeIfAbsent(shardOfKey[i], _ -> new LongList()).add((long) i << 32 | start);
    }
  }

  private static int count(byte[] keys) {
    int count = 0;
    for (ByteInput in = new ByteInput(keys); in.hasRemaining(); in.skip(in.readLength())) {
      if (++count > Request.Lookup.MOST_KEYS) {
        throw new WireException("a lookup takes at most " + Request.Lookup.MOST_KEYS + " keys");
      }
    }
    return count;
  }

  public int size() {
    return hashes.length;
  }

  public Set<Integer> shards() {
    return members.keySet();
  }

  int keysIn(int shard) {
    return Objects.requireNonNull(members.get(shard)).size();
  }

  /** For some of the shard's keys, by their places among those. */
  ShardRead.Keys readOf(int shard, ShardLocation location, int from, int to) {
    TableInfo.Shard shape = table.shards().get(shard);
    LongList own = Objects.requireNonNull(members.get(shard));
    ByteSink probes = new ByteSink(64);
    for (int i = from; i < to; i++) {
      long position = TableLayout.within(hashes[(int) (own.get(i) >>> 32)], table.shards().size());
      probes.writeLittleEndianLong(
          location.segments().get(TableLayout.partOf(position, shape.segments())).offset());
      probes.writeVarint(
          TableLayout.partOf(TableLayout.within(position, shape.segments()), shape.blocks()));
      ByteInput key = new ByteInput(keys, (int) own.get(i), keys.length);
      int length = key.readLength();
      probes.writeWithLength(keys, key.position(), length);
    }
    return new ShardRead.Keys(
        location.dataset(), location.segments().getFirst().file(), probes.toArray());
  }

  /** The shards' values in the order of the keys, or the reply of a shard that has none. */
  Reply join(Map<Integer, Reply> replies) {
    ByteInput[] byShard = new ByteInput[table.shards().size()];
    for (Map.Entry<Integer, Reply> each : replies.entrySet()) {
      if (!(each.getValue() instanceof Reply.Rows(byte[] values))) {
        return each.getValue();
      }
      byShard[each.getKey()] = new ByteInput(values);
    }
    ByteSink all = new ByteSink(64);
    for (int shard : shardOfKey) {
      ByteInput in = byShard[shard];
      int start = in.position();
      in.skip(Math.max(0, in.readLength() - 1));
      all.write(in.array(), start, in.position() - start);
    }
    return new Reply.Rows(all.toArray());
  }
}
