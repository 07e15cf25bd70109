package tessera.server.metadata;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import tessera.core.spi.MetadataStore;

/**
 * The core's end of a term. Writes that arrive while one is under way go together in the next
 * request, so a write waits for at most two round trips however many there are.
 */
record QueuedMetadataStore(
    long term,
    Map<String, byte[]> initial,
    Ensemble ensemble,
    BlockingQueue<Batch> writes,
    AtomicBoolean ended)
    implements MetadataStore {
  /** Keeps a request's paths within ZooKeeper's limit of a megabyte. */
  private static final int MOST_KEYS = 2_000;

  private static final Pattern KEY = Pattern.compile("[A-Za-z0-9-]{1,200}");

  /** Changes to apply atomically, where no value deletes the key, and whom to tell afterwards. */
  record Batch(Map<String, Optional<byte[]>> changes, List<Runnable> done) {}

  QueuedMetadataStore(long term, Map<String, byte[]> initial, Ensemble ensemble) {
    this(
        term,
        Collections.unmodifiableMap(initial),
        ensemble,
        new LinkedBlockingQueue<>(),
        new AtomicBoolean());
  }

  @Override
  public Optional<Copies> copies() {
    return ensemble.copies();
  }

  @Override
  public void write(Map<String, byte[]> puts, Set<String> deletes, Runnable done) {
    Map<String, Optional<byte[]>> changes = new LinkedHashMap<>();
    deletes.forEach(key -> changes.put(key, Optional.empty()));
    puts.forEach((key, value) -> changes.put(key, Optional.of(value)));
    if (changes.size() > MOST_KEYS) {
      throw new IllegalArgumentException("one write changes " + changes.size() + " keys");
    }
    for (String key : changes.keySet()) {
      if (!KEY.matcher(key).matches()) {
        throw new IllegalArgumentException("not a key of the metadata store: " + key);
      }
    }
    if (!ended.get()) {
      writes.add(new Batch(changes, new ArrayList<>(List.of(done))));
    }
  }

  /** The writes that are waiting, as one; empty if none came in time. */
  Optional<Batch> take(Duration patience) throws InterruptedException {
    Batch batch = writes.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
    if (batch == null) {
      return Optional.empty();
    }
    for (Batch next = writes.peek();
        next != null && batch.changes().size() + next.changes().size() <= MOST_KEYS;
        next = writes.peek()) {
      writes.remove();
      batch.changes().putAll(next.changes());
      batch.done().addAll(next.done());
    }
    return Optional.of(batch);
  }

  void end() {
    ended.set(true);
    writes.clear();
  }
}
