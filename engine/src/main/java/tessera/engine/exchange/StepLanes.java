package tessera.engine.exchange;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.engine.step.Aborted;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.task.Scope;
import tessera.engine.wire.Failure;

/** The threads that one worker's steps run on. */
final class StepLanes implements Lanes {
  private final Scope scope;
  private final Questions questions;
  private final int self;
  private final List<StepLane> lanes = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> firstThrown = new AtomicReference<>();
  private Consumer<ByteBuffer> local = _ -> {};
  private List<OpenBatches> batches = List.of();
  private long step;

  StepLanes(Seat seat, Questions questions) {
    this.questions = questions;
    scope = seat.scope();
    self = seat.self();
    IntStream.range(0, seat.member().lanes()).forEach(index -> lanes.add(new StepLane(index)));
  }

  /** Turns to the next step, whose parcels for this worker go straight to {@code receiver}. */
  void begin(long nextStep, List<OpenBatches> byLane, Consumer<ByteBuffer> receiver) {
    step = nextStep;
    batches = byLane;
    local = receiver;
    for (StepLane lane : lanes) {
      lane.bytesSent = 0;
      lane.waitedNanos = 0;
    }
  }

  long bytesSent() {
    return lanes.stream().mapToLong(lane -> lane.bytesSent).sum();
  }

  /** The longest that any lane has spent on answers from other workers. */
  long waitedNanos() {
    return lanes.stream().mapToLong(lane -> lane.waitedNanos).max().orElse(0);
  }

  @Override
  public int count() {
    return lanes.size();
  }

  @Override
  public void forEach(int items, Work work) throws IOException {
    new Loop(items, work).run();
    switch (firstThrown.getAndSet(null)) {
      case null -> {}
      case IOException thrown -> throw thrown;
      case RuntimeException thrown -> throw thrown;
      case Error thrown -> throw thrown;
      case Throwable thrown -> throw new IllegalStateException(thrown);
    }
  }

  /**
   * One call of {@link #forEach}. Waking a thread takes longer than all the work of a light round,
   * so each lane wakes only the next, and nobody waits for a lane that has not taken an item.
   */
  private final class Loop {
    private final int items;
    private final Work work;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicInteger unfinished;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

    Loop(int items, Work work) {
      this.items = items;
      this.work = work;
      unfinished = new AtomicInteger(items);
    }

    void run() {
      runOn(0);
      if (unfinished.get() > 0) {
        scope.await(finished);
      }
    }

    private void runOn(int lane) {
      int item = next.getAndIncrement();
      if (item + 1 < items && lane + 1 < lanes.size()) {
        scope.start("lane", () -> runOn(lane + 1));
      }
      for (; item < items; item = next.getAndIncrement()) {
        runItem(lanes.get(lane), item);
        if (unfinished.decrementAndGet() == 0) {
          finished.complete(true);
        }
      }
    }

    /** Once one item has thrown, the rest end at their first check. */
    private void runItem(StepLane lane, int item) {
      try {
        lane.checkAborted();
        work.run(lane, item);
        lane.leavePlace();
      } catch (Throwable thrown) {
        firstThrown.compareAndSet(null, thrown);
        // Told at once: it must count even if another lane is stuck or the epoch ends first.
        if (thrown instanceof Failure.At) {
          scope.fail(thrown);
        }
      }
    }
  }

  private final class StepLane implements Lane {
    private final int index;
    private final ByteBuffer own = ByteBuffer.allocate(MAX_PARCEL_BYTES);
    private boolean toSelf;
    private boolean placed;
    private long bytesSent;
    private long waitedNanos;

    StepLane(int index) {
      this.index = index;
    }

    @Override
    public void at(String place) {
      placed = true;
      scope.renameTask(place);
    }

    private void leavePlace() {
      if (placed) {
        placed = false;
        scope.renameTask("lane");
      }
    }

    @Override
    public int index() {
      return index;
    }

    @Override
    public ByteBuffer parcel(int worker, int maxBytes) {
      checkAborted();
      if (maxBytes > MAX_PARCEL_BYTES) {
        throw new IllegalArgumentException("a parcel cannot hold " + maxBytes + " bytes");
      }
      toSelf = worker == self;
      return toSelf
          ? own.clear().order(ByteOrder.LITTLE_ENDIAN)
          : batches.get(index).begin(step, worker, maxBytes);
    }

    @Override
    public void send() {
      if (toSelf) {
        local.accept(own.flip());
      } else {
        bytesSent += batches.get(index).end();
      }
    }

    @Override
    public CompletableFuture<byte[]> ask(int worker, byte[] question) {
      return questions.ask(worker, question);
    }

    @Override
    public byte[] await(CompletableFuture<byte[]> answer) {
      long startNanos = scope.nowNanos();
      byte[] bytes = scope.await(answer);
      waitedNanos += scope.nowNanos() - startNanos;
      return bytes;
    }

    @Override
    public long nowNanos() {
      return scope.nowNanos();
    }

    @Override
    public void checkAborted() {
      scope.checkAborted();
      if (firstThrown.get() != null) {
        throw new Aborted();
      }
    }
  }
}
