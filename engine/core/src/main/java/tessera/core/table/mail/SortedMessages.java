package tessera.core.table.mail;

import tessera.api.Mailbox;

/**
 * A partition's messages in order, for one thread. They are held as {@link SortKey}s: in an array
 * if they fit, and otherwise in {@link SortedRuns}, which each reader merges.
 */
public final class SortedMessages implements AutoCloseable {
  /** The first digit leaves about so many longs together, which sort within a core's own cache. */
  private static final int BUCKET_LONGS = 1 << 11;

  private static final int MAX_BUCKETS = 1 << 10;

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
        sortInRuns(key.of(unsorted.read()), new long[room]);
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
    int[] starts = new int[buckets + 1];
    MessageBatches keys = key.of(unsorted.read());
    for (int longs; (longs = keys.next()) > 0; checkAborted.run()) {
      count(keys.messages(), longs, shift, starts);
    }
    for (int bucket = 0; bucket < buckets; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    int[] next = starts.clone();
    keys = key.of(unsorted.read());
    for (int longs; (longs = keys.next()) > 0; checkAborted.run()) {
      scatter(keys.messages(), longs, shift, next);
    }
    MessageSort sort = new MessageSort(key.longs);
    for (int bucket = 0; bucket < buckets; bucket++) {
      checkAborted.run();
      sort.sort(inMemory, starts[bucket], starts[bucket + 1]);
    }
  }

  private void count(long[] keys, int longs, int shift, int[] lengths) {
    for (int at = 0; at < longs; at += key.longs) {
      lengths[1 + (int) (keys[at] >>> shift)] += key.longs;
    }
  }

  private void scatter(long[] keys, int longs, int shift, int[] next) {
    for (int at = 0; at < longs; at += key.longs) {
      int bucket = (int) (keys[at] >>> shift);
      MessageSort.copy(keys, at, inMemory, next[bucket], key.longs);
      next[bucket] += key.longs;
    }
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
