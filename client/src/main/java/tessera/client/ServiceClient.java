package tessera.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.api.Codec;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Calls one {@link tessera.api.Service} of a running job. Safe for any number of threads.
 *
 * <p>Calls made within about a millisecond travel as one batch, and succeed or fail together. A
 * result completes once its round is saved, or fails with a {@link RequestException}. A request may
 * reach the service more than once, and calls that overlap in time may be handled in any order. A
 * call blocks only while 64 MiB of requests are unanswered.
 */
public final class ServiceClient<Q, R> {
  private static final int BATCH_BYTES = 1 << 20;
  private static final int MAX_CALL_BYTES = Request.Call.MOST_BYTES - Request.Call.OVERHEAD_BYTES;
  private static final int MAX_UNANSWERED_BYTES = 64 << 20;

  private final Codec<Q> requestCodec;
  private final Codec<R> replyCodec;
  private final Function<List<byte[]>, CompletableFuture<Reply>> service;
  private final Executor afterLinger;
  private final Executor callbacks;
  private final Semaphore room = new Semaphore(MAX_UNANSWERED_BYTES);
  private @Nullable Batch filling;

  ServiceClient(
      Codec<Q> requestCodec,
      Codec<R> replyCodec,
      Function<List<byte[]>, CompletableFuture<Reply>> service,
      Executor afterLinger,
      Executor callbacks) {

    this.requestCodec = requestCodec;
    this.replyCodec = replyCodec;
    this.service = service;
    this.afterLinger = afterLinger;
    this.callbacks = callbacks;
  }

  public CompletableFuture<R> call(Q request) {
    return callAll(List.of(request)).thenApply(replies -> replies.get(0));
  }

  /**
   * Sends requests that are handled in one round, and gives their replies in the same order.
   *
   * @throws IllegalArgumentException if together they take more than 8 MiB
   */
  public CompletableFuture<List<R>> callAll(List<Q> requests) {
    if (requests.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<byte[]> encoded = new ArrayList<>(requests.size());
    long bytes = 0;
    for (Q request : requests) {
      encoded.add(requestCodec.encode(request));
      bytes += Request.Call.bytesOf(encoded.get(encoded.size() - 1));
    }
    if (bytes > MAX_CALL_BYTES) {
      throw new IllegalArgumentException("a call of " + bytes + " bytes is over 8 MiB; split it");
    }
    room.acquireUninterruptibly((int) bytes);
    Caller<R> caller = new Caller<>(encoded.size(), new CompletableFuture<>());
    add(caller, encoded, (int) bytes);
    return caller.replies;
  }

  private synchronized void add(Caller<R> caller, List<byte[]> encoded, int bytes) {
    if (filling != null && filling.bytes + bytes > MAX_CALL_BYTES) {
      // Together they would be refused, though each alone is fine.
      send(filling);
    }
    Batch batch = filling == null ? open() : filling;
    batch.callers.add(caller);
    batch.requests.addAll(encoded);
    batch.bytes += bytes;
    if (batch.bytes >= BATCH_BYTES) {
      send(batch);
    }
  }

  private Batch open() {
    Batch batch = new Batch();
    filling = batch;
    afterLinger.execute(() -> send(batch));
    return batch;
  }

  private synchronized void send(Batch batch) {
    if (!batch.equals(filling)) {
      return;
    }
    filling = null;
    var unused = service.apply(batch.requests).whenComplete(batch::answered);
  }

  private record Caller<R>(int requests, CompletableFuture<List<R>> replies) {}

  private final class Batch {
    final List<Caller<R>> callers = new ArrayList<>();
    final List<byte[]> requests = new ArrayList<>();
    int bytes;

    void answered(Reply reply, @Nullable Throwable failure) {
      // Here, not among the callbacks: one of those may be waiting for room.
      room.release(bytes);
      callbacks.execute(() -> settle(reply, failure));
    }

    private void settle(Reply reply, @Nullable Throwable failure) {
      int next = 0;
      for (Caller<R> caller : callers) {
        if (failure != null) {
          caller.replies.completeExceptionally(TableLookups.causeOf(failure));
          continue;
        }
        try {
          List<byte[]> own = ((Reply.Served) reply).replies().subList(next, next + caller.requests);
          List<R> decoded = new ArrayList<>(own.size());
          own.forEach(bytes -> decoded.add(replyCodec.decode(bytes)));
          caller.replies.complete(decoded);
        } catch (RuntimeException e) {
          caller.replies.completeExceptionally(e);
        }
        next += caller.requests;
      }
    }
  }
}
