package tessera.core.checkpoint;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import tessera.core.store.WorkerStore;
import tessera.protocol.Member;
import tessera.protocol.Reply;
import tessera.protocol.Request.AppendRange;

/**
 * The disks outside an epoch that the leader has offered as holders. It has them copy files from a
 * member's disk, so a writer sends a worker a file itself only if no member can take it. As holders
 * they are numbered after the members. Runs on the event loop, but any thread may look them up.
 */
final class OutsideHolders {
  private final WorkerStore store;
  private final int members;
  private final CopyOnWriteArrayList<Member> numbered;
  private volatile List<Integer> offered = List.of();

  OutsideHolders(List<Member> members, WorkerStore store) {
    this.store = store;
    this.members = members.size();
    numbered = new CopyOnWriteArrayList<>(members);
  }

  void offer(List<Member> workers) {
    numbered.addAllAbsent(workers);
    offered = workers.stream().map(numbered::indexOf).toList();
  }

  List<Integer> offered() {
    return offered;
  }

  boolean includes(int holder) {
    return holder >= members;
  }

  /** Of any holder, also a member. */
  Member workerOf(int holder) {
    return numbered.get(holder);
  }

  private record Waiting(AppendRange append, Consumer<String> answered) {}

  /** Sends one file's appends one at a time, since requests may overtake each other. */
  final class Sender {
    private final int holder;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private String problem = "";

    Sender(int holder) {
      this.holder = holder;
    }

    /** The answer is an error message, or "". */
    void send(AppendRange append, Consumer<String> answered) {
      waiting.add(new Waiting(append, answered));
      if (waiting.size() == 1) {
        sendFirst();
      }
    }

    private void sendFirst() {
      while (!problem.isEmpty() && !waiting.isEmpty()) {
        waiting.remove().answered.accept(problem);
      }
      if (!waiting.isEmpty()) {
        store.appendOn(workerOf(holder).address(), waiting.getFirst().append, this::answered);
      }
    }

    private void answered(Reply reply) {
      problem =
          switch (reply) {
            case Reply.Accepted _ -> "";
            case Reply.Refused refused -> refused.failure().message();
            default -> "it does not answer";
          };
      waiting.remove().answered.accept(problem);
      sendFirst();
    }
  }
}
