package tessera.core.table.access;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.api.Partitioner;
import tessera.core.step.TaskThread;
import tessera.core.table.Fragments;
import tessera.core.table.ShuffleMessages;
import tessera.protocol.Placement;

/**
 * Sends one thread's messages to other workers, and splits those that are too long. It lasts for
 * the epoch.
 */
final class Outbox {
  private final Placement placement;
  private final int worker;
  private final int slot;
  private @Nullable TaskThread thread;
  private @Nullable PartitionSorter sorter;
  private @Nullable ByteBuffer oversized;
  private int receiver;
  private int serial;

  /** The slot is the index of the thread that fills it, though any thread may send what is left. */
  Outbox(Placement placement, int worker, int slot) {
    this.placement = placement;
    this.worker = worker;
    this.slot = slot;
  }

  /** Sends through this thread from now on. */
  void attach(TaskThread current) {
    thread = current;
  }

  TaskThread thread() {
    return Objects.requireNonNull(thread);
  }

  Placement placement() {
    return placement;
  }

  boolean hasOtherThreadsAndWorkers() {
    return placement.workers() > 1 && placement.machines().get(worker).threads() > 1;
  }

  /** A scrambled number that differs from one thread of the cluster to the next. */
  long senderHash() {
    return Partitioner.mix((long) worker << Integer.SIZE | slot);
  }

  /** Scratch space that all of the thread's tables share. */
  PartitionSorter sorter() {
    if (sorter == null) {
      sorter = new PartitionSorter(this, Math.floorMod(senderHash(), placement.workers()));
    }
    return sorter;
  }

  /** Begins a message, with room for this many bytes after its header. */
  ByteBuffer begin(int to, ShuffleMessages.Kind kind, int table, int bytes) {
    int length = Math.addExact(ShuffleMessages.HEADER_BYTES, bytes);
    if (length <= TaskThread.MAX_MESSAGE_BYTES) {
      return kind.begin(thread().message(to, length), table);
    }
    receiver = to;
    oversized = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    return kind.begin(oversized, table);
  }

  void send() {
    ByteBuffer whole = oversized;
    oversized = null;
    if (whole == null) {
      thread().send();
    } else {
      Fragments.send(thread(), receiver, whole, worker, slot, serial++ & Integer.MAX_VALUE);
    }
  }
}
