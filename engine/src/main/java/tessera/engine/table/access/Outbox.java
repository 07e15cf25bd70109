package tessera.engine.table.access;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.api.Partitioner;
import tessera.engine.step.Lane;
import tessera.engine.step.Placement;
import tessera.engine.table.Fragments;
import tessera.engine.table.Parcels;

/** One lane's way to the other workers, for parcels of any length. It lasts for the epoch. */
final class Outbox {
  private final Placement placement;
  private final int worker;
  private final int slot;
  private @Nullable Lane lane;
  private @Nullable Sorter sorter;
  private @Nullable ByteBuffer oversized;
  private int receiver;
  private int serial;

  /** The slot is the index of the lane that fills it, though any lane may send what is left. */
  Outbox(Placement placement, int worker, int slot) {
    this.placement = placement;
    this.worker = worker;
    this.slot = slot;
  }

  /** Sends through this lane from now on. */
  void attach(Lane current) {
    lane = current;
  }

  Lane lane() {
    return Objects.requireNonNull(lane);
  }

  Placement placement() {
    return placement;
  }

  /** A scrambled number that differs from one lane of the cluster to the next. */
  long senderHash() {
    return Partitioner.mix((long) worker << Integer.SIZE | slot);
  }

  /** Scratch space that all of the lane's tables share. */
  Sorter sorter() {
    if (sorter == null) {
      sorter = new Sorter(this, Math.floorMod(senderHash(), placement.workers()));
    }
    return sorter;
  }

  /** Begins a parcel, with room for this many bytes after its header. */
  ByteBuffer begin(int to, Parcels.Kind kind, int table, int bytes) {
    int length = Math.addExact(Parcels.HEADER_BYTES, bytes);
    if (length <= Lane.MAX_PARCEL_BYTES) {
      return kind.begin(lane().parcel(to, length), table);
    }
    receiver = to;
    oversized = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    return kind.begin(oversized, table);
  }

  void send() {
    ByteBuffer whole = oversized;
    oversized = null;
    if (whole == null) {
      lane().send();
    } else {
      Fragments.send(lane(), receiver, whole, worker, slot, serial++ & Integer.MAX_VALUE);
    }
  }
}
