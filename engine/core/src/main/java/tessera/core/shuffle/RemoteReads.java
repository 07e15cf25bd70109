package tessera.core.shuffle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import tessera.core.task.TaskQueue;
import tessera.protocol.EpochMessage.RemoteRead;
import tessera.protocol.EpochMessage.RemoteReadReply;
import tessera.protocol.Frames;

/**
 * Reads of other workers' partitions. They follow the grid, so a hot key adds no connections. Only
 * a load that moves much between two workers takes {@link Shortcuts}.
 */
public final class RemoteReads {
  private record Asked(int worker, CompletableFuture<byte[]> answer) {}

  private final Shortcuts shortcuts;
  private final EpochContext context;
  private final Grid grid;

  private final TaskQueue tasks;
  private final Function<RemoteRead, byte[]> answerer;
  private final Map<Long, Asked> open = new HashMap<>();
  private final AtomicLong bytesReceived = new AtomicLong();
  private long nextId;

  /** For the step's task. */
  private boolean wasLoading;

  // On the event loop: the running step if it loads, or else 0, and reads that overtook their step.
  private long loadingStep;
  private final List<RemoteRead> early = new ArrayList<>();

  /** On the event loop; see {@link RemoteRead#uncommanded}. */
  private long uncommanded;

  /** The answerer is called on tasks. */
  public RemoteReads(EpochContext context, Function<RemoteRead, byte[]> answerer) {
    this.answerer = answerer;
    this.context = context;
    grid = Grid.of(context.plan());
    shortcuts = new Shortcuts(context, grid);
    tasks = new TaskQueue(context.scope(), "answer", context.member().threads());
  }

  /** From the step's task, once the answerer is ready for the step. */
  public void begin(long step, boolean loads) {
    if (loads || wasLoading) {
      context.scope().post(() -> enter(loads ? step : 0));
    }
    wasLoading = loads;
  }

  /** From the step's task, when it has committed a round and goes on to the next by itself. */
  public void beginUncommanded() {
    context
        .scope()
        .post(
            () -> {
              uncommanded++;
              enter(0);
            });
  }

  private void enter(long step) {
    loadingStep = step;
    List<RemoteRead> waiting = List.copyOf(early);
    early.clear();
    waiting.forEach(this::received);
  }

  /** From a task. */
  CompletableFuture<byte[]> ask(int worker, byte[] request) {
    return ask(worker, /* ofSavedInput= */ false, request);
  }

  /** The same for a part of a saved input, which is read in any step. */
  public CompletableFuture<byte[]> askForSavedInput(int worker, byte[] request) {
    return ask(worker, /* ofSavedInput= */ true, request);
  }

  private CompletableFuture<byte[]> ask(int worker, boolean ofSavedInput, byte[] request) {
    Frames.checkSize("a read", request.length);
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    context.scope().post(() -> send(worker, ofSavedInput, request, answer));
    return answer;
  }

  private void send(
      int worker, boolean ofSavedInput, byte[] request, CompletableFuture<byte[]> answer) {
    open.put(++nextId, new Asked(worker, answer));
    received(
        new RemoteRead(
            context.self(), worker, loadingStep, uncommanded, nextId, ofSavedInput, request));
  }

  /** The bytes of the requests and replies that came for this worker since the last call. */
  public long takeBytesReceived() {
    return bytesReceived.getAndSet(0);
  }

  public void received(RemoteRead read) {
    if (read.to() != context.self()) {
      context.streams().send(nextHopTo(read.to()), read);
      return;
    }
    if (read.step() > loadingStep || read.uncommanded() > uncommanded) {
      early.add(read);
      return;
    }
    bytesReceived.addAndGet(read.request().length);
    tasks.add(
        _ -> {
          byte[] answer = answerer.apply(read);
          Frames.checkSize("the answer to a read", answer.length);
          context.scope().post(this::answer, new RemoteReadReply(read.from(), read.id(), answer));
        });
  }

  public void received(RemoteReadReply response) {
    if (response.to() != context.self()) {
      context.streams().send(nextHopTo(response.to()), response);
      return;
    }
    bytesReceived.addAndGet(response.reply().length);
    Asked asked = open.remove(response.id());
    if (asked != null) {
      if (loadingStep > 0) {
        shortcuts.wasAnswered(asked.worker, response.reply().length);
      }
      asked.answer.complete(response.reply());
    }
  }

  private void answer(RemoteReadReply reply) {
    if (loadingStep > 0) {
      shortcuts.answered(reply.to(), reply.reply().length);
    }
    received(reply);
  }

  private int nextHopTo(int worker) {
    return loadingStep > 0 && shortcuts.isOpenTo(worker)
        ? worker
        : grid.next(context.self(), worker);
  }
}
