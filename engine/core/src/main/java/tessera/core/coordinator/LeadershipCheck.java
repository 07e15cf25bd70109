package tessera.core.coordinator;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tessera.core.metadata.Term;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Delays replies that a client would take as final until a write to the metadata store shows that
 * this controller still leads, as Raft's ReadIndex does. Otherwise a deposed leader could say that
 * a running job does not exist, or that a worker in use can be removed. When the term ends, every
 * client that still waits is sent to the next leader. Runs on the event loop.
 */
final class LeadershipCheck {
  private final Term term;
  private final Set<Consumer<Reply>> waiting = new LinkedHashSet<>();

  LeadershipCheck(Term term) {
    this.term = term;
  }

  /** Wraps the client's callback so that it gets no stale final reply. */
  Consumer<Reply> guard(Request request, Consumer<Reply> client) {
    waiting.add(client);
    return reply -> {
      if (reply instanceof Reply.Described || request.equals(new Request.Specify(""))) {
        // Status must say what the writes are waiting for. A client first asks for no job, to find
        // the leader.
        term.confirmLeadership(() -> answer(client, reply));
      } else if (mayBeStale(request, reply)) {
        term.confirm(() -> answer(client, reply));
      } else {
        answer(client, reply);
      }
    };
  }

  void close() {
    List.copyOf(waiting).forEach(client -> answer(client, new Reply.NotLeader()));
  }

  private void answer(Consumer<Reply> client, Reply reply) {
    if (waiting.remove(client)) {
      client.accept(reply);
    }
  }

  /**
   * "Done", a job's state and the first events may belong to an earlier job of the same name.
   * Replies to service calls need no check, because they already wait for a checkpoint's write.
   */
  private static boolean mayBeStale(Request request, Reply reply) {
    return switch (reply) {
      case Reply.Refused _, Reply.ResultChecked _, Reply.Tables _, Reply.VersionGone _ -> true;
      case Reply.Listed _, Reply.Specified _, Reply.Identified _, Reply.Revoked _ -> true;
      case Reply.KeptInputs _, Reply.NewestVersion _, Reply.TokenSalt _ -> true;
      case Reply.Accepted _ -> !(request instanceof Request.Submit);
      case Reply.Progress progress ->
          progress.state().stopped()
              || (request instanceof Request.Watch watch
                  && watch.afterSerial() == 0
                  && !progress.events().isEmpty());
      default -> false;
    };
  }
}
