package tessera.engine.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;
import tessera.engine.task.Scope;
import tessera.engine.task.TaskQueue;
import tessera.engine.transport.Streams;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.Payload;

/**
 * The way in on one hop. A step's hop is whole when every source has said how many batches it sent,
 * and that many have been dealt with; never on a timer. Lives on the loop.
 */
final class Inlet {
  /** Credit goes back in so many parts, rather than in a message for each batch. */
  private static final int CREDITS_PER_WINDOW = 4;

  /** Deals with one batch, on a task. */
  @FunctionalInterface
  interface Handler {
    void handle(Payload batch, int slot);
  }

  private record Arrival(int source, Payload batch) {}

  private final Scope scope;
  private final Streams streams;
  private final TaskQueue tasks;
  private final int columns;
  private final int hop;
  private final int sources;
  private final int creditBytes;
  private final int[] arrived;
  private final int[] owedBytes;

  /** Batches from workers that heard the order before this one did. Their windows bound them. */
  private final List<Arrival> early = new ArrayList<>();

  private @Nullable Handler handler;
  private CompletableFuture<Long> whole = new CompletableFuture<>();

  /** The step that is under way, or else the least that may come next: some take another grid. */
  private long step = 1;

  private boolean underWay;
  private int finishedSources;
  private int unhandled;
  private long bytes;

  Inlet(Seat seat, Grid grid, int hop) {
    this.hop = hop;
    scope = seat.scope();
    streams = seat.streams();
    columns = grid.columns();
    tasks = new TaskQueue(scope, hop == Grid.TO_RELAY ? "relay" : "merge", seat.member().lanes());
    sources = grid.sources(seat.self(), hop).length;
    creditBytes = seat.plan().windowBytes() / CREDITS_PER_WINDOW;
    arrived = new int[grid.workers()];
    owedBytes = new int[grid.workers()];
  }

  /** Starts on the next step. The future gets the bytes that came, once the hop is whole. */
  void open(long number, Handler stepHandler, CompletableFuture<Long> stepWhole) {
    if (!turnTo(number)) {
      scope.fail(new Violation("step " + number + " was ordered in step " + step));
      return;
    }
    handler = stepHandler;
    whole = stepWhole;
    early.forEach(arrival -> dispatch(stepHandler, arrival));
    early.clear();
    closeIfWhole();
  }

  /** Closes a step in which nobody sent anything, and so nobody gives a count. */
  void closeUnused() {
    if (handler != null) {
      finishedSources = sources;
      closeIfWhole();
    }
  }

  void received(int source, EpochMessage.Batch header, Payload batch) {
    arrived[source]++;
    boolean last = header.isLast();
    if (!turnTo(header.step()) || (last && header.total() != arrived[source])) {
      scope.fail(new Violation(header + " came as batch " + arrived[source] + " of step " + step));
      return;
    }
    if (last) {
      arrived[source] = 0;
      finishedSources++;
    }
    if (batch.length() > 0) {
      unhandled++;
      bytes += batch.length();
      if (handler == null) {
        early.add(new Arrival(source, batch));
      } else {
        dispatch(handler, new Arrival(source, batch));
      }
    }
    closeIfWhole();
  }

  /** Returns whether this is the step that is now under way. */
  private boolean turnTo(long number) {
    if (!underWay && number >= step) {
      underWay = true;
      step = number;
    }
    return number == step;
  }

  private void dispatch(Handler stepHandler, Arrival arrival) {
    int length = arrival.batch.length();
    tasks.add(
        slot -> {
          stepHandler.handle(arrival.batch, slot);
          arrival.batch.recycle();
          scope.post(() -> handled(arrival.source, length));
        });
  }

  private void handled(int source, int length) {
    owedBytes[source] += length;
    if (owedBytes[source] >= creditBytes) {
      streams.send(source, new EpochMessage.Credit(columns, hop, owedBytes[source]));
      owedBytes[source] = 0;
    }
    unhandled--;
    closeIfWhole();
  }

  private void closeIfWhole() {
    if (handler != null && finishedSources == sources && unhandled == 0) {
      long total = bytes;
      handler = null;
      finishedSources = 0;
      bytes = 0;
      underWay = false;
      step++;
      whole.complete(total);
    }
  }
}
