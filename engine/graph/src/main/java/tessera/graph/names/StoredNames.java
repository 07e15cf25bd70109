package tessera.graph.names;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import tessera.core.stage.ResultCopies;
import tessera.core.step.TaskThread;

/**
 * Takes whole buckets of the dictionary from the job's store, once their holder has kept this
 * worker waiting. Names are most of an output's bytes, so writing a slow worker's parts for it
 * gains little while they must cross its link. For one epoch, and safe for any thread.
 */
final class StoredNames {
  /** About what the store takes for a bucket. */
  private static final long PATIENCE_NANOS = 500_000_000;

  private final ResultCopies copies;
  private final Map<Integer, Long> waitedNanosByHolder = new ConcurrentHashMap<>();

  /** By bucket, whether its copy has arrived. Each is tried once. */
  private final Map<Integer, CompletableFuture<Boolean>> tried = new ConcurrentHashMap<>();

  /** How much more may be copied. None once the store has failed. */
  private final AtomicLong room;

  StoredNames(ResultCopies copies, long mostBytes) {
    room = new AtomicLong(mostBytes);
    this.copies = copies;
  }

  /** A thread that reads names in order has waited so long for a holder. */
  void waited(int holder, long nanos) {
    waitedNanosByHolder.merge(holder, nanos, Long::sum);
  }

  /**
   * Whether this worker has a copy of the bucket, after fetching one if that is due.
   *
   * @param offer asks the holder where the bucket is stored
   */
  boolean provides(int bucket, int holder, Supplier<ResultCopies.Offer> offer, TaskThread thread) {
    if (room.get() <= 0 || waitedNanosByHolder.getOrDefault(holder, 0L) < PATIENCE_NANOS) {
      return Optional.ofNullable(tried.get(bucket)).filter(it -> it.getNow(false)).isPresent();
    }
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    CompletableFuture<Boolean> earlier = tried.putIfAbsent(bucket, own);
    if (earlier != null) {
      return thread.await(earlier);
    }
    try {
      ResultCopies.Offer found = offer.get();
      if (found.stored().isPresent()) {
        own.complete(copies.download(found, thread));
        room.updateAndGet(left -> own.join() ? left - found.bytes() : 0);
      }
    } finally {
      own.complete(false);
    }
    return own.join();
  }
}
