package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.graph.layout.EdgeFold;
import tessera.graph.layout.KeyBlock;

/**
 * Totals that have reached one partition in a round, kept packed until all have come. On a large
 * cluster each sender has a total for under one vertex in a cache line, so merging a message at
 * once would miss the cache for every value. Merged together, block by block, they read each line
 * once.
 */
public final class DeferredTotals {
  private static final int LONGS_PER_CACHE_LINE = 8;

  /**
   * What is left of one message: the values packed from {@code at}, for some ascending vertices.
   */
  private static final class Message {
    final int[] vertices;
    final int endKey;
    int nextKey;
    int at;

    Message(int[] vertices, int firstKey, int count, int at) {
      this.vertices = vertices;
      this.at = at;
      nextKey = firstKey;
      endKey = firstKey + count;
    }

    /** How many of the next values are for vertices below this one, in whole groups of eight. */
    int countBelow(int endVertex) {
      int key = nextKey;
      while (key < endKey && vertices[key] < endVertex) {
        key += 8;
      }
      return Math.min(key, endKey) - nextKey;
    }
  }

  private final List<Message> messages = new ArrayList<>();
  private final long[] values = new long[KeyBlock.MAX_KEYS];
  private byte[] packed = new byte[0];
  private int length;

  /**
   * Keeps the rest of a message, whose values are for the vertices from {@code vertices[firstKey]}.
   */
  public synchronized void add(int[] vertices, int firstKey, int count, ByteBuffer message) {
    int bytes = message.remaining();
    if (packed.length - length < bytes) {
      packed = Arrays.copyOf(packed, Math.addExact(length + length / 4, bytes));
    }
    message.get(packed, length, bytes);
    messages.add(new Message(vertices, firstKey, count, length));
    length += bytes;
  }

  /** Merges and forgets all that was kept, so many vertices at a time. */
  public synchronized void mergeInto(long[] totals, int blockVertices, EdgeFold combiner) {
    for (int from = 0; from < totals.length; from += blockVertices) {
      int to = Math.min(totals.length, from + blockVertices);
      // Stored only so that the compiler keeps the reads.
      values[0] = prefetch(totals, from, to);
      for (Message message : messages) {
        int count = message.countBelow(to);
        if (count > 0) {
          message.at = BitPacking.unpack(packed, message.at, values, count);
          combiner.mergeAll(values, 0, count, message.vertices, message.nextKey, totals);
          message.nextKey += count;
        }
      }
    }
    messages.clear();
    length = 0;
  }

  synchronized boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Read without the lock, so it may be a moment old. */
  long bytes() {
    return packed.length;
  }

  /** Reading in order brings values into the cache far faster than scattered reads would. */
  private static long prefetch(long[] totals, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i += LONGS_PER_CACHE_LINE) {
      sum += totals[i];
    }
    return sum;
  }
}
