package tessera.core.table.mail;

import tessera.api.Mailbox;

/**
 * A partition's messages in order, for one thread. They are held as {@link SortKey}s: in an array
 * if they fit, and otherwise in {@link SortedRuns}, which each reader merges.
 */
public final class SortedMessages implements AutoCloseable {
  /** The first digit leaves about so many longs together, which sort within a core's own cache. */
  private static final int BUCKET_LONGS = 1 << 13;

  private static final int MAX_BUCKETS = 1 << 9;

  private final int stride;
  private final Runnable checkAborted;
  private final SortKey key;
  private final SortedRuns runs;
  private long[] inMemory = {};

  SortedMessages(Spool unsorted, MailStorage storage, int stride, Runnable checkAborted) {
    this.stride = stride;
    this.checkAborted = checkAborted;
    key = new SortKey(unsorted.bounds, stride);
    runs = new SortedRuns(storage, key.longs, checkAborted);
    int room = storage.sortLongs(key.longs);
    try {
      if (unsorted.size() * key.longs <= room) {
        sortInMemory(unsorted);
      } else {
        sortInRuns(keysOf(unsorted), new long[room]);
      }
    } catch (RuntimeException | Error e) {
      runs.close();
      throw e;
    }
  }

  /** The first pass of the radix sort reads the spool twice, and so needs no second array. */
  private void sortInMemory(Spool unsorted) {
    inMemory = new long[(int) unsorted.size() * key.longs];
    int buckets = Integer.highestOneBit(Math.clamp(inMemory.length / BUCKET_LONGS, 2, MAX_BUCKETS));
    int shift = Long.SIZE - Integer.numberOfTrailingZeros(buckets);
    int[] next = new int[buckets];
    MessageSort sort = new MessageSort(key.longs);
    MessageBatches keys = unsorted.read(key.unpacker(Long.SIZE - shift), key.longs);
    for (int longs; (longs = keys.next()) > 0; checkAborted.run()) {
      sort.count(keys.messages(), 0, longs, shift, buckets - 1, next);
    }
    for (int bucket = buckets - 1, end = inMemory.length; bucket >= 0; bucket--) {
      end -= next[bucket];
      next[bucket] = end;
    }
    keys = keysOf(unsorted);
    for (int longs; (longs = keys.next()) > 0; checkAborted.run()) {
      sort.scatter(keys.messages(), 0, longs, 0, shift, buckets - 1, next, inMemory);
    }
    for (int bucket = 0, start = 0; bucket < buckets; start = next[bucket++]) {
      checkAborted.run();
      sort.sort(inMemory, start, next[bucket]);
    }
  }

  private MessageBatches keysOf(Spool spool) {
    return spool.read(key.unpacker(Integer.MAX_VALUE), key.longs);
  }

  private void sortInRuns(MessageBatches keys, long[] buffer) {
    MessageSort sort = new MessageSort(key.longs);
    for (int longs = keys.next(); longs > 0; ) {
      int length = 0;
      for (; longs > 0 && length + longs <= buffer.length; longs = keys.next()) {
        checkAborted.run();
        System.arraycopy(keys.messages(), 0, buffer, length, longs);
        length += longs;
      }
      sort.sort(buffer, 0, length);
      runs.add(buffer, length);
    }
  }

  /** A reader from the start. It runs the check now and then, which may throw. */
  public Mailbox.Reader reader(Runnable check) {
    return new MessageReader(key.messagesOf(inMemory, runs.merged()), stride, check);
  }

  @Override
  public void close() {
    inMemory = new long[0];
    runs.close();
  }
}
