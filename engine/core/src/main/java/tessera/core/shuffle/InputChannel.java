package tessera.core.shuffle;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;
import tessera.core.task.TaskQueue;
import tessera.protocol.EpochMessage;
import tessera.protocol.Payload;

/**
 * Receives the batches of one hop, and returns flow control credit for them. A step's hop is
 * complete when every source has said how many batches it sent, and that many have been handled. No
 * timer is involved. Runs on the event loop.
 *
 * <p>A source's last batch, if small, is left for the step's own task, which saves starting
 * another. That cannot stall its sender, who has nothing more to send on this hop.
 */
final class InputChannel {
  /** Credit goes back in so many parts, rather than in a message for each batch. */
  private static final int CREDITS_PER_WINDOW = 4;

  /**
   * A completed hop: the bytes that came, and the small batches that the step has yet to handle.
   */
  record Completed(long bytes, List<Payload> deferred) {}

  private record Arrival(int source, Payload batch) {}

  private final EpochContext context;
  private final TaskQueue tasks;
  private final int columns;
  private final int hop;
  private final int sources;

  private final int[] arrived;
  private final int[] owedBytes;

  /** Batches from workers that got the command before this one did. Their windows bound them. */
  private final List<Arrival> early = new ArrayList<>();

  /** Receives batches of a series' next step, whose senders have finished this one first. */
  private final List<Runnable> overtaking = new ArrayList<>();

  private boolean mayBeOvertaken;
  private final List<Arrival> deferred = new ArrayList<>();
  private int deferredBytes;

  private @Nullable ObjIntConsumer<Payload> handler;
  private CompletableFuture<Completed> completed = new CompletableFuture<>();

  /**
   * The active step, or else the lowest that may come next. Steps that use another grid never come
   * here.
   */
  private long step = 1;

  private boolean active;
  private int finishedSources;
  private int unhandled;
  private long bytes;

  InputChannel(EpochContext context, Grid grid, int hop) {
    this.hop = hop;
    this.context = context;
    columns = grid.columns();
    String name = hop == Grid.TO_RELAY ? "relay" : "merge";
    tasks = new TaskQueue(context.scope(), name, context.member().threads());
    sources = grid.sources(context.self(), hop).length;

    arrived = new int[grid.workers()];
    owedBytes = new int[grid.workers()];
  }

  /**
   * Starts on the next step, whose handler takes each batch on a task, with that task's slot. The
   * future completes once the hop is complete.
   */
  void open(
      long number,
      boolean mayHaveNext,
      ObjIntConsumer<Payload> stepHandler,
      CompletableFuture<Completed> stepWhole) {
    if (!advanceTo(number)) {
      context.scope().fail(new Violation("step " + number + " was ordered in step " + step));
      return;
    }
    handler = stepHandler;
    mayBeOvertaken = mayHaveNext;
    completed = stepWhole;
    early.forEach(arrival -> dispatch(stepHandler, arrival));
    early.clear();
    closeIfComplete();
  }

  /** Closes a step in which nobody gives a count, once nothing more can come. */
  void closeUncounted() {
    if (handler != null) {
      finishedSources = sources;
      closeIfComplete();
    }
  }

  void received(int source, EpochMessage.Batch header, Payload batch) {
    if (mayBeOvertaken && header.step() == step + 1) {
      overtaking.add(() -> received(source, header, batch));
      return;
    }
    arrived[source]++;
    boolean last = header.isLast();
    if (!advanceTo(header.step()) || (last && header.total() != arrived[source])) {
      String problem = header + " came as batch " + arrived[source] + " of step " + step;
      context.scope().fail(new Violation(problem));
      return;
    }
    if (last) {
      arrived[source] = 0;
      finishedSources++;
    }
    bytes += batch.length();
    if (batch.checksum() != header.checksum()) {
      // It is never handled, so the step cannot complete before the epoch ends.
      unhandled++;
      String sender = context.plan().nameOf(source);
      context.scope().fail(new IOException("a batch from " + sender + " was damaged in memory"));
    } else if (batch.length() > 0
        && last
        && deferredBytes + batch.length() <= context.smallBatchBytes()) {
      deferred.add(new Arrival(source, batch));
      deferredBytes += batch.length();
    } else if (batch.length() > 0) {
      unhandled++;
      if (handler == null) {
        early.add(new Arrival(source, batch));
      } else {
        dispatch(handler, new Arrival(source, batch));
      }
    }
    closeIfComplete();
  }

  /** Returns whether this is the step that is now under way. */
  private boolean advanceTo(long number) {
    if (!active && number >= step) {
      active = true;
      step = number;
    }
    return number == step;
  }

  private void dispatch(ObjIntConsumer<Payload> stepHandler, Arrival arrival) {
    int length = arrival.batch.length();
    tasks.add(
        slot -> {
          stepHandler.accept(arrival.batch, slot);
          arrival.batch.recycle();
          context.scope().post(() -> handled(arrival.source, length));
        });
  }

  private void handled(int source, int length) {
    credit(source, length);
    unhandled--;
    closeIfComplete();
  }

  private void credit(int source, int length) {
    owedBytes[source] += length;
    if (owedBytes[source] >= context.plan().windowBytes() / CREDITS_PER_WINDOW) {
      context.streams().send(source, new EpochMessage.Credit(columns, hop, owedBytes[source]));
      owedBytes[source] = 0;
    }
  }

  private void closeIfComplete() {
    if (handler != null && finishedSources == sources && unhandled == 0) {
      deferred.forEach(arrival -> credit(arrival.source, arrival.batch.length()));
      Completed total = new Completed(bytes, deferred.stream().map(Arrival::batch).toList());
      deferred.clear();
      deferredBytes = 0;
      handler = null;
      finishedSources = 0;
      bytes = 0;
      active = false;
      step++;
      mayBeOvertaken = false;
      completed.complete(total);
      List<Runnable> waiting = List.copyOf(overtaking);
      overtaking.clear();
      waiting.forEach(Runnable::run);
    }
  }
}
