package tessera.frontier;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The results of one partition's latest changes, so that a repeated change is not made again. */
final class DeduplicationLog {
  private static final int KEPT = 1 << 14;

  /** The result of the partition's change with this serial number. */
  record Saved(long serial, long token, long result) {}

  private final int partition;
  private final Map<Long, Long> resultByToken = new HashMap<>();
  private long nextSerial;

  DeduplicationLog(RoundWrites round, int partition) {
    this.partition = partition;
    round
        .receipts()
        .forEachSaved(
            (_, receipt) -> {
              resultByToken.put(receipt.token, receipt.result);
              nextSerial = Math.max(nextSerial, receipt.serial + 1);
            });
  }

  long once(RoundWrites round, long token, LongSupplier change) {
    Long earlier = resultByToken.get(token);
    if (earlier != null) {
      return earlier;
    }
    long result = change.getAsLong();
    long key = FrontierTables.key(partition, (int) (nextSerial % KEPT));
    round.receipts().get(key).ifPresent(oldest -> resultByToken.remove(oldest.token));
    round.receipts().replace(key, new Saved(nextSerial++, token, result));
    resultByToken.put(token, result);
    return result;
  }
}
