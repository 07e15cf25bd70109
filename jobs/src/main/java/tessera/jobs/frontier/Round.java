package tessera.jobs.frontier;

import java.util.List;
import tessera.api.Partition;

/** One partition's drafts of the {@link FrontierTables} for one round, and the monotonic time. */
record Round(
    long nanos,
    Draft<StoredUrl> urls,
    Draft<int[]> pages,
    Draft<Long> dates,
    Draft<Leases.Saved> leases,
    Draft<Queue.Saved> queues,
    Draft<FrontierTables.Settings> settings,
    Draft<Receipts.Saved> receipts) {

  static Round of(FrontierTables tables, Partition partition) {
    return new Round(
        partition.nanoTime(),
        new Draft<>(partition.of(tables.urls())),
        new Draft<>(partition.of(tables.pages())),
        new Draft<>(partition.of(tables.dates())),
        new Draft<>(partition.of(tables.leases())),
        new Draft<>(partition.of(tables.queues())),
        new Draft<>(partition.of(tables.settings())),
        new Draft<>(partition.of(tables.receipts())));
  }

  void flush() {
    List.of(urls, pages, dates, leases, queues, settings, receipts).forEach(Draft::flush);
  }
}
