package tessera.jobs.ledger;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The ledger's right answer, by one plain loop that shares no code with the job. */
public final class LedgerReference {
  private LedgerReference() {}

  /** The output's lines, in the order of their keys. */
  public static List<String> lines(long rounds, long senders, long updates, long keys) {
    Map<Long, Row> rows = new TreeMap<>();
    for (long round = 1; round <= rounds; round++) {
      for (long sender = 0; sender < senders; sender++) {
        for (long update = 0; update < updates; update++) {
          long value = mix(mix(mix(round) + sender) + update) | 1;
          long key = update % 2 == 0 ? update % 3 : Long.remainderUnsigned(mix(value), keys);
          rows.merge(key, new Row(1, value, value, value, value), Row::plus);
        }
      }
    }
    return rows.entrySet().stream().map(row -> row.getKey() + " " + row.getValue().text()).toList();
  }

  private record Row(long count, long sum, long min, long max, long xor) {
    Row plus(Row other) {
      return new Row(
          count + other.count,
          sum + other.sum,
          Math.min(min, other.min),
          Math.max(max, other.max),
          xor ^ other.xor);
    }

    String text() {
      return count + " " + sum + " " + min + " " + max + " " + xor;
    }
  }

  private static long mix(long bits) {
    long mixed = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
