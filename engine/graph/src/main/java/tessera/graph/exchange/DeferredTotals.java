package tessera.graph.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import tessera.core.input.LocalFile;
import tessera.core.table.dense.DenseValues;
import tessera.graph.layout.EdgeMerger;
import tessera.graph.layout.KeyBlock;

/**
 * Totals that have reached one partition in a round, kept packed until many have come. Each sender
 * has totals for only a few of the vertices in a cache line, so merging every message at once would
 * read the whole table from memory once for each sender. Merged together, block by block, they read
 * it once.
 */
public final class DeferredTotals {
  private static final int LONGS_PER_CACHE_LINE = 8;

  /** Small enough for any collector to move, and eight of the longest messages. */
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private static final int[] NO_BUFFER = {};

  /** What is left of one message, whose values are for ascending vertices. */
  private static final class Message {
    final LocalFile.Block<int[]> route;
    final Decoder values;
    int nextKey;
    int[] vertices = NO_BUFFER;

    /** Kept here, so that passing over a message reads nothing else. */
    int nextVertex;

    Message(LocalFile.Block<int[]> route, Decoder values) {
      this.route = route;
      this.values = values;
    }

    void readVertices() {
      vertices = route.read(NO_BUFFER);
      nextVertex = vertices[0];
    }

    /** Merges the next values for vertices below this one, in whole groups of eight. */
    void mergeBelow(int endVertex, long[] scratch, DenseValues totals, EdgeMerger merger) {
      int first = nextKey;
      int end = first;
      while (end < route.length() && vertices[end] < endVertex) {
        end += 8;
      }
      nextVertex = end < route.length() ? vertices[end] : Integer.MAX_VALUE;
      int count = Math.min(end, route.length()) - first;
      values.next(scratch, count);
      nextKey += count;
      merger.mergeAll(scratch, 0, count, vertices, first, totals);
    }
  }

  private final List<Message> messages = new ArrayList<>();
  private final long[] scratch = new long[KeyBlock.MAX_KEYS];

  /** They hold the messages, and are used again in the next round. */
  private final List<byte[]> chunks = new ArrayList<>();

  private int held;
  private int chunksUsed;
  private int bytesInLastChunk;
  private volatile long bytes;

  /** Keeps a copy of a message's packed values. Returns how many are held. */
  public synchronized int add(
      LocalFile.Block<int[]> vertices,
      BiFunction<byte[], Integer, Decoder> coding,
      byte[] packed,
      int start,
      int length) {
    while (chunksUsed == 0 || chunks.get(chunksUsed - 1).length - bytesInLastChunk < length) {
      if (chunksUsed == chunks.size()) {
        chunks.add(new byte[Math.max(length, (int) Math.min(bytes, MAX_CHUNK_BYTES))]);
        bytes += chunks.getLast().length;
      }
      chunksUsed++;
      bytesInLastChunk = 0;
    }
    byte[] chunk = chunks.get(chunksUsed - 1);
    System.arraycopy(packed, start, chunk, bytesInLastChunk, length);
    messages.add(new Message(vertices, coding.apply(chunk, bytesInLastChunk)));
    bytesInLastChunk += length;
    held += vertices.length();
    return held;
  }

  /** Merges and forgets all that was kept, into about so many values at a time. */
  public synchronized void mergeInto(
      DenseValues totals, int vertices, int blockValues, EdgeMerger merger) {
    if (messages.isEmpty()) {
      return;
    }
    messages.forEach(Message::readVertices);
    long blockVertices = Math.ceilDiv((long) blockValues * vertices, totals.array().length);
    for (int from = 0, to; from < vertices; from = to) {
      to = (int) Math.min(vertices, from + blockVertices);
      // Stored only so that the compiler keeps the reads.
      scratch[0] = prefetch(totals.array(), totals.positionsBelow(from), totals.positionsBelow(to));
      mergeBelow(to, totals, merger);
    }
    messages.clear();
    held = 0;
    chunksUsed = 0;
  }

  synchronized boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Callable from any thread. */
  long bytes() {
    return bytes;
  }

  private void mergeBelow(int endVertex, DenseValues totals, EdgeMerger merger) {
    for (Message message : messages) {
      if (message.nextVertex < endVertex) {
        message.mergeBelow(endVertex, scratch, totals, merger);
      }
    }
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
