package tessera.frontier;

import java.util.Arrays;
import java.util.function.Function;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.frontier.protocol.QueueName;

/**
 * Everything that a frontier saves. A key's upper half is a queue's number, or a partition's, and
 * places it. Its lower half is given with each table, in {@link RoundWrites}.
 *
 * @param open opens the tables for one round
 * @param formerKeys the spellings under which hosts had queues before the {@link Conversion}, each
 *     placed with its host
 */
record FrontierTables(
    Function<Partition, RoundWrites> open, ObjectTable<QueueName, Boolean> formerKeys) {

  /** What holds for every queue. Each partition has a copy. */
  record Settings(boolean active, long delaySeconds) {
    static final Settings INITIAL = new Settings(true, 1);
  }

  static FrontierTables declare(Tables tables) {
    var urls = table(tables, "urls", Codec.ofRecord(StoredUrl.class));
    var pages = table(tables, "pages", Codec.INTS);
    var dates = table(tables, "dates", Codec.LONG);
    var leases = table(tables, "leases", Codec.ofRecord(Leases.Saved.class));
    var queues = table(tables, "queues", Codec.ofRecord(Queue.Saved.class));
    var settings = table(tables, "settings", Codec.ofRecord(Settings.class));
    var receipts = table(tables, "receipts", Codec.ofRecord(DeduplicationLog.Saved.class));
    var limits = table(tables, "limits", Codec.LONG);
    var formerKeys =
        tables.objects(
            "former keys",
            Codec.ofRecord(QueueName.class),
            Codec.BOOLEAN,
            key -> key.asHost().placement(),
            Partitioner.hash(),
            Boolean::logicalOr,
            Lifetime.JOB);
    Function<Partition, RoundWrites> open =
        partition ->
            new RoundWrites(
                partition.nanoTime(),
                new WriteOverlay<>(partition.of(urls)),
                new WriteOverlay<>(partition.of(pages)),
                new WriteOverlay<>(partition.of(dates)),
                new WriteOverlay<>(partition.of(leases)),
                new WriteOverlay<>(partition.of(queues)),
                new WriteOverlay<>(partition.of(settings)),
                new WriteOverlay<>(partition.of(receipts)),
                new WriteOverlay<>(partition.of(limits)),
                key -> partition.of(formerKeys).get(key).isPresent());
    return new FrontierTables(open, formerKeys);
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
  static <V> ObjectTable<Long, V> table(Tables tables, String name, Codec<V> values) {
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
