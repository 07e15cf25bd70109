package tessera.core.coordinator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import tessera.core.metadata.MetadataEntry;
import tessera.core.metadata.Term;
import tessera.protocol.Failure;
import tessera.protocol.Reply;

/**
 * The last requests that were refused. A client repeats a request until it is answered, so a copy
 * may cross the refusal, or reach the next leader, and must not then start the job. Runs on the
 * event loop.
 */
final class Refusals {
  private static final int MOST = 200;

  private static final int MOST_STORED_CHARACTERS = 500;

  private record Refusal(long id, Failure failure) {}

  private record Stored(List<Refusal> oldestFirst) {}

  private final Term term;
  private final MetadataEntry<Stored> stored;
  private final SequencedMap<Long, Failure> byId = new LinkedHashMap<>();

  Refusals(Term term) {
    this.term = term;
    stored = new MetadataEntry<>(term, "refusals", Stored.class);
    stored.get().ifPresent(all -> all.oldestFirst.forEach(each -> byId.put(each.id, each.failure)));
  }

  /** Repeats the refusal of the request with this id, or else has it answered. */
  void unlessRefused(Optional<Long> id, Consumer<Reply> client, Consumer<Consumer<Reply>> answer) {
    Consumer<Reply> noting =
        reply -> {
          if (id.isPresent() && reply instanceof Reply.Refused(Failure failure)) {
            note(id.get(), failure);
          }
          client.accept(reply);
        };
    id.map(byId::get).map(Reply.Refused::new).ifPresentOrElse(client, () -> answer.accept(noting));
  }

  /** {@link LeadershipCheck} holds the reply back until this write is done. */
  private void note(long id, Failure failure) {
    byId.put(id, failure);
    if (byId.size() > MOST) {
      byId.pollFirstEntry();
    }
    List<Refusal> all =
        byId.entrySet().stream()
            .map(each -> new Refusal(each.getKey(), brief(each.getValue())))
            .toList();
    term.write(stored.changeTo(new Stored(all)));
  }

  private static Failure brief(Failure failure) {
    int[] start = failure.message().codePoints().limit(MOST_STORED_CHARACTERS).toArray();
    return new Failure(failure.kind(), new String(start, 0, start.length), "");
  }
}
