package tessera.frontier;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.frontier.protocol.QueueName;

/**
 * Everything that a frontier saves. The upper half of a key places it; see {@link KeySpace} and
 * {@link RoundWrites}.
 *
 * @param open opens the tables for one round
 * @param formerKeys the spellings under which hosts had queues before the {@link Conversion}, each
 *     placed with its host
 * @param transfers by receiver and sender
 */
record FrontierTables(
    Function<Partition, RoundWrites> open,
    FormerQueues formerQueues,
    ObjectTable<QueueName, Boolean> formerKeys,
    ObjectTable<Long, Conversion.Progress> progress,
    ObjectTable<Long, List<QueueTransfer>> transfers) {

  /** What holds for every queue. Each partition has a copy. */
  record Settings(boolean active, long delaySeconds) {
    static final Settings INITIAL = new Settings(true, 1);
  }

  /** Saved frontiers depend on the order of the tables, so new ones come last. */
  static FrontierTables declare(Tables tables) {
    var urls = table(tables, "urls", Codec.ofRecord(StoredUrl.class));
    var pages = table(tables, "pages", Codec.INTS);
    var dates = table(tables, "dates", Codec.LONG);
    var leases = table(tables, "leases", Codec.ofRecord(Leases.Saved.class));
    var formerQueues = table(tables, "queues", Codec.ofRecord(FormerQueues.Saved.class));
    var settings = table(tables, "settings", Codec.ofRecord(Settings.class));
    var receipts = table(tables, "receipts", Codec.ofRecord(DeduplicationLog.Saved.class));
    var formerLimits = table(tables, "limits", Codec.LONG);
    var formerKeys =
        tables.objects(
            "former keys",
            Codec.ofRecord(QueueName.class),
            Codec.BOOLEAN,
            key -> key.asHost().placement(),
            Partitioner.hash(),
            Boolean::logicalOr,
            Lifetime.JOB);
    var progress = table(tables, "conversion", Codec.ofRecord(Conversion.Progress.class));
    var transfers = table(tables, "transfers", Codec.listOf(Codec.ofRecord(QueueTransfer.class)));
    var tails = table(tables, "tails", Codec.ofRecord(QueueSlots.Tail.class));
    var queueKeys = table(tables, "queue keys", Codec.LONG);
    var queues = table(tables, "named queues", Codec.listOf(Codec.ofRecord(Queue.Saved.class)));
    var crawls = table(tables, "crawls", Codec.ofRecord(Crawl.Saved.class));
    var nodes = table(tables, "nodes", BTree.Node.CODEC);
    var roots = table(tables, "roots", Codec.ofRecord(FrontierPartition.Roots.class));
    Function<Partition, RoundWrites> open =
        partition ->
            new RoundWrites(
                partition.nanoTime(),
                partition.stateRoomBytes(),
                new WriteOverlay<>(partition.of(urls)),
                new WriteOverlay<>(partition.of(pages)),
                new WriteOverlay<>(partition.of(tails)),
                new WriteOverlay<>(partition.of(dates)),
                new WriteOverlay<>(partition.of(leases)),
                new WriteOverlay<>(partition.of(queueKeys)),
                new WriteOverlay<>(partition.of(queues)),
                new WriteOverlay<>(partition.of(crawls)),
                new WriteOverlay<>(partition.of(nodes)),
                new WriteOverlay<>(partition.of(roots)),
                new WriteOverlay<>(partition.of(settings)),
                new WriteOverlay<>(partition.of(receipts)),
                key -> partition.of(formerKeys).get(key).isPresent());
    return new FrontierTables(
        open, new FormerQueues(formerQueues, formerLimits), formerKeys, progress, transfers);
  }

  static long key(int upper, int lower) {
    return (long) upper << 32 | Integer.toUnsignedLong(lower);
  }

  static int upper(long key) {
    return (int) (key >>> 32);
  }

  /**
   * Only one partition writes a key, once a round, so the merge need only keep one value of the
   * two.
   */
  private static <V> ObjectTable<Long, V> table(Tables tables, String name, Codec<V> values) {
    return tables.objects(
        name,
        Codec.LONG,
        values,
        FrontierTables::upper,
        Math::floorMod,
        (one, other) -> Arrays.compare(values.encode(one), values.encode(other)) < 0 ? one : other,
        Lifetime.JOB);
  }
}
