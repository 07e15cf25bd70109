package tessera.engine.exchange;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import tessera.engine.task.Scope;
import tessera.engine.task.TaskQueue;
import tessera.engine.transport.Streams;
import tessera.engine.wire.EpochMessage.Question;
import tessera.engine.wire.EpochMessage.Response;
import tessera.engine.wire.Frames;

/** Reads of other workers' partitions. They follow the grid, so a hot key adds no connections. */
final class Questions {
  private final Scope scope;
  private final Streams streams;
  private final Grid grid;
  private final int self;
  private final TaskQueue tasks;
  private final UnaryOperator<byte[]> answerer;
  private final Map<Long, CompletableFuture<byte[]>> open = new HashMap<>();
  private final AtomicLong bytesReceived = new AtomicLong();
  private long nextId;

  /** The answerer is called on tasks. */
  Questions(Seat seat, UnaryOperator<byte[]> answerer) {
    this.answerer = answerer;
    scope = seat.scope();
    streams = seat.streams();
    self = seat.self();
    grid = Grid.of(seat.plan());
    tasks = new TaskQueue(scope, "answer", seat.member().lanes());
  }

  /** From a task. */
  CompletableFuture<byte[]> ask(int worker, byte[] question) {
    Frames.checkSize("a read", question.length);
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    scope.post(
        () -> {
          open.put(++nextId, answer);
          received(new Question(self, worker, nextId, question));
        });
    return answer;
  }

  /** The bytes of the questions and answers that came for this worker since the last call. */
  long takeBytesReceived() {
    return bytesReceived.getAndSet(0);
  }

  void received(Question question) {
    if (question.to() != self) {
      streams.send(grid.next(self, question.to()), question);
      return;
    }
    bytesReceived.addAndGet(question.question().length);
    tasks.add(
        _ -> {
          byte[] answer = answerer.apply(question.question());
          Frames.checkSize("the answer to a read", answer.length);
          scope.post(() -> received(new Response(question.from(), question.id(), answer)));
        });
  }

  void received(Response response) {
    if (response.to() != self) {
      streams.send(grid.next(self, response.to()), response);
      return;
    }
    bytesReceived.addAndGet(response.answer().length);
    CompletableFuture<byte[]> answer = open.remove(response.id());
    if (answer != null) {
      answer.complete(response.answer());
    }
  }
}
