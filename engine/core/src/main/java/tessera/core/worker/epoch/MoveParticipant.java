package tessera.core.worker.epoch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import tessera.core.kernel.KernelInput;
import tessera.core.shuffle.EpochContext;
import tessera.core.step.Handover;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.protocol.EpochMessage;

/**
 * A worker's side of planning a move, which the leader's {@code Rebalancing} describes. It reports
 * how busy rounds keep it, and has its input tables fetch what they will need, beside the steps.
 * Nothing here changes who owns what. Runs on the event loop.
 */
final class MoveParticipant {
  private final EpochContext context;
  private final Scope scope;
  private final Supplier<List<KernelInput>> inputs;
  private final TaskQueue answers;
  private final Map<Long, CompletableFuture<byte[]>> asked = new HashMap<>();
  private final Map<Integer, Long> busyMicros = new TreeMap<>();
  private final Map<Integer, Long> kernelMicros = new TreeMap<>();
  private long nextId;
  private int measured;
  private int prepared;
  private boolean allWhole = true;

  MoveParticipant(EpochContext context, Supplier<List<KernelInput>> inputs) {
    this.context = context;
    this.inputs = inputs;
    scope = context.scope();
    answers = new TaskQueue(scope, "hand over", context.member().threads());
  }

  /** Takes the figures of a child's subtree, or this worker's own. */
  void measured(EpochMessage.Measured times) {
    busyMicros.putAll(times.busyMicros());
    kernelMicros.putAll(times.kernelMicros());
    if (++measured > context.children().length) {
      context
          .streams()
          .send(
              context.parent(),
              new EpochMessage.Measured(new TreeMap<>(busyMicros), new TreeMap<>(kernelMicros)));
      busyMicros.clear();
      kernelMicros.clear();
      measured = 0;
    }
  }

  void prepare(EpochMessage.Prepare move) {
    var handover =
        new Handover(
            context.plan().placement(),
            context.plan().executors().stream()
                .map(each -> each.address() + " " + each.id())
                .toList(),
            context.self(),
            move.nextOwners(),
            move.leaving(),
            move.loaded());
    scope.start(
        "prepare",
        () -> {
          boolean whole = true;
          for (int input = 0; input < inputs.get().size(); input++) {
            whole &= inputs.get().get(input).prepare(handover, new Threads(input));
          }
          scope.post(this::prepared, whole);
        });
  }

  /** A child's subtree is ready, or this worker itself. */
  void prepared(boolean whole) {
    allWhole &= whole;
    if (++prepared > context.children().length) {
      context.streams().send(context.parent(), new EpochMessage.Prepared(allWhole));
      prepared = 0;
      allWhole = true;
    }
  }

  void received(int sender, EpochMessage.HandoverRequest request) {
    answers.add(
        _ -> {
          byte[] answer = inputs.get().get(request.input()).handOver(request.request());
          scope.post(
              () ->
                  context
                      .streams()
                      .send(sender, new EpochMessage.HandoverReply(request.id(), answer)));
        });
  }

  void received(EpochMessage.HandoverReply reply) {
    Objects.requireNonNull(asked.remove(reply.id())).complete(reply.reply());
  }

  private final class Threads implements TaskThreads {
    private final int input;

    Threads(int input) {
      this.input = input;
    }

    @Override
    public int count() {
      return context.member().threads();
    }

    /** What any thread throws ends the epoch, and so the others. */
    @Override
    public void forEach(int items, Work work) {
      AtomicInteger next = new AtomicInteger();
      List<CompletableFuture<Boolean>> ends = new ArrayList<>();
      for (int index = 0; index < Math.min(items, count()); index++) {
        TaskThread thread = new BackgroundThread(input, index);
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        ends.add(ended);
        scope.start(
            "prepare " + index,
            () -> {
              for (int item = next.getAndIncrement(); item < items; item = next.getAndIncrement()) {
                scope.checkAborted();
                work.run(thread, item);
              }
              ended.complete(true);
            });
      }
      ends.forEach(scope::await);
    }
  }

  private final class BackgroundThread implements TaskThread {
    private final int input;
    private final int index;

    BackgroundThread(int input, int index) {
      this.input = input;
      this.index = index;
    }

    @Override
    public int index() {
      return index;
    }

    @Override
    public ByteBuffer message(int worker, int maxBytes) {
      throw new UnsupportedOperationException("only steps send messages");
    }

    @Override
    public void send() {
      throw new IllegalStateException("no message was begun");
    }

    @Override
    public CompletableFuture<byte[]> ask(int worker, byte[] request) {
      CompletableFuture<byte[]> answer = new CompletableFuture<>();
      scope.post(
          () -> {
            asked.put(++nextId, answer);
            context
                .streams()
                .send(worker, new EpochMessage.HandoverRequest(nextId, input, request));
          });
      return answer;
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
      T value = scope.await(answer);
      if (value instanceof byte[] bytes && bytes.length == 0) {
        throw new Handover.Withdrawn();
      }
      return value;
    }

    @Override
    public long nowNanos() {
      return scope.nowNanos();
    }

    @Override
    public void checkAborted() {
      scope.checkAborted();
    }
  }
}
