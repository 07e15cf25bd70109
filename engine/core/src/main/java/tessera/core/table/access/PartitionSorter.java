package tessera.core.table.access;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import tessera.core.step.TaskThread;
import tessera.core.table.EntryPacking;
import tessera.core.table.NumberTable;
import tessera.core.table.ShuffleMessages;
import tessera.protocol.Placement;

/**
 * Sorts entries by owner and partition, so that a sender's memory does not grow with the number of
 * workers.
 */
final class PartitionSorter {
  private static final int RUN_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int ROOM =
      TaskThread.MAX_MESSAGE_BYTES - ShuffleMessages.HEADER_BYTES - EntryPacking.HEADER_BYTES;

  private final Outbox outbox;
  private final Placement placement;

  /** The partitions by owner. Each sender starts elsewhere, so they do not queue at one. */
  private final int[] order;

  // By partition: first a count, then where its entries still to be sent start and end.
  private final int[] starts;
  private final int[] ends;

  private int[] partitions = {};
  private byte[] sorted = {};

  PartitionSorter(Outbox outbox, int rotation) {
    this.outbox = outbox;
    placement = outbox.placement();
    order =
        IntStream.range(0, placement.partitions())
            .boxed()
            .sorted(
                Comparator.comparingInt(
                    p -> (placement.ownerOf(p) + rotation) % placement.workers()))
            .mapToInt(Integer::intValue)
            .toArray();
    starts = new int[order.length];
    ends = new int[order.length];
  }

  /** The indexes of some items, given the partition of each, in the order of sending. Stable. */
  int[] orderOf(int[] partitionOfEach, int count) {
    Arrays.fill(ends, 0);
    for (int i = 0; i < count; i++) {
      ends[partitionOfEach[i]]++;
    }
    layOut(1, 0);
    int[] indexes = new int[count];
    for (int i = 0; i < count; i++) {
      indexes[ends[partitionOfEach[i]]++] = i;
    }
    return indexes;
  }

  /** Where in such an order the items of one owner end, from this place on and at most so many. */
  int endOfOwner(int[] partitionOfEach, int[] indexes, int from, int most) {
    int owner = placement.ownerOf(partitionOfEach[indexes[from]]);
    int low = from + 1;
    int high = from + Math.min(most, indexes.length - from);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (placement.ownerOf(partitionOfEach[indexes[middle]]) == owner) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Turns the counts into the places where the partitions start. */
  private void layOut(int sizeOfEach, int gap) {
    int offset = 0;
    for (int partition : order) {
      starts[partition] = offset;
      offset += ends[partition] * sizeOfEach + gap;
      ends[partition] = starts[partition];
    }
  }

  /** Sends the entries of a table of numbers; see {@link NumberTable#receive}. */
  void send(long[] entries, int count, NumberTable table, ShuffleMessages.Kind kind) {
    outbox.thread().checkAborted();
    EntryPacking packing = EntryPacking.of(entries, count, table.strideOf(kind));
    if (partitions.length < count) {
      partitions = new int[2 * Integer.highestOneBit(count)];
    }
    int bytes = count * packing.entryBytes() + order.length * EntryPacking.OVERRUN_BYTES;
    if (sorted.length < bytes) {
      sorted = new byte[2 * Integer.highestOneBit(bytes)];
    }
    countByPartition(entries, count, packing.stride(), table);
    layOut(packing.entryBytes(), EntryPacking.OVERRUN_BYTES);
    packing.scatter(entries, count, partitions, ends, sorted);
    for (int next = 0; next < order.length; ) {
      next = sendMessage(next, packing, table.index(), kind);
    }
  }

  private void countByPartition(long[] entries, int count, int stride, NumberTable table) {
    Arrays.fill(ends, 0);
    for (int i = 0; i < count; i++) {
      int partition = table.partitionOf(entries[i * stride]);
      partitions[i] = partition;
      ends[partition]++;
    }
  }

  /** Sends one message from this place in the order, and returns where the next one starts. */
  private int sendMessage(int first, EntryPacking packing, int table, ShuffleMessages.Kind kind) {
    if (left(first) == 0) {
      return first + 1;
    }
    int entryBytes = packing.entryBytes();
    int owner = placement.ownerOf(order[first]);
    int wanted = 0;
    for (int i = first; i < order.length && placement.ownerOf(order[i]) == owner; i++) {
      wanted += left(i) == 0 ? 0 : RUN_HEADER_BYTES + left(i);
    }
    int room = Math.min(wanted, Math.max(ROOM, RUN_HEADER_BYTES + entryBytes));
    ByteBuffer message = outbox.begin(owner, kind, table, EntryPacking.HEADER_BYTES + room);
    packing.write(message);
    int next = first;
    while (room >= RUN_HEADER_BYTES + entryBytes) {
      int partition = order[next];
      int count = Math.min(left(next), room - RUN_HEADER_BYTES) / entryBytes;
      if (count > 0) {
        message.putInt(partition).putInt(count).put(sorted, starts[partition], count * entryBytes);
        starts[partition] += count * entryBytes;
        room -= RUN_HEADER_BYTES + count * entryBytes;
      }
      next += left(next) == 0 ? 1 : 0;
    }
    outbox.send();
    return next;
  }

  private int left(int place) {
    return ends[order[place]] - starts[order[place]];
  }
}
