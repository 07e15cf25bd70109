package tessera.engine.exchange;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import tessera.engine.step.Lanes;
import tessera.engine.step.Step;
import tessera.engine.wire.Payload;

/**
 * The parcels of one step, as one worker sends, relays and receives them. The step's task has the
 * step send on the {@link #lanes}, and then calls {@link #complete} or {@link #closeUnused}.
 *
 * <p>Counting goes hop by hop. A worker gives its relays their counts when its own sending is over.
 * It gives owners theirs only when, besides, all that it was to relay has come and gone. So a
 * worker whose last hop is whole has every parcel, and knows that every worker has finished
 * sending.
 *
 * <p>Nothing waits in a circle: a sender may wait for a relay and a relay for an owner, but an
 * owner only merges.
 */
public final class Transfer {
  private final Seat seat;
  private final Mesh mesh;
  private final StepLanes lanes;
  private final long number;
  private final Step step;
  private final CompletableFuture<Inlet.Whole> relayed = new CompletableFuture<>();
  private final CompletableFuture<Inlet.Whole> merged = new CompletableFuture<>();

  private Transfer(Seat seat, Mesh mesh, StepLanes lanes, long number, Step step) {
    this.seat = seat;
    this.mesh = mesh;
    this.lanes = lanes;
    this.number = number;
    this.step = step;
  }

  static Transfer begin(Seat seat, Mesh mesh, StepLanes lanes, long number, Step step) {
    Transfer transfer = new Transfer(seat, mesh, lanes, number, step);
    seat.scope().post(transfer::openInlets);
    lanes.begin(number, mesh.laneBatches(), step::receive);
    return transfer;
  }

  public Lanes lanes() {
    return lanes;
  }

  /** The bytes of the parcels that the step has so far sent to other workers. */
  public long bytesSent() {
    return lanes.bytesSent();
  }

  /** How long the step has so far stood waiting for remote reads. */
  public long readNanos() {
    return lanes.waitedNanos();
  }

  /** Waits until the step has received every parcel, and returns the bytes of all that came in. */
  public long complete() throws IOException {
    long bytes = 0;
    if (mesh.hasRelays()) {
      mesh.finish(number, Grid.TO_RELAY);
      bytes += awaitHop(relayed);
      step.release(lanes);
    }
    mesh.finish(number, Grid.TO_OWNER);
    return bytes + awaitHop(merged);
  }

  /** Ends without counts. Only if every worker's sending is known to be over, and none sent any. */
  public void closeUnused() {
    seat.scope().post(mesh::closeUnused);
  }

  /** Once a hop is whole none of its inlet's tasks is running, so any slot is free. */
  private long awaitHop(CompletableFuture<Inlet.Whole> hop) {
    Inlet.Whole whole = seat.scope().await(hop);
    for (Payload batch : whole.deferred()) {
      unpack(batch, 0);
      batch.recycle();
    }
    return whole.bytes();
  }

  private void openInlets() {
    mesh.inlet(Grid.TO_RELAY).open(number, this::unpack, relayed);
    mesh.inlet(Grid.TO_OWNER).open(number, this::unpack, merged);
  }

  /**
   * Hands the step the parcels that are for this worker, and relays those that it does not hold.
   */
  private void unpack(Payload batch, int slot) {
    int self = seat.self();
    OpenBatches onward = mesh.relayBatches(slot);
    ByteBuffer parcel = batch.contents();
    for (int at = 0; at < batch.length(); ) {
      parcel.limit(batch.length());
      int destination = parcel.getInt(at);
      int length = parcel.getInt(at + Integer.BYTES);
      int start = at + OpenBatches.HEADER_BYTES;
      at = start + length;
      if (destination == self) {
        step.receive(parcel.limit(at).position(start));
      } else if (!step.hold(parcel.limit(at).position(start), slot)) {
        onward.begin(number, destination, length).put(batch.array(), start, length);
        onward.end();
      }
    }
  }
}
