package tessera.core.checkpoint;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.core.shuffle.EpochContext;
import tessera.core.store.Manifest;
import tessera.core.store.WorkerStore;
import tessera.core.table.KeptTables;
import tessera.core.table.partition.TablePartition;

/**
 * Restores a survivor's dense tables from its own disk, on one task, while others load the lost
 * partitions. A partition that it has restored whole counts as kept. Whatever it has not reached,
 * or has had any trouble with, is left to the {@link RestoreStep}, which alone reports.
 */
public final class EarlyRestore implements RestoreStep.Target {
  private final EpochContext context;
  private final KeptTables kept;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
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
    context
        .scope()
        .start(
            "restore",
            () -> {
              early.run(new RestoreStep(context, store, early, command), maxBytes);
              early.ended.complete(true);
            });
    return early;
  }

  /** From a task: waits for the partition that it is at. */
  public void stop() {
    stopping = true;
    context.scope().await(ended);
  }

  private void run(RestoreStep reading, long maxBytes) throws IOException {
    long bytes = kept.bytes();
    for (Manifest.Chain chain : reading.chainsHeldBy(context.member().name())) {
      context.scope().checkAborted();
      if (stopping || bytes >= maxBytes) {
        break;
      }
      filling = kept.remake(chain.table(), chain.partition()).orElse(null);
      if (filling != null) {
        if (!reading.tryToRestore(chain)) {
          break;
        }
        bytes += filling.bytes();
        kept.keep(chain.table(), chain.partition(), filling);
      }
    }
    filling = null;
  }

  @Override
  public void restore(int table, int partition, InputStream segment) throws IOException {
    Objects.requireNonNull(filling).restore(segment);
  }

  /** A dense partition can hold only its own keys. */
  @Override
  public void checkKeys(int table, int partition) {}
}
