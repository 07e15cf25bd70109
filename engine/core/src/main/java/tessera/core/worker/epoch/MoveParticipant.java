package tessera.core.worker.epoch;

import java.io.IOException;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.kernel.KernelInput;
import tessera.core.shuffle.EpochContext;
import tessera.core.step.Aborted;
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
  private static final Logger LOG = LoggerFactory.getLogger(MoveParticipant.class);

  private final EpochContext context;
  private final Scope scope;
  private final Supplier<List<KernelInput>> inputs;
  private final TaskQueue answers;
  private final TaskQueue preparations;
  private final Map<Long, CompletableFuture<byte[]>> asked = new HashMap<>();
  private final Map<Integer, Long> busyMicros = new TreeMap<>();
  private final Map<Integer, Long> kernelMicros = new TreeMap<>();
  private long nextId;
  private int measured;

  /** By the number of a move, the answers so far of this worker and its children. */
  private final Map<Integer, List<Boolean>> prepared = new HashMap<>();

  private volatile int latestMove;

  MoveParticipant(EpochContext context, Supplier<List<KernelInput>> inputs) {
    this.context = context;
    this.inputs = inputs;
    scope = context.scope();
    preparations = new TaskQueue(scope, "prepare", 1);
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
    latestMove = move.number();
    preparations.add(
        _ ->
            scope.post(
                this::prepared,
                new EpochMessage.Prepared(move.number(), prepare(move.number(), handover))));
  }

  private boolean prepare(int move, Handover handover) throws IOException {
    long startNanos = scope.nowNanos();
    try {
      boolean whole = true;
      for (int input = 0; input < inputs.get().size(); input++) {
        check(move);
        whole &= inputs.get().get(input).prepare(handover, new Threads(move, input));
      }
      if (handover.adopted().length > 0) {
        LOG.info(
            "prepared for {} more partitions in {} ms",
            handover.adopted().length,
            (scope.nowNanos() - startNanos) / 1_000_000);
      }
      return whole;
    } catch (Aborted _) {
      return false;
    }
  }

  /** A later move ends the work for this one, as the end of the epoch does. */
  private void check(int move) {
    scope.checkAborted();
    if (move != latestMove) {
      throw new Aborted();
    }
  }

  /** A child's subtree is ready, or this worker itself. */
  void prepared(EpochMessage.Prepared answer) {
    List<Boolean> all = prepared.computeIfAbsent(answer.number(), _ -> new ArrayList<>());
    all.add(answer.whole());
    if (all.size() > context.children().length) {
      prepared.remove(answer.number());
      context
          .streams()
          .send(context.parent(), new EpochMessage.Prepared(answer.number(), !all.contains(false)));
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
    private final int move;
    private final int input;

    Threads(int move, int input) {
      this.move = move;
      this.input = input;
    }

    @Override
    public int count() {
      return context.member().threads();
    }

    /** Whatever else than {@link Aborted} a thread throws ends the epoch, and so the others. */
    @Override
    public void forEach(int items, Work work) {
      AtomicInteger next = new AtomicInteger();
      List<CompletableFuture<Boolean>> ends = new ArrayList<>();
      for (int index = 0; index < Math.min(items, count()); index++) {
        TaskThread thread = new BackgroundThread(move, input, index);
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        ends.add(ended);
        scope.start(
            "prepare " + index,
            () -> {
              try {
                for (int item = next.getAndIncrement();
                    item < items;
                    item = next.getAndIncrement()) {
                  check(move);
                  work.run(thread, item);
                }
                ended.complete(true);
              } catch (Aborted _) {
                ended.complete(false);
              }
            });
      }
      if (ends.stream().map(scope::await).toList().contains(false)) {
        throw new Aborted();
      }
    }
  }

  private final class BackgroundThread implements TaskThread {
    private final int move;
    private final int input;
    private final int index;

    BackgroundThread(int move, int input, int index) {
      this.move = move;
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
      check(move);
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
      check(move);
    }
  }
}
