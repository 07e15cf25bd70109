package tessera.core.table.mail;

import java.util.ArrayList;
import java.util.List;

/** The sorted spools of an external merge sort, for one thread. */
public final class SortedRuns implements AutoCloseable {
  /** What a merge holds for each spool: a block and a run. */
  private static final int LONGS_PER_SPOOL = 10 << 10;

  /** Each spool may be an open file. */
  private static final int MAX_FAN_IN = 64;

  private static final int MIN_FAN_IN = 4;

  private final MailStorage storage;
  private final int stride;
  private final Runnable checkAborted;
  private final List<Spool> spools = new ArrayList<>();
  private int added;

  /** No messages yet. */
  public SortedRuns(MailStorage storage, int stride, Runnable checkAborted) {
    this.storage = storage;
    this.stride = stride;
    this.checkAborted = checkAborted;
  }

  /** Adds one or more sorted messages, which take so many longs. */
  public void add(long[] sorted, int longs) {
    int fanIn = Math.clamp(storage.sortLongs(stride) / LONGS_PER_SPOOL, MIN_FAN_IN, MAX_FAN_IN);
    // Spools of one size are merged whenever there are enough, as a counter carries.
    for (int carry = added; carry > 0 && carry % fanIn == 0; carry /= fanIn) {
      mergeLast(fanIn);
    }
    added++;
    spools.add(storage.newSpool(stride));
    spools.getLast().addMessages(sorted, longs);
    spools.getLast().flush();
  }

  /** All that was added, in order. */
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

  @Override
  public void close() {
    spools.forEach(Spool::release);
    spools.clear();
  }
}
