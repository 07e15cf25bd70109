package tessera.core.table.mail;

import java.util.List;

/** Merges sorted spools through a binary heap. */
final class MessageMerge implements MessageBatches {
  /** A spool's next message. */
  private static final class Head {
    final MessageBatches batches;
    final long[] messages;
    int at;
    int end;

    Head(Spool spool) {
      batches = spool.read();
      messages = batches.messages();
      end = batches.next();
    }
  }

  private final int stride;
  private final long[] merged;
  private final Head[] heap;
  private int size;

  /** None of the spools is empty. */
  MessageMerge(List<Spool> spools, int stride) {
    this.stride = stride;
    merged = new long[spools.isEmpty() ? 0 : RunPacking.maxLongs(stride)];
    heap = spools.stream().map(Head::new).toArray(Head[]::new);
    size = heap.length;
    for (int place = size / 2 - 1; place >= 0; place--) {
      siftDown(place);
    }
  }

  @Override
  public int next() {
    int length = 0;
    for (; size > 0 && length < merged.length; length += stride) {
      Head least = heap[0];
      MessageSort.copy(least.messages, least.at, merged, length, stride);
      least.at += stride;
      if (least.at == least.end) {
        least.at = 0;
        least.end = least.batches.next();
        if (least.end == 0) {
          heap[0] = heap[--size];
        }
      }
      siftDown(0);
    }
    return length;
  }

  @Override
  public long[] messages() {
    return merged;
  }

  private void siftDown(int from) {
    Head sinking = heap[from];
    int place = from;
    for (int child; (child = 2 * place + 1) < size; place = child) {
      if (child + 1 < size && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (!precedes(heap[child], sinking)) {
        break;
      }
      heap[place] = heap[child];
    }
    heap[place] = sinking;
  }

  private boolean precedes(Head one, Head other) {
    return MessageSort.precedes(one.messages, one.at, other.messages, other.at, stride);
  }
}
