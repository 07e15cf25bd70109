package tessera.core.coordinator;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tessera.core.metadata.Term;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Holds back replies that a client would take as final until the metadata store shows that this
 * controller still leads. One that is deposed and does not know it would say that a running job
 * does not exist, or that a worker in use can be taken away. Lives on the loop.
 */
final class LeadershipCheck {
  private final Term term;
  private final Set<Consumer<Reply>> waiting = new LinkedHashSet<>();

  LeadershipCheck(Term term) {
    this.term = term;
  }

  /** The same client, told nothing final that is not current. */
  Consumer<Reply> guard(Request request, Consumer<Reply> client) {
    return reply -> {
      if (mayBeStale(request, reply)) {
        waiting.add(client);
        term.confirm(
            () -> {
              if (waiting.remove(client)) {
                client.accept(reply);
              }
            });
      } else {
        client.accept(reply);
      }
    };
  }

  void close() {
    List.copyOf(waiting).forEach(client -> client.accept(new Reply.NotLeader()));
    waiting.clear();
  }

  /**
   * "Done" and the first events may be an earlier namesake's. Served replies have a write of their
   * own.
   */
  private static boolean mayBeStale(Request request, Reply reply) {
    return switch (reply) {
      case Reply.Refused _, Reply.Tables _, Reply.VersionGone _ -> true;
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
