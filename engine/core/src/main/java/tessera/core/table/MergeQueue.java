package tessera.core.table;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import tessera.internal.ByteSink;

/**
 * Lets one thread at a time merge writes into a partition, without making the others wait. A thread
 * that finds the partition busy leaves a copy of its writes here, and the next thread to merge, or
 * the commit, applies them (flat combining: Hendler, Incze, Shavit and Tzafrir, SPAA 2010).
 */
final class MergeQueue {
  /** Above this a thread waits for the partition, which slows the senders down. */
  static final int MAX_QUEUED_BYTES = 1 << 20;

  /** Applies encoded writes. It may read, and ignore, the eight bytes before them. */
  @FunctionalInterface
  interface Merger {
    void merge(byte[] bytes, int at, int length);
  }

  private record Queued(Merger merger, int at, int length) {}

  private static final class Backlog {
    final List<Queued> queued = new ArrayList<>();
    final ByteSink bytes = new ByteSink(0);
  }

  private final ReentrantLock merging = new ReentrantLock();

  /** Guarded by this queue's monitor. */
  private Backlog filling = new Backlog();

  /** Guarded by {@link #merging}. */
  private Backlog draining = new Backlog();

  /** Merges the writes now or later. Either way, the caller may reuse the array at once. */
  void submit(Merger merger, byte[] bytes, int at, int length) {
    if (!merging.tryLock()) {
      if (offer(merger, bytes, at, length)) {
        return;
      }
      merging.lock();
    }
    try {
      drain();
      merger.merge(bytes, at, length);
    } finally {
      merging.unlock();
    }
  }

  /** Merges all that is queued, and frees the queue's memory. Call it after the last submission. */
  void endRound() {
    merging.lock();
    try {
      drain();
      synchronized (this) {
        if (filling.bytes.array().length + draining.bytes.array().length > 0) {
          filling = new Backlog();
          draining = new Backlog();
        }
      }
    } finally {
      merging.unlock();
    }
  }

  private synchronized boolean offer(Merger merger, byte[] bytes, int at, int length) {
    if (length > MAX_QUEUED_BYTES - filling.bytes.length()) {
      return false;
    }
    int copy = filling.bytes.reserve(Long.BYTES + length) + Long.BYTES;
    System.arraycopy(bytes, at, filling.bytes.array(), copy, length);
    filling.queued.add(new Queued(merger, copy, length));
    return true;
  }

  /** Takes only what is queued now, so that other threads cannot keep this one here for ever. */
  private void drain() {
    Backlog taken;
    synchronized (this) {
      if (filling.queued.isEmpty()) {
        return;
      }
      taken = filling;
      filling = draining;
      draining = taken;
    }
    try {
      for (Queued writes : taken.queued) {
        writes.merger.merge(taken.bytes.array(), writes.at, writes.length);
      }
    } finally {
      taken.queued.clear();
      taken.bytes.truncate(0);
    }
  }
}
