package tessera.engine.exchange;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.engine.step.Step;
import tessera.engine.task.Scope;
import tessera.engine.transport.Streams;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Plan;

/**
 * One worker's inlets and outlets on one grid.
 *
 * <p>Counting goes hop by hop. A worker gives its relays their counts when its own sending is over.
 * It gives owners theirs only when, besides, all that it was to relay has come and gone. So a
 * worker whose last hop is whole has every parcel, and knows that every worker has finished
 * sending.
 *
 * <p>Nothing waits in a circle: a sender may wait for a relay and a relay for an owner, but an
 * owner only merges.
 */
final class Mesh {
  private final Scope scope;
  private final Grid grid;
  private final int self;
  private final int[][] targets = new int[Grid.HOPS][];
  private final Inlet[] inlets = new Inlet[Grid.HOPS];
  private final Outlet[] outlets;
  private final List<OpenBatches> laneBatches = new ArrayList<>();
  private final List<OpenBatches> relayBatches = new ArrayList<>();

  Mesh(Scope scope, Streams streams, Plan plan, Grid grid, int self) {
    this.scope = scope;
    this.grid = grid;
    this.self = self;
    int threads = plan.members().get(self).lanes();
    outlets = new Outlet[grid.workers()];
    for (int hop = 0; hop < Grid.HOPS; hop++) {
      inlets[hop] = new Inlet(scope, streams, grid, self, hop, threads, plan.windowBytes());
      targets[hop] = grid.targets(self, hop);
      for (int target : targets[hop]) {
        outlets[target] = new Outlet(scope, streams, grid, target, hop, plan.windowBytes());
      }
    }
    for (int i = 0; i < threads; i++) {
      laneBatches.add(new OpenBatches(grid, self, outlets));
      relayBatches.add(new OpenBatches(grid, self, outlets));
    }
  }

  /** Those that this worker sends to or hears from. */
  IntStream neighbours() {
    return Stream.of(
            targets[Grid.TO_RELAY], targets[Grid.TO_OWNER], grid.sources(self, Grid.TO_RELAY))
        .flatMapToInt(IntStream::of)
        .distinct();
  }

  void received(int source, EpochMessage.Batch header, Payload batch) {
    inlets[header.hop()].received(source, header, batch);
  }

  void received(int source, EpochMessage.Credit credit) {
    outlets[source].credit(credit.bytes());
  }

  /** As {@link Exchange#run}. */
  Exchange.Traffic run(long number, Step step, StepLanes lanes, Exchange.Sent sent)
      throws IOException {
    CompletableFuture<Long> relayed = new CompletableFuture<>();
    CompletableFuture<Long> merged = new CompletableFuture<>();
    Inlet.Handler handler = (batch, slot) -> unpack(number, step, batch, slot);
    scope.post(
        () -> {
          inlets[Grid.TO_RELAY].open(number, handler, relayed);
          inlets[Grid.TO_OWNER].open(number, handler, merged);
        });
    lanes.begin(number, laneBatches, step::receive);
    step.send(lanes);
    long bytesSent = lanes.bytesSent();
    if (!sent.mayHaveParcels(bytesSent > 0)) {
      scope.post(() -> Stream.of(inlets).forEach(Inlet::closeUnused));
      return new Exchange.Traffic(0, 0, lanes.waitedNanos());
    }
    long received = 0;
    if (targets[Grid.TO_RELAY].length > 0) {
      finish(number, Grid.TO_RELAY, laneBatches);
      received += scope.await(relayed);
      step.release(lanes);
    }
    finish(
        number, Grid.TO_OWNER, Stream.concat(laneBatches.stream(), relayBatches.stream()).toList());
    received += scope.await(merged);
    return new Exchange.Traffic(bytesSent, received, lanes.waitedNanos());
  }

  private void finish(long number, int hop, List<OpenBatches> openBatches) {
    List<List<Payload>> remaining = new ArrayList<>();
    for (int target : targets[hop]) {
      remaining.add(
          openBatches.stream().map(each -> each.take(target)).filter(Objects::nonNull).toList());
    }
    scope.post(
        () -> {
          // Each starts just past itself, so that they do not all turn to one neighbour at once.
          for (int i = 0; i < remaining.size(); i++) {
            int turn = (self + i) % remaining.size();
            outlets[targets[hop][turn]].finish(number, remaining.get(turn));
          }
        });
  }

  private void unpack(long number, Step step, Payload batch, int slot) {
    OpenBatches onward = relayBatches.get(slot);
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
