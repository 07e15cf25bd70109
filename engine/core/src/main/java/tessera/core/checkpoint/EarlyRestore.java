package tessera.core.checkpoint;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tessera.core.shuffle.EpochContext;
import tessera.core.store.Manifest;
import tessera.core.store.WorkerStore;
import tessera.core.table.KeptTables;
import tessera.core.table.partition.TablePartition;

/**
 * The part of a restore that needs no input, beside the load of the lost partitions. One task
 * restores a survivor's dense tables from its own disk, and those then count as kept. Another
 * fetches other segments, such as those of adopted partitions. Whatever they have not reached, or
 * have had any trouble with, is left to the {@link RestoreStep}, which alone reports.
 */
public final class EarlyRestore implements RestoreStep.Target {
  /** Of the room for tables, fetched segments may take this fraction. */
  private static final int FETCHED_FRACTION = 8;

  private final EpochContext context;
  private final KeptTables kept;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private final Map<Manifest.Segment, byte[]> fetched = new ConcurrentHashMap<>();
  private volatile boolean stopping;
  private @Nullable TablePartition filling;

  private EarlyRestore(EpochContext context, KeptTables kept) {
    this.context = context;
    this.kept = kept;
  }

  /**
   * It has the kept tables to itself until {@link #stop} returns, or the epoch has ended.
   *
   * @param command of a {@link RestorePlan}, with whole chains
   * @param maxBytes it stops once the kept tables take so much
   */
  public static EarlyRestore start(
      EpochContext context, WorkerStore store, KeptTables kept, byte[] command, long maxBytes) {
    EarlyRestore early = new EarlyRestore(context, kept);
    RestoreStep reading = new RestoreStep(context, store, early, command);
    List<Manifest.Chain> own = new ArrayList<>();
    List<Manifest.Segment> others = new ArrayList<>();
    for (Manifest.Chain chain : reading.chains()) {
      if (kept.canRemake(chain.table(), chain.partition())
          && reading.isOn(context.member().name(), chain)) {
        own.add(chain);
      } else {
        // A store that fails ends the epoch, and only the step can say why.
        chain.segments().stream().filter(each -> !reading.isShared(each)).forEach(others::add);
      }
    }
    context
        .scope()
        .start("restore", () -> early.fetch(reading, others, maxBytes / FETCHED_FRACTION));
    context.scope().start("restore", () -> early.restore(reading, own, maxBytes));
    return early;
  }

  /**
   * From a task: waits for the partition that it is at, and returns the segments that have come.
   */
  public Map<Manifest.Segment, byte[]> stop() {
    stopping = true;
    context.scope().await(ended);
    return Map.copyOf(fetched);
  }

  private void fetch(RestoreStep reading, List<Manifest.Segment> segments, long maxBytes)
      throws IOException {
    long bytes = 0;
    for (Manifest.Segment segment : segments) {
      bytes += segment.bytes();
      Optional<byte[]> found =
          stopping || bytes > maxBytes ? Optional.empty() : reading.tryToRead(segment);
      if (found.isEmpty()) {
        return;
      }
      fetched.put(segment, found.get());
    }
  }

  private void restore(RestoreStep reading, List<Manifest.Chain> chains, long maxBytes)
      throws IOException {
    long bytes = kept.bytes();
    for (Manifest.Chain chain : chains) {
      context.scope().checkAborted();
      if (stopping || bytes >= maxBytes) {
        break;
      }
      filling = kept.remake(chain.table(), chain.partition());
      if (!reading.tryToRestore(chain)) {
        break;
      }
      bytes += filling.bytes();
      kept.keep(chain.table(), chain.partition(), filling);
    }
    filling = null;
    ended.complete(true);
  }

  @Override
  public boolean lacks(int table, int partition) {
    return !kept.has(table, partition);
  }

  @Override
  public void restore(int table, int partition, InputStream segment) throws IOException {
    Objects.requireNonNull(filling).restore(segment);
  }

  /** A dense partition can hold only its own keys. */
  @Override
  public void checkKeys(int table, int partition) {}
}
