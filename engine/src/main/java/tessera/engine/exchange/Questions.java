package tessera.engine.exchange;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import tessera.engine.task.Scope;
import tessera.engine.task.TaskQueue;
import tessera.engine.transport.Streams;
import tessera.engine.wire.EpochMessage.Question;
import tessera.engine.wire.EpochMessage.Response;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Plan;

/** Reads of other workers' partitions. They follow the grid, so a hot key adds no connections. */
public final class Questions {
  private final Scope scope;
  private final Streams streams;
  private final Grid grid;
  private final int self;
  private final TaskQueue tasks;
  private final UnaryOperator<byte[]> answerer;
  private final Map<Long, CompletableFuture<byte[]>> open = new HashMap<>();
  private long nextId;

  /** The answerer is called on tasks. */
  public Questions(
      Scope scope, Streams streams, Plan plan, int self, UnaryOperator<byte[]> answerer) {
    this.scope = scope;
    this.streams = streams;
    this.self = self;
    this.answerer = answerer;
    grid = Grid.of(plan);
    tasks = new TaskQueue(scope, "answer", plan.members().get(self).lanes());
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

  public void received(Question question) {
    if (question.to() != self) {
      streams.send(grid.next(self, question.to()), question);
      return;
    }
    tasks.add(
        _ -> {
          byte[] answer = answerer.apply(question.question());
          Frames.checkSize("the answer to a read", answer.length);
          scope.post(() -> received(new Response(question.from(), question.id(), answer)));
        });
  }

  public void received(Response response) {
    if (response.to() != self) {
      streams.send(grid.next(self, response.to()), response);
      return;
    }
    CompletableFuture<byte[]> answer = open.remove(response.id());
    if (answer != null) {
      answer.complete(response.answer());
    }
  }
}
