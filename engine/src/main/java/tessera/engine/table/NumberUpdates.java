package tessera.engine.table;

/**
 * Combines one lane's updates to a table. They gather in a small batch, merge into a map that grows
 * to a limit, and leave when that is full or the round's kernels have all run.
 */
public final class NumberUpdates implements TableAccess {
  private static final int BATCH_BYTES = 8 << 10;

  private final NumberTable table;
  private final Outbox outbox;
  private final Fold fold;
  private final int entryBytes;
  private final int maxEntries;
  private final LongMap updates;
  private final LongMap removals = new LongMap(LongMap.Use.COMBINING, 0);
  private final byte[] batch;
  private int batched;

  public NumberUpdates(NumberTable table, Outbox outbox, long maxBytes) {
    this.table = table;
    this.outbox = outbox;
    fold = table.fold();
    entryBytes = (1 + table.width()) * Long.BYTES;
    maxEntries = LongMap.entriesWithin(maxBytes, table.width());
    updates = new LongMap(LongMap.Use.COMBINING, table.width());
    batch = new byte[Math.clamp(BATCH_BYTES / entryBytes, 1, maxEntries / 4) * entryBytes];
  }

  /** Updates a value of one element. */
  public void update(long key, long bits) {
    int at = batched;
    Bytes.putLong(batch, at, key);
    Bytes.putLong(batch, at + Long.BYTES, bits);
    batched = at + 2 * Long.BYTES;
    if (batched == batch.length) {
      combine();
    }
  }

  /** Updates a vector, which has the table's width. */
  public void update(long key, double[] value) {
    Bytes.putLong(batch, batched, key);
    for (int i = 0; i < value.length; i++) {
      Bytes.putLong(batch, batched + (1 + i) * Long.BYTES, fold.toBits(value[i]));
    }
    batched += entryBytes;
    if (batched == batch.length) {
      combine();
    }
  }

  public void remove(long key) {
    if (removals.size() >= maxEntries) {
      send(removals, 0, Parcels.Kind.REMOVALS);
    }
    removals.add(key);
  }

  private void combine() {
    outbox.lane().checkAborted();
    int count = batched / entryBytes;
    if (fold.isExact()) {
      table.addMagnitude(magnitudeOfBatch());
    }
    batched = 0;
    if (updates.size() + count > maxEntries) {
      send(updates, table.width(), Parcels.Kind.UPDATES);
    }
    updates.mergeAll(batch, 0, count, fold);
  }

  /** A vector counts as its largest element. */
  private long magnitudeOfBatch() {
    long total = 0;
    for (int entry = 0; entry < batched; entry += entryBytes) {
      long largest = Math.abs(Bytes.getLong(batch, entry + Long.BYTES));
      for (int at = 2 * Long.BYTES; at < entryBytes; at += Long.BYTES) {
        largest = Math.max(largest, Math.abs(Bytes.getLong(batch, entry + at)));
      }
      total = Fold.addMagnitudes(total, largest);
    }
    return total;
  }

  private void send(LongMap map, int width, Parcels.Kind kind) {
    if (map.size() > 0) {
      outbox.sorter().send(map, width, table, kind);
      map.clear();
    }
  }

  @Override
  public void endRound() {
    combine();
    send(updates, table.width(), Parcels.Kind.UPDATES);
    send(removals, 0, Parcels.Kind.REMOVALS);
    updates.endRound();
    removals.endRound();
  }

  @Override
  public long bytes() {
    return updates.bytes() + removals.bytes() + batch.length;
  }
}
