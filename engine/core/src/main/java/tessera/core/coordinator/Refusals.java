package tessera.core.coordinator;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import tessera.protocol.Reply;

/**
 * The last requests that were refused. A client repeats a request until it is answered, so a copy
 * may cross the refusal, and must not then start the job. Runs on the event loop.
 */
final class Refusals {
  private static final int MOST = 200;

  private final SequencedMap<Long, Reply> byId = new LinkedHashMap<>();

  /** Repeats the refusal of the request with this id, or else has it answered. */
  void unlessRefused(Optional<Long> id, Consumer<Reply> client, Consumer<Consumer<Reply>> answer) {
    Consumer<Reply> noting =
        reply -> {
          if (id.isPresent() && reply instanceof Reply.Refused) {
            byId.put(id.get(), reply);
            if (byId.size() > MOST) {
              byId.pollFirstEntry();
            }
          }
          client.accept(reply);
        };
    id.map(byId::get).ifPresentOrElse(client, () -> answer.accept(noting));
  }
}
