package tessera.frontier;

import java.util.List;
import tessera.api.Partition;

/**
 * One partition's write overlays on the {@link FrontierTables} for one round, and the monotonic
 * time.
 */
record RoundWrites(
    long nanos,
    WriteOverlay<StoredUrl> urls,
    WriteOverlay<int[]> pages,
    WriteOverlay<Long> dates,
    WriteOverlay<Leases.Saved> leases,
    WriteOverlay<Queue.Saved> queues,
    WriteOverlay<FrontierTables.Settings> settings,
    WriteOverlay<DeduplicationLog.Saved> receipts,
    WriteOverlay<Long> limits) {

  static RoundWrites of(FrontierTables tables, Partition partition) {
    return new RoundWrites(
        partition.nanoTime(),
        new WriteOverlay<>(partition.of(tables.urls())),
        new WriteOverlay<>(partition.of(tables.pages())),
        new WriteOverlay<>(partition.of(tables.dates())),
        new WriteOverlay<>(partition.of(tables.leases())),
        new WriteOverlay<>(partition.of(tables.queues())),
        new WriteOverlay<>(partition.of(tables.settings())),
        new WriteOverlay<>(partition.of(tables.receipts())),
        new WriteOverlay<>(partition.of(tables.limits())));
  }

  void flush() {
    List.of(urls, pages, dates, leases, queues, settings, receipts, limits)
        .forEach(WriteOverlay::flush);
  }
}
