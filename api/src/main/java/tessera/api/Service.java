package tessera.api;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Requests from outside clients, handled at a partition's owner. Made by {@link Tables#service}.
 *
 * <p>A reply is sent only once the round that made it is saved, so it is never undone, and it
 * reflects every request that was answered before this one was sent. A client that gets no reply
 * sends its request again: a request that must count once needs an id, kept in a table.
 *
 * <p>A round carries 40 MiB of replies. The clients of those that do not fit send their requests
 * again, although they were handled. A call whose own replies are larger fails, and the job goes
 * on.
 */
public record Service<Q, R>(
    int index,
    String name,
    Codec<Q> requestCodec,
    Codec<R> replyCodec,
    ToLongFunction<Q> placement,
    Partitioner partitioner,
    Handler<Q, R> handler) {
  /** A kernel that is given one round's requests for its partition. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    /** Returns one reply for each request, in the same order. */
    List<R> handle(Partition partition, List<Q> requests);
  }
}
