package tessera.frontier;

import java.util.Arrays;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.ObjectTable;
import tessera.api.Tables;

/**
 * Everything that a frontier saves. A key's upper half is a queue's number, or a partition's, and
 * places it. Its lower half is given with each table.
 *
 * @param urls by slot: a hash of the URL, or the next number that its queue had free
 * @param pages by page number: a queue's slots in the order of their discovery
 * @param dates by slot: when each URL that waits for a date is due
 * @param leases by slot
 * @param queues by 0
 * @param settings by 0
 * @param receipts by a count that wraps round
 * @param limits by 0: the limit of each queue that has one
 */
record FrontierTables(
    ObjectTable<Long, StoredUrl> urls,
    ObjectTable<Long, int[]> pages,
    ObjectTable<Long, Long> dates,
    ObjectTable<Long, Leases.Saved> leases,
    ObjectTable<Long, Queue.Saved> queues,
    ObjectTable<Long, Settings> settings,
    ObjectTable<Long, DeduplicationLog.Saved> receipts,
    ObjectTable<Long, Long> limits) {

  /** What holds for every queue. Each partition has a copy. */
  record Settings(boolean active, long delaySeconds) {
    static final Settings INITIAL = new Settings(true, 1);
  }

  static FrontierTables declare(Tables tables) {
    return new FrontierTables(
        table(tables, "urls", Codec.ofRecord(StoredUrl.class)),
        table(tables, "pages", Codec.INTS),
        table(tables, "dates", Codec.LONG),
        table(tables, "leases", Codec.ofRecord(Leases.Saved.class)),
        table(tables, "queues", Codec.ofRecord(Queue.Saved.class)),
        table(tables, "settings", Codec.ofRecord(Settings.class)),
        table(tables, "receipts", Codec.ofRecord(DeduplicationLog.Saved.class)),
        table(tables, "limits", Codec.LONG));
  }

  static long key(int upper, int lower) {
    return (long) upper << 32 | Integer.toUnsignedLong(lower);
  }

  static int upper(long key) {
    return (int) (key >>> 32);
  }

  /**
   * Only the owner writes a key, once a round, so the merge need only keep one value of the two.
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
