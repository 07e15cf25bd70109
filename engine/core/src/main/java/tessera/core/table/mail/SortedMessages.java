package tessera.core.table.mail;

import java.util.ArrayList;
import java.util.List;
import tessera.api.Mailbox;

/**
 * A partition's messages in order, for one thread: in an array if they fit, and otherwise as the
 * sorted spools of an external merge sort, which each reader merges.
 */
public final class SortedMessages implements AutoCloseable {
  /** What a merge holds for each spool: a block and a run. */
  private static final int LONGS_PER_SPOOL = 10 << 10;

  /** Each spool may be an open file. */
  private static final int MAX_FAN_IN = 64;

  private static final int MIN_FAN_IN = 4;

  private final MailStorage storage;
  private final int stride;
  private final Runnable checkAborted;
  private final List<Spool> spools = new ArrayList<>();
  private long[] inMemory = {};

  private int spills;

  /** No messages yet. */
  public SortedMessages(MailStorage storage, int stride, Runnable checkAborted) {
    this.storage = storage;
    this.stride = stride;
    this.checkAborted = checkAborted;
  }

  void fill(Spool unsorted) {
    long[] buffer = new long[(int) Math.min(unsorted.size() * stride, storage.sortLongs(stride))];

    MessageSort sort = new MessageSort(stride);
    MessageBatches batches = unsorted.read();
    for (int longs = batches.next(); longs > 0; ) {
      int length = 0;
      for (; longs > 0 && length + longs <= buffer.length; longs = batches.next()) {
        checkAborted.run();
        System.arraycopy(batches.messages(), 0, buffer, length, longs);
        length += longs;
      }
      sort.sort(buffer, 0, length);
      if (longs == 0 && spools.isEmpty()) {
        inMemory = buffer;
        return;
      }
      spill(buffer, length);
    }
  }

  /** Adds one or more sorted messages, which take so many longs. */
  public void spill(long[] sorted, int longs) {
    int fanIn = Math.clamp(storage.sortLongs(stride) / LONGS_PER_SPOOL, MIN_FAN_IN, MAX_FAN_IN);
    // Spools of one size are merged whenever there are enough, as a counter carries.
    for (int carry = spills; carry > 0 && carry % fanIn == 0; carry /= fanIn) {
      mergeLast(fanIn);
    }
    spills++;
    spools.add(storage.newSpool(stride));
    spools.getLast().addMessages(sorted, longs);
    spools.getLast().flush();
  }

  /** All that was spilled, in order. */
  public MessageBatches merged() {
    return new MessageMerge(spools, stride);
  }

  private void mergeLast(int count) {
    Spool merged = storage.newSpool(stride);
    spools.add(merged);
    List<Spool> parts = spools.subList(spools.size() - 1 - count, spools.size() - 1);
    MessageBatches batches = new MessageMerge(parts, stride);
    for (int longs; (longs = batches.next()) > 0; ) {
      checkAborted.run();
      merged.addMessages(batches.messages(), longs);
    }
    merged.flush();
    parts.forEach(Spool::release);
    parts.clear();
  }

  /** A reader from the start. It runs the check now and then, which may throw. */
  public Mailbox.Reader reader(Runnable check) {
    return new MessageReader(inMemory, merged(), stride, check);
  }

  @Override
  public void close() {
    inMemory = new long[0];
    spools.forEach(Spool::release);
    spools.clear();
  }
}
