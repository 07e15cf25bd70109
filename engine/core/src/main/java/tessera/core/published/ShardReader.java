package tessera.core.published;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import tessera.core.rpc.RequestClient;
import tessera.core.spi.FileStore;
import tessera.core.store.Manifest;
import tessera.core.store.WorkerStore;
import tessera.core.task.Scope;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.protocol.spi.Scheduler;

/**
 * Reads the catalog's files for an executor's tasks, straight from their holders. The leader is
 * asked only where a shard is: at first, and again when no holder answers. Tasks wait, and requests
 * are made on the event loop.
 */
public final class ShardReader {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration OWN_DISK_PATIENCE = Duration.ofSeconds(2);

  /** How an executor reaches saved files and nodes outside its epoch, for as long as that lasts. */
  public record Nodes(
      Scheduler scheduler, Scope scope, WorkerStore store, RequestClient requests, String leader) {}

  /** One attempt at a read. */
  @FunctionalInterface
  public interface Read {
    void begin(ShardClient replicas, IntFunction<ShardLocation> located, Consumer<Reply> done);
  }

  private final Nodes nodes;
  private final long version;
  private final Duration patience;
  private final ShardClient replicas;
  private final Map<Integer, ShardLocation> locations = new HashMap<>();

  /**
   * Until then, as a read has just been given up, others get one attempt. Any thread may set it.
   */
  private volatile long impatientUntilNanos;

  private volatile boolean ownDiskIsSlow;

  /** Reads one version, and tries each read for so long. */
  public ShardReader(Nodes nodes, long version, Duration patience) {
    this.nodes = nodes;
    this.version = version;
    this.patience = patience;
    replicas = new ShardClient(nodes.scheduler, nodes.requests, (_, _) -> {});
    impatientUntilNanos = nodes.scheduler.nowNanos();
  }

  /** Repeats a read of some shards until it gives bytes. Empty if no good copy is within reach. */
  public Optional<byte[]> read(
      Set<Integer> shards, Read read, Function<CompletableFuture<Reply>, Reply> await) {
    long startNanos = nodes.scheduler.nowNanos();
    while (true) {
      CompletableFuture<Reply> reply = new CompletableFuture<>();
      nodes.scheduler.post(() -> attempt(shards, read, reply));
      if (await.apply(reply) instanceof Reply.Rows(byte[] rows)) {
        return Optional.of(rows);
      }
      long nowNanos = nodes.scheduler.nowNanos();
      if (nowNanos - startNanos > patience.toNanos() || nowNanos - impatientUntilNanos < 0) {
        impatientUntilNanos = nowNanos + patience.toNanos();
        return Optional.empty();
      }
    }
  }

  /** Where a shard is now. A repair moves its segments, but keeps their lengths. */
  public Optional<ShardLocation> locate(int shard) {
    Read describe =
        (_, located, done) ->
            done.accept(new Reply.Rows(Wire.encode(ShardLocation.class, located.apply(shard))));
    return read(Set.of(shard), describe, nodes.scope::await)
        .map(bytes -> Wire.decode(ShardLocation.class, bytes));
  }

  /** A whole segment, from this worker's own disk if that has it where the shard was located. */
  public Optional<byte[]> readSegment(int shard, ShardLocation known, int segment) {
    return readOwnDisk(known.dataset(), known.segments().get(segment))
        .or(
            () ->
                read(
                    Set.of(shard),
                    (holders, located, done) ->
                        holders.readSegment(located.apply(shard), segment, done),
                    nodes.scope::await));
  }

  /** On a task that no epoch waits for, since the disk may hang. */
  private Optional<byte[]> readOwnDisk(long dataset, Manifest.Segment segment) {
    if (ownDiskIsSlow) {
      return Optional.empty();
    }
    AtomicReference<byte[]> found = new AtomicReference<>();
    CompletableFuture<Boolean> inTime = new CompletableFuture<>();
    nodes.scheduler.schedule(OWN_DISK_PATIENCE, () -> inTime.complete(false));
    nodes.scheduler.start(
        "read",
        () -> {
          try (FileStore.Reader file = nodes.store.onDisk(dataset).open(segment.file())) {
            found.set(SegmentFormat.readWhole(file, segment));
          } catch (IOException | UncheckedIOException | OutOfMemoryError _) {
            // It is asked for as from any holder, and a worker that has a bad copy then reports
            // that.
          }
          inTime.complete(true);
        });
    if (!nodes.scope.await(inTime)) {
      ownDiskIsSlow = true;
    }
    return Optional.ofNullable(found.get());
  }

  private void attempt(Set<Integer> shards, Read read, CompletableFuture<Reply> result) {
    Consumer<Reply> done =
        reply -> {
          if (reply instanceof Reply.Rows) {
            result.complete(reply);
          } else {
            locations.keySet().removeAll(shards);
            nodes.scheduler.schedule(RETRY_DELAY, () -> result.complete(reply));
          }
        };
    CompletableFuture<?>[] asked =
        shards.stream()
            .filter(shard -> !locations.containsKey(shard))
            .map(this::askLeader)
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(asked)
            .thenRun(
                () -> {
                  if (locations.keySet().containsAll(shards)) {
                    read.begin(
                        replicas, shard -> Objects.requireNonNull(locations.get(shard)), done);
                  } else {
                    done.accept(new Reply.Busy());
                  }
                });
  }

  private CompletableFuture<Boolean> askLeader(int shard) {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    Consumer<Reply> remember =
        reply -> {
          if (reply instanceof Reply.Located(byte[] location)) {
            locations.put(shard, Wire.decode(ShardLocation.class, location));
          }
          answered.complete(true);
        };
    nodes.requests.ask(nodes.leader, new Request.LocateShard(version, shard), remember);
    return answered;
  }
}
