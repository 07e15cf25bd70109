package tessera.core.published;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tessera.core.rpc.RequestClient;
import tessera.core.store.Manifest;
import tessera.internal.ByteSink;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;
import tessera.protocol.spi.Scheduler;

/**
 * Reads shards from their holders. It asks the holder with the fewest unanswered reads, and the
 * next one if that fails or is late (a hedged request: Dean and Barroso, "The Tail at Scale").
 * Files never change, so any holder's answer is right. Runs on the event loop.
 *
 * <p>A read ends with {@link Reply.Rows}, or with {@link Reply.Busy} if no holder could answer.
 */
public final class ShardClient {
  private static final Duration LOOKUP_PATIENCE = Duration.ofMillis(50);
  private static final int PATIENCE_NANOS_PER_PROBE_BYTE = 1000;
  private static final Duration SCAN_PATIENCE = Duration.ofSeconds(1);

  /** A holder reads its keys one by one, and has 5 s for a request. This allows for 20 ms a key. */
  private static final int KEYS_PER_READ = 256;

  private final Scheduler scheduler;
  private final RequestClient requestClient;
  private final BiConsumer<String, SavedFileName> onBadCopy;
  private final Map<String, Integer> unanswered = new HashMap<>();

  /** {@code onBadCopy} is given the address of a holder whose copy is missing or damaged. */
  public ShardClient(
      Scheduler scheduler,
      RequestClient requestClient,
      BiConsumer<String, SavedFileName> onBadCopy) {
    this.scheduler = scheduler;
    this.requestClient = requestClient;
    this.onBadCopy = onBadCopy;
  }

  /** Reads a segment's first rows. */
  public void readRows(ShardLocation shard, int segment, int maxRows, Consumer<Reply> done) {
    ShardRead read = new ShardRead.Rows(shard.dataset(), shard.segments().get(segment), maxRows);
    new Read(shard, read, SCAN_PATIENCE, done).askNext();
  }

  /** Reads all the bytes of a segment. */
  public void readSegment(ShardLocation shard, int segment, Consumer<Reply> done) {
    ShardRead read = new ShardRead.Whole(shard.dataset(), shard.segments().get(segment));
    new Read(shard, read, SCAN_PATIENCE, done).askNext();
  }

  /** Reads a range that lies within the shard's segments, taken end to end. */
  public void readRange(ShardLocation shard, Request.ReadKept range, Consumer<Reply> done) {
    List<Manifest.Segment> touched = new ArrayList<>();
    long skipped = range.offset();
    long start = 0;
    for (Manifest.Segment segment : shard.segments()) {
      if (start + segment.bytes() <= range.offset()) {
        skipped -= segment.bytes();
      } else if (start < range.offset() + range.length()) {
        touched.add(segment);
      }
      start += segment.bytes();
    }
    ShardRead read =
        new ShardRead.Range(shard.dataset(), touched, skipped, range.length(), range.checksum());
    new Read(shard, read, LOOKUP_PATIENCE, done).askNext();
  }

  /** Looks the keys up in all their shards at once. */
  public void lookUp(
      LookupBatch batch, IntFunction<ShardLocation> locations, Consumer<Reply> done) {
    if (batch.shards().isEmpty()) {
      done.accept(new Reply.Rows(new byte[0]));
    }
    Map<Integer, Reply> replies = new TreeMap<>();
    for (int shard : batch.shards()) {
      Consumer<Reply> gather =
          reply -> {
            replies.put(shard, reply);
            if (replies.size() == batch.shards().size()) {
              done.accept(batch.join(replies));
            }
          };
      new ShardLookup(batch, shard, locations.apply(shard), gather).readFrom(0);
    }
  }

  /** The keys of one shard, in one read after another, so that any number of them can be read. */
  private final class ShardLookup {
    private final LookupBatch batch;
    private final int shard;
    private final ShardLocation location;
    private final Consumer<Reply> done;
    private final ByteSink values = new ByteSink(64);

    ShardLookup(LookupBatch batch, int shard, ShardLocation location, Consumer<Reply> done) {
      this.batch = batch;
      this.shard = shard;
      this.location = location;
      this.done = done;
    }

    void readFrom(int from) {
      int to = Math.min(batch.keysIn(shard), from + KEYS_PER_READ);
      ShardRead.Keys read = batch.readOf(shard, location, from, to);
      Duration patience =
          LOOKUP_PATIENCE.plusNanos((long) PATIENCE_NANOS_PER_PROBE_BYTE * read.probes().length);
      new Read(location, read, patience, reply -> answered(to, reply)).askNext();
    }

    private void answered(int to, Reply reply) {
      if (!(reply instanceof Reply.Rows(byte[] more))) {
        done.accept(reply);
        return;
      }
      values.write(more, 0, more.length);
      if (to < batch.keysIn(shard)) {
        readFrom(to);
      } else {
        done.accept(new Reply.Rows(values.toArray()));
      }
    }
  }

  /** One read, until a holder has answered it or all have failed. */
  private final class Read {
    private final SavedFileName file;
    private final Duration patience;
    private final Queue<String> untried = new ArrayDeque<>();
    // Cleared at the end, so that timers and late answers keep no bytes alive.
    private @Nullable Request request;
    private @Nullable Consumer<Reply> done;
    private int open;

    Read(ShardLocation shard, ShardRead read, Duration patience, Consumer<Reply> done) {
      this.patience = patience;
      this.done = done;
      file = read.file();
      request = new Request.ReadShard(Wire.encode(ShardRead.class, read));
      shard.addresses().stream()
          .sorted(Comparator.comparingInt(address -> unanswered.getOrDefault(address, 0)))
          .forEach(untried::add);
    }

    void askNext() {
      if (request == null) {
        return;
      }
      String address = untried.poll();
      if (address == null) {
        if (open == 0) {
          end(new Reply.Busy());
        }
        return;
      }
      open++;
      unanswered.merge(address, 1, Integer::sum);
      requestClient.ask(address, request, reply -> answered(address, reply));
      if (!untried.isEmpty()) {
        scheduler.schedule(patience, this::askNext);
      }
    }

    private void answered(String address, Reply reply) {
      open--;
      unanswered.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
      if (reply instanceof Reply.Rows) {
        end(reply);
        return;
      }
      if (reply instanceof Reply.Refused) {
        onBadCopy.accept(address, file);
      }
      askNext();
    }

    private void end(Reply reply) {
      Consumer<Reply> waiting = done;
      done = null;
      request = null;
      if (waiting != null) {
        waiting.accept(reply);
      }
    }
  }
}
