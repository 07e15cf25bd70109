package tessera.core.table.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import tessera.api.Codec;
import tessera.api.ObjectTable;
import tessera.internal.ByteSink;

/**
 * Groups the writes in a {@link WriteBuffer} by key, and merges each group. Every value is decoded
 * once and the result encoded once, so no decoded value outlives its group. One thread at a time
 * may use it.
 *
 * @param <V> what values are decoded to while they merge
 */
public final class WriteCombiner<V> {
  private static final int NONE = -1;
  private static final int MULTIPLIER = 0x9e3779b9;

  /** So many values are merged in a row before such runs are merged in pairs. */
  private static final int RUN = 8;

  private final ObjectTable<?, ?> table;
  private final Codec<V> codec;
  private final BinaryOperator<V> operator;
  private final WriteBuffer combined = new WriteBuffer();
  private final ByteSink encoded = new ByteSink(0);
  private final Group group = new Group();
  private final List<V> runs = new ArrayList<>();

  // By write: its place in the buffer, and the next write of the same key.
  private int[] places = {};
  private int[] nextOfKey = {};

  /** The first write of each key. */
  private int[] firsts = {};

  /**
   * A hash table: the upper bits of a key's hash, and below them one more than its last write's
   * number.
   */
  private int[] slots = {};

  private WriteCombiner(ObjectTable<?, ?> table, Codec<V> codec, BinaryOperator<V> operator) {
    this.table = table;
    this.codec = codec;
    this.operator = operator;
  }

  public static <V> WriteCombiner<?> of(ObjectTable<?, V> table) {
    return LongCounts.areValuesOf(table)
        ? new WriteCombiner<>(table, LongCounts.CODEC, LongCounts::add)
        : new WriteCombiner<>(table, table.valueCodec(), table.merge());
  }

  /**
   * Leaves at most one update for each key, and one put or removal. If a merge throws, it leaves
   * nothing.
   *
   * <p>It works in place. Keys are taken in the order of their first writes, so all that is before
   * the end of a key's first write is free by then. A result of another size goes to the end.
   */
  public void combine(WriteBuffer buffer) {
    int keys = groupByKey(buffer);
    if (keys == buffer.count()) {
      return;
    }
    byte[] writes = buffer.array();
    buffer.clear();
    combined.clear();
    int end = 0;
    int inPlace = 0;
    for (int key = 0; key < keys; key++) {
      int first = firsts[key];
      if (nextOfKey[first] != NONE) {
        group.moveTo(writes, first);
        if (!group.mergeIntoFirstOr(combined)) {
          continue;
        }
      }
      int size = WriteBuffer.size(writes, places[first]);
      if (end < places[first]) {
        System.arraycopy(writes, places[first], writes, end, size);
      }
      end += size;
      inPlace++;
    }
    buffer.refill(end, inPlace, combined);
  }

  /** Applies the writes to a partition's frozen version. */
  void commit(WriteBuffer buffer, LogMap frozen) {
    int keys = groupByKey(buffer);
    if (keys > 0) {
      frozen.expectWrites(LogIndex.shard(WriteBuffer.hash(buffer.array(), 0)), keys);
    }
    for (int key = 0; key < keys; key++) {
      group.moveTo(buffer.array(), firsts[key]);
      group.commitTo(frozen);
    }
  }

  /** Links the writes of each key in their order, and returns how many keys there are. */
  private int groupByKey(WriteBuffer buffer) {
    int count = buffer.count();
    if (count == 0) {
      return 0;
    }
    int capacity = 2 * Integer.highestOneBit(count + count / 2);
    makeRoom(count, capacity);
    int mask = capacity - 1;
    int shift = Integer.numberOfLeadingZeros(mask);
    byte[] writes = buffer.array();
    int keys = 0;
    buffer.warm(0, buffer.length());
    for (int write = 0, at = 0; write < count; write++, at += WriteBuffer.size(writes, at)) {
      int hash = WriteBuffer.hash(writes, at);
      int slot = hash * MULTIPLIER >>> shift;
      while (slots[slot] != 0
          && (((slots[slot] ^ hash) & ~mask) != 0
              || !sameKey(writes, at, places[(slots[slot] & mask) - 1]))) {
        slot = (slot + 1) & mask;
      }
      if (slots[slot] == 0) {
        firsts[keys++] = write;
      } else {
        nextOfKey[(slots[slot] & mask) - 1] = write;
      }
      slots[slot] = (hash & ~mask) | (write + 1);
      places[write] = at;
      nextOfKey[write] = NONE;
    }
    return keys;
  }

  private void makeRoom(int count, int capacity) {
    if (places.length < count) {
      places = new int[count + count / 4];
      nextOfKey = new int[places.length];
      firsts = new int[places.length];
    }
    if (slots.length < capacity) {
      slots = new int[capacity];
    } else {
      Arrays.fill(slots, 0, capacity, 0);
    }
  }

  private static boolean sameKey(byte[] writes, int one, int other) {
    int from = WriteBuffer.keyAt(writes, one);
    int otherFrom = WriteBuffer.keyAt(writes, other);
    return Arrays.equals(
        writes,
        from,
        from + WriteBuffer.keyLength(writes, one),
        writes,
        otherFrom,
        otherFrom + WriteBuffer.keyLength(writes, other));
  }

  /** All the writes of one key. */
  private final class Group {
    private byte[] writes = {};
    private int place;
    private int keyAt;
    private int keyLength;

    /** The place of the greatest put, or else of a removal. */
    private int replacement;

    private int firstUpdate;
    private int updates;

    /** Takes the puts and removals out of the key's list, which leaves its updates. */
    private void moveTo(byte[] array, int first) {
      writes = array;
      place = places[first];
      keyAt = WriteBuffer.keyAt(array, place);
      keyLength = WriteBuffer.keyLength(array, place);
      replacement = NONE;
      firstUpdate = NONE;
      updates = 0;
      for (int write = first, lastUpdate = NONE; write != NONE; write = nextOfKey[write]) {
        int at = places[write];
        if (WriteBuffer.operation(array, at) != WriteBuffer.UPDATE) {
          replacement = replacement == NONE || beats(at, replacement) ? at : replacement;
          continue;
        }
        if (updates++ == 0) {
          firstUpdate = write;
        } else {
          nextOfKey[lastUpdate] = write;
        }
        lastUpdate = write;
      }
    }

    private boolean beats(int one, int other) {
      if (!isPut(one) || !isPut(other)) {
        return isPut(one);
      }
      return Arrays.compareUnsigned(
              writes,
              WriteBuffer.valueAt(writes, one),
              one + WriteBuffer.size(writes, one),
              writes,
              WriteBuffer.valueAt(writes, other),
              other + WriteBuffer.size(writes, other))
          > 0;
    }

    private boolean isPut(int at) {
      return at != NONE && WriteBuffer.operation(writes, at) == WriteBuffer.PUT;
    }

    /** Returns true if the first write now stands for all, and otherwise appends those that do. */
    private boolean mergeIntoFirstOr(WriteBuffer out) {
      if (replacement != NONE) {
        out.append(writes, replacement, WriteBuffer.size(writes, replacement));
      }
      if (updates == 1) {
        out.append(writes, places[firstUpdate], WriteBuffer.size(writes, places[firstUpdate]));
      } else if (updates > 1) {
        encode(mergeUpdates());
        if (replacement == NONE && encoded.length() == WriteBuffer.valueLength(writes, place)) {
          System.arraycopy(encoded.array(), 0, writes, keyAt + keyLength, encoded.length());
          return true;
        }
        out.addUpdate(writes, place, encoded.array(), encoded.length());
      }
      return false;
    }

    private void commitTo(LogMap frozen) {
      boolean put = isPut(replacement);
      if (updates == 0 && !put) {
        frozen.remove(writes, keyAt, keyLength);
        return;
      }
      long found = frozen.find(writes, keyAt, keyLength);
      boolean keepsOld = found != LogIndex.ABSENT && replacement == NONE;
      if (updates == 0 || (updates == 1 && !put && !keepsOld)) {
        int only = put ? replacement : places[firstUpdate];
        int valueAt = WriteBuffer.valueAt(writes, only);
        int valueLength = WriteBuffer.valueLength(writes, only);
        store(frozen, found, writes, valueAt, valueLength);
        return;
      }
      V merged = mergeUpdates();
      if (keepsOld) {
        byte[] slab = frozen.log().slab(found);
        merged = merge(TableCodecs.readValue(table, codec, slab, Log.offset(found)), merged);
      }
      encode(put ? merge(decode(replacement), merged) : merged);
      store(frozen, found, encoded.array(), 0, encoded.length());
    }

    /** A write that changes nothing, such as a URL found again, leaves nothing to save. */
    private void store(LogMap frozen, long found, byte[] value, int at, int length) {
      if (found == LogIndex.ABSENT || !frozen.holds(found, value, at, length)) {
        frozen.put(found, writes, keyAt, keyLength, value, at, length);
      }
    }

    /**
     * Merges in a balanced tree, so that a merge that copies or sorts a growing list takes O(n log
     * n) in all. The first update, which may be the result of earlier combining, joins last.
     */
    private V mergeUpdates() {
      V first = decode(places[firstUpdate]);
      runs.clear();
      for (int done = 1, number = 1, write = firstUpdate; done < updates; number++) {
        write = nextOfKey[write];
        V run = decode(places[write]);
        for (int end = Math.min(updates, done++ + RUN); done < end; done++) {
          write = nextOfKey[write];
          run = merge(run, decode(places[write]));
        }
        // As a binary counter carries. After the last run, everything is merged.
        for (int rest = number; !runs.isEmpty() && (rest % 2 == 0 || done == updates); rest /= 2) {
          run = merge(runs.removeLast(), run);
        }
        if (done == updates) {
          return merge(first, run);
        }
        runs.add(run);
      }
      return first;
    }

    private V decode(int at) {
      return TableCodecs.readValue(table, codec, writes, at + WriteBuffer.HASH_BYTES);
    }

    private V merge(V one, V other) {
      V merged = operator.apply(one, other);
      if (merged == null) {
        throw new NullPointerException("the merge of \"" + table.name() + "\" returned null");
      }
      return merged;
    }

    private void encode(V merged) {
      encoded.clear();
      int length = TableCodecs.writeValue(table, codec, merged, encoded);
      TableCodecs.checkValue(table, writes, keyAt, keyLength, length);
    }
  }
}
