package tessera.frontier;

import java.util.List;
import java.util.function.Predicate;
import tessera.frontier.protocol.QueueName;

/**
 * One partition's write overlays on the {@link FrontierTables} for one round, and the monotonic
 * time. These are the lower halves of the keys:
 *
 * @param urls by slot: a hash of the URL, or the next number that its queue had free
 * @param pages by page number: a queue's slots in the order of their discovery
 * @param dates by slot: when each URL that waits for a date is due
 * @param leases by slot
 * @param queues by 0
 * @param settings by 0
 * @param receipts by a count that wraps round
 * @param limits by 0: the limit of each queue that has one
 * @param isFormerKey whether the {@link Conversion} has recorded a spelling of one of this
 *     partition's hosts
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
    WriteOverlay<Long> limits,
    Predicate<QueueName> isFormerKey) {

  void flush() {
    List.of(urls, pages, dates, leases, queues, settings, receipts, limits)
        .forEach(WriteOverlay::flush);
  }
}
