package tessera.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import tessera.api.TableReply;
import tessera.api.TableReply.Value;
import tessera.api.TableRequest;
import tessera.client.RequestException.Reason;

/**
 * Reads and updates a {@link tessera.api.ServedTable}. Safe for any number of threads. A read is
 * never stale and never undone; an update completes once it is saved, and counts once.
 */
public final class TableClient {
  /** A batch waits as a whole, and updates may have to wait where reads need not. */
  private final ServiceClient<TableRequest, TableReply> reads;

  private final ServiceClient<TableRequest, TableReply> updates;
  private final Stamps stamps;
  private final Duration timeout;
  private final Executor callbacks;
  private final AtomicLong nonces = new AtomicLong(new SecureRandom().nextLong());

  TableClient(
      Supplier<ServiceClient<TableRequest, TableReply>> service,
      Stamps stamps,
      Duration timeout,
      Executor callbacks) {
    reads = service.get();
    updates = service.get();
    this.stamps = stamps;
    this.timeout = timeout;
    this.callbacks = callbacks;
  }

  public CompletableFuture<OptionalLong> get(long key) {
    return reads.call(new TableRequest.Get(key)).thenApply(TableClient::valueOf);
  }

  private static OptionalLong valueOf(TableReply reply) {
    return reply instanceof Value found ? OptionalLong.of(found.value()) : OptionalLong.empty();
  }

  /**
   * Merges a value. If its outcome is unknown, calling this again may count it twice. The first
   * after a pause makes two requests in turn, which share the client's time limit.
   */
  public CompletableFuture<Void> update(long key, long value) {
    CompletableFuture<Long> stamp = stamps.next();
    if (stamp.isDone()) {
      return stamp.thenCompose(ready -> merge(key, value, idOf(ready)));
    }
    long askedNanos = System.nanoTime();
    return stamp.thenCompose(ready -> withinTimeout(merge(key, value, idOf(ready)), askedNanos));
  }

  /**
   * Merges a value unless an update with this id was ever merged, so it can safely be repeated. An
   * id that is empty or has half a surrogate pair is refused: it is seldom the id that was meant.
   */
  public CompletableFuture<Void> update(long key, long value, String id) {
    if (id.isEmpty() || !StandardCharsets.UTF_8.newEncoder().canEncode(id)) {
      return CompletableFuture.failedFuture(
          new RequestException(
              Reason.BAD_REQUEST, "an id must not be empty, or have half a surrogate pair"));
    }
    return merge(key, value, new TableRequest.NamedId(id));
  }

  private TableRequest.Id idOf(long stamp) {
    return new TableRequest.StampedId(stamp, nonces.getAndIncrement());
  }

  private CompletableFuture<Void> withinTimeout(CompletableFuture<Void> merged, long askedNanos) {
    long leftNanos = NANOSECONDS.convert(timeout) - (System.nanoTime() - askedNanos);
    return merged
        .orTimeout(leftNanos, NANOSECONDS)
        .exceptionallyComposeAsync(this::fail, callbacks);
  }

  private CompletableFuture<Void> fail(Throwable cause) {
    return CompletableFuture.failedFuture(
        cause instanceof TimeoutException
            ? new RequestException(Reason.OUTCOME_UNKNOWN, LeaderConnection.silence(timeout))
            : cause);
  }

  private CompletableFuture<Void> merge(long key, long value, TableRequest.Id id) {
    TableRequest update = new TableRequest.Update(key, value, id);
    return updates.call(update).thenAccept(reply -> requireSaved(reply, key));
  }

  private static void requireSaved(TableReply reply, long key) {
    if (reply instanceof TableReply.NoSuchKey) {
      throw new RequestException(
          Reason.BAD_REQUEST,
          "the table holds only the keys of its input, such as a graph's vertices, and %s is not one"
              .formatted(Long.toUnsignedString(key)));
    }
    if (reply instanceof TableReply.Expired) {
      throw new RequestException(
          Reason.OUTCOME_UNKNOWN,
          "too many updates overtook this one to tell whether it counted; one with an id of its own can always be repeated");
    }
  }
}
