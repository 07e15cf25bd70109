package tessera.core.coordinator;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network.Connection;

/**
 * Drops the copies that a client sends of a request while it waits. They would make a slow leader
 * slower. A copy is needless if the first came over the same connection, and is open or has had its
 * final answer, which is then on its way. Runs on the event loop.
 */
final class RequestCopies {
  /** The copy of a request that has been forgotten is merely run again. */
  private static final int MOST_REMEMBERED = 16_384;

  private record Key(Connection from, long id) {}

  private final SequencedSet<Key> seen = new LinkedHashSet<>();

  /** Runs the handler unless this is a needless copy, and gives it where to send the reply. */
  void admit(
      Connection from,
      Message.ClientRequest ask,
      Consumer<Reply> client,
      Consumer<Consumer<Reply>> handler) {
    Key key = new Key(from, ask.id());
    if (needsEveryCopy(ask.request())) {
      handler.accept(client);
    } else if (seen.add(key)) {
      if (seen.size() > MOST_REMEMBERED) {
        seen.removeFirst();
      }
      handler.accept(
          reply -> {
            if (reply instanceof Reply.Busy || reply instanceof Reply.NotLeader) {
              seen.remove(key);
            }
            client.accept(reply);
          });
    }
  }

  /**
   * A job may answer a copy of a call while the first waits for a checkpoint. Admissions tell
   * copies apart themselves, and answer them with their progress. All probes have one id.
   */
  private static boolean needsEveryCopy(Request request) {
    return switch (request) {
      case Request.Call _, Request.Submit _, Request.Resume _, Request.Restore _ -> true;
      case Request.Specify(String job) -> job.isEmpty();
      default -> false;
    };
  }
}
