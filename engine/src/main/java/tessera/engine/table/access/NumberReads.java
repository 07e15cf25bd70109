package tessera.engine.table.access;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import tessera.engine.table.NumberTable;
import tessera.engine.table.Parcels;
import tessera.engine.table.partition.NumberPartition;
import tessera.engine.table.primitive.Bytes;
import tessera.engine.table.primitive.LongList;
import tessera.engine.table.primitive.LongMap;

/**
 * One lane's reads of a table's frozen version. What other workers answer is kept for the round.
 */
public final class NumberReads implements TableAccess {
  private static final int MAX_ANSWER_BYTES = 48 << 10;

  private final NumberTable table;
  private final Outbox outbox;
  private final OpenQuestions questions;
  private final int maxEntries;

  /** After each key: whether it is present, then its value. */
  private final LongMap cache;

  NumberReads(NumberTable table, Outbox outbox, long maxBytes) {
    this.table = table;
    this.outbox = outbox;
    questions = new OpenQuestions(outbox);
    maxEntries = LongMap.entriesWithin(maxBytes, 1 + table.width());
    cache = new LongMap(LongMap.Use.CACHING, 1 + table.width());
  }

  /** A value of one element. */
  public long get(long key) {
    NumberPartition owned = table.partitionIfOwned(table.partitionOf(key));
    if (owned != null) {
      return owned.get(key);
    }
    int at = fetch(key);
    return cache.slots()[at + 2];
  }

  public void read(long key, long[] into) {
    NumberPartition owned = table.partitionIfOwned(table.partitionOf(key));
    if (owned != null) {
      owned.read(key, into, 0);
    } else {
      int at = fetch(key);
      System.arraycopy(cache.slots(), at + 2, into, 0, table.width());
    }
  }

  public boolean contains(long key) {
    NumberPartition owned = table.partitionIfOwned(table.partitionOf(key));
    if (owned != null) {
      return owned.contains(key);
    }
    int at = fetch(key);
    return cache.slots()[at + 1] != 0;
  }

  private int fetch(long key) {
    int at = cache.find(key);
    if (at >= 0) {
      return at;
    }
    prefetch(key);
    return cache.find(key);
  }

  /** Afterwards all of these keys are at hand, even if earlier ones had to make room. */
  public void prefetch(long... keys) {
    if (cache.size() >= maxEntries) {
      cache.clear();
    }
    Map<Integer, LongList> byOwner = new TreeMap<>();
    LongMap wanted = new LongMap(LongMap.Use.PENDING, 0);
    for (long key : keys) {
      int partition = table.partitionOf(key);
      if (table.partitionIfOwned(partition) == null && cache.find(key) < 0 && wanted.add(key) < 0) {
        byOwner
            .computeIfAbsent(outbox.placement().ownerOf(partition), _ -> new LongList())
            .add(key);
      }
    }
    int most = Math.max(1, MAX_ANSWER_BYTES / table.answerBytesEach());
    byOwner.forEach(
        (owner, list) -> {
          for (int from = 0; from < list.size(); from += most) {
            ask(owner, list, from, Math.min(list.size(), from + most));
          }
        });
    questions.awaitAll();
  }

  private void ask(int owner, LongList keys, int from, int to) {
    ByteBuffer question = OpenQuestions.about(table, (to - from) * Long.BYTES);
    for (int i = from; i < to; i++) {
      question.putLong(keys.get(i));
    }
    questions.ask(
        owner,
        question,
        answer -> {
          int entry = Parcels.skip(answer, (long) (to - from) * table.answerBytesEach());
          for (int i = from; i < to; i++, entry += table.answerBytesEach()) {
            remember(keys.get(i), answer.array(), entry);
          }
        });
  }

  private void remember(long key, byte[] answer, int entry) {
    int added = cache.add(key);
    int at = added < 0 ? ~added : added;
    cache.slots()[at + 1] = answer[entry];
    for (int i = 0; i < table.width(); i++) {
      cache.slots()[at + 2 + i] = Bytes.getLong(answer, entry + 1 + i * Long.BYTES);
    }
  }

  @Override
  public void endRound() {
    cache.endRound();
  }

  @Override
  public long bytes() {
    return cache.bytes();
  }
}
