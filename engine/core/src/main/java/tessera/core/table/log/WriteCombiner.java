package tessera.core.table.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Codec;
import tessera.api.ObjectTable;
import tessera.internal.ByteSink;

/**
 * Groups the writes in a {@link WriteBuffer} by key, and merges each group. Numbers merge where
 * they lie, as soon as they meet. Every other value is decoded once and the result encoded once, so
 * no decoded value outlives its group. One thread at a time may use it.
 *
 * @param <V> what values are decoded to while they merge
 */
public final class WriteCombiner<V> {
  private static final int NONE = -1;
  private static final int MULTIPLIER = 0x9e3779b9;
  private static final int SPARSE_SLOTS = 32 << 10;

  /** So many values are merged in a row before such runs are merged in pairs. */
  private static final int RUN = 8;

  private final ObjectTable<?, ?> table;
  private final Codec<V> codec;
  private final BinaryOperator<V> operator;
  private final @Nullable InPlaceMerge inPlace;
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
    inPlace = InPlaceMerge.of(table).orElse(null);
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
    int count = buffer.count();
    int length = buffer.length();
    byte[] writes = buffer.array();
    combined.clear();
    int keys = groupByKey(buffer);
    if (keys == count) {
      buffer.refill(length, count, combined);
      return;
    }
    // Adjacent writes that stay move together, once their range has ended.
    int end = 0;
    int from = 0;
    int to = 0;
    int staying = 0;
    for (int key = 0; key < keys; key++) {
      int first = firsts[key];
      if (nextOfKey[first] != NONE) {
        group.moveTo(writes, first);
        if (!group.mergeIntoFirstOr(combined)) {
          continue;
        }
      }
      if (places[first] > to) {
        end = move(writes, from, to, end);
        from = places[first];
      }
      to = places[first] + WriteBuffer.size(writes, places[first]);
      staying++;
    }
    buffer.refill(move(writes, from, to, end), staying, combined);
  }

  private static int move(byte[] writes, int from, int to, int end) {
    if (end < from) {
      System.arraycopy(writes, from, writes, end, to - from);
    }
    return end + to - from;
  }

  /**
   * Applies the writes to a partition's frozen version, in the order of each key's first.
   *
   * @param expect is first told how many keys there are
   */
  void commit(WriteBuffer buffer, Committer frozen, IntConsumer expect) {
    int keys = groupByKey(buffer);
    expect.accept(keys);
    for (int key = 0; key < keys; key++) {
      group.moveTo(buffer.array(), firsts[key]);
      group.commitTo(frozen);
    }
  }

  /**
   * Clears the buffer, links the writes of each key in their order, and returns how many keys there
   * are. A write that merges in place is left out.
   */
  private int groupByKey(WriteBuffer buffer) {
    int count = buffer.count();
    int length = buffer.length();
    if (count == 0) {
      return 0;
    }
    // A sparse table spares most mispredicted probes, as long as it stays in the cache.
    int capacity =
        2 * Integer.highestOneBit(Math.max(count + count / 2, Math.min(SPARSE_SLOTS, 4 * count)));
    makeRoom(count, capacity);
    int mask = capacity - 1;
    int shift = Integer.numberOfLeadingZeros(mask);
    byte[] writes = buffer.array();
    int keys = 0;
    buffer.warm(0, length);
    buffer.clear();
    for (int write = 0, at = 0, next; at < length; at = next) {
      next = at + WriteBuffer.size(writes, at);
      int hash = WriteBuffer.hash(writes, at);
      int slot = hash * MULTIPLIER >>> shift;
      while (slots[slot] != 0
          && (((slots[slot] ^ hash) & ~mask) != 0
              || !sameKey(writes, at, places[(slots[slot] & mask) - 1]))) {
        slot = (slot + 1) & mask;
      }
      int last = (slots[slot] & mask) - 1;
      if (last == NONE) {
        firsts[keys++] = write;
      } else if (mergeInPlace(writes, places[last], at)) {
        continue;
      } else {
        nextOfKey[last] = write;
      }
      slots[slot] = (hash & ~mask) | (write + 1);
      places[write] = at;
      nextOfKey[write++] = NONE;
    }
    return keys;
  }

  private boolean mergeInPlace(byte[] writes, int into, int from) {
    return inPlace != null
        && WriteBuffer.operation(writes, into) == WriteBuffer.UPDATE
        && WriteBuffer.operation(writes, from) == WriteBuffer.UPDATE
        && inPlace.merge(
            writes, WriteBuffer.valueAt(writes, into), WriteBuffer.valueAt(writes, from));
  }

  static <V> V checked(ObjectTable<?, ?> table, @Nullable V merged) {
    if (merged == null) {
      throw new NullPointerException("the merge of \"" + table.name() + "\" returned null");
    }
    return merged;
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
    int length = WriteBuffer.keyLength(writes, one);
    return length == WriteBuffer.keyLength(writes, other)
        && LogRecord.sameBytes(
            writes,
            WriteBuffer.keyAt(writes, one),
            writes,
            WriteBuffer.keyAt(writes, other),
            length);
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

    private void commitTo(Committer frozen) {
      boolean put = isPut(replacement);
      if (updates == 0 && !put) {
        frozen.remove(writes, keyAt, keyLength);
        return;
      }
      boolean keepsOld = frozen.seek(writes, keyAt, keyLength) && replacement == NONE;
      if (updates == 0 || (updates == 1 && !put && !keepsOld)) {
        int only = put ? replacement : places[firstUpdate];
        int valueAt = WriteBuffer.valueAt(writes, only);
        int valueLength = WriteBuffer.valueLength(writes, only);
        frozen.put(writes, valueAt, valueLength);
        return;
      }
      V merged = mergeUpdates();
      if (keepsOld) {
        merged = merge(TableCodecs.readValue(table, codec, frozen.bytes, frozen.at), merged);
      }
      encode(put ? merge(decode(replacement), merged) : merged);
      frozen.put(encoded.array(), 0, encoded.length());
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
      return checked(table, operator.apply(one, other));
    }

    private void encode(V merged) {
      encoded.clear();
      int length = TableCodecs.writeValue(table, codec, merged, encoded);
      TableCodecs.checkValue(table, writes, keyAt, keyLength, length);
    }
  }
}
