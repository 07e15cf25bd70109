package tessera.frontier;

import java.util.List;
import java.util.function.Predicate;
import tessera.frontier.protocol.QueueName;

/**
 * One partition's write overlays on the {@link FrontierTables} for one round, the monotonic time,
 * and its {@link tessera.api.Partition#stateRoomBytes}. The first six have a queue's number in the
 * upper half of a key, and this in the lower:
 *
 * @param urls by slot: a hash of the URL, or the next number that its queue had free
 * @param pages by page number: a queue's slots in the order of their discovery
 * @param tails by 0: the slots that do not fill a page yet
 * @param dates by slot: when each URL that waits for a date is due
 * @param leases by slot
 * @param queueKeys by 0: the key under which {@code queues} has the queue
 * @param queues by a hash of the name: nearly always one queue
 * @param crawls by id
 * @param nodes by id
 * @param roots one for the partition
 * @param settings one for the partition
 * @param receipts by a count that wraps round
 * @param isFormerKey whether the {@link Conversion} has recorded a spelling of one of this
 *     partition's hosts
 */
record RoundWrites(
    long nanos,
    long stateRoomBytes,
    WriteOverlay<StoredUrl> urls,
    WriteOverlay<int[]> pages,
    WriteOverlay<QueueSlots.Tail> tails,
    WriteOverlay<Long> dates,
    WriteOverlay<Leases.Saved> leases,
    WriteOverlay<Long> queueKeys,
    WriteOverlay<List<Queue.Saved>> queues,
    WriteOverlay<Crawl.Saved> crawls,
    WriteOverlay<BTree.Node> nodes,
    WriteOverlay<FrontierPartition.Roots> roots,
    WriteOverlay<FrontierTables.Settings> settings,
    WriteOverlay<DeduplicationLog.Saved> receipts,
    Predicate<QueueName> isFormerKey) {

  /** The part of the room that is for crawls. Leases have the rest. */
  long crawlRoomBytes() {
    return stateRoomBytes / 4;
  }

  void flush() {
    List.of(
            urls, pages, tails, dates, leases, queueKeys, queues, crawls, nodes, roots, settings,
            receipts)
        .forEach(WriteOverlay::flush);
  }
}
