package tessera.core.table.mail;

import java.util.ArrayList;
import java.util.List;
import tessera.api.Mailbox;
import tessera.core.step.TaskThread;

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
  private final TaskThread thread;
  private final List<Spool> spools = new ArrayList<>();
  private long[] inMemory = {};

  SortedMessages(MailStorage storage, int stride, TaskThread thread) {
    this.storage = storage;
    this.stride = stride;
    this.thread = thread;
  }

  void fill(Spool unsorted) {
    long[] buffer = new long[(int) Math.min(unsorted.size() * stride, storage.sortLongs(stride))];
    int fanIn = Math.clamp(buffer.length / LONGS_PER_SPOOL, MIN_FAN_IN, MAX_FAN_IN);
    MessageSort sort = new MessageSort(stride);
    MessageBatches batches = unsorted.read();
    for (int longs = batches.next(), written = 1; longs > 0; written++) {
      int length = 0;
      for (; longs > 0 && length + longs <= buffer.length; longs = batches.next()) {
        thread.checkAborted();
        System.arraycopy(batches.messages(), 0, buffer, length, longs);
        length += longs;
      }
      sort.sort(buffer, 0, length);
      if (longs == 0 && spools.isEmpty()) {
        inMemory = buffer;
        return;
      }
      spools.add(storage.newSpool(stride));
      spools.getLast().addMessages(buffer, length);
      spools.getLast().flush();
      // Spools of one size are merged whenever there are enough, as a counter carries.
      for (int carry = written; longs > 0 && carry % fanIn == 0; carry /= fanIn) {
        mergeLast(fanIn);
      }
    }
  }

  private void mergeLast(int count) {
    Spool merged = storage.newSpool(stride);
    spools.add(merged);
    List<Spool> parts = spools.subList(spools.size() - 1 - count, spools.size() - 1);
    MessageBatches batches = new MessageMerge(parts, stride);
    for (int longs; (longs = batches.next()) > 0; ) {
      thread.checkAborted();
      merged.addMessages(batches.messages(), longs);
    }
    merged.flush();
    parts.forEach(Spool::release);
    parts.clear();
  }

  /** A reader from the start. It runs the check now and then, which may throw. */
  public Mailbox.Reader reader(Runnable check) {
    return new MessageReader(inMemory, new MessageMerge(spools, stride), stride, check);
  }

  @Override
  public void close() {
    inMemory = new long[0];
    spools.forEach(Spool::release);
    spools.clear();
  }
}
