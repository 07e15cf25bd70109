package tessera.engine.table.access;

import tessera.engine.table.NumberTable;
import tessera.engine.table.Parcels;
import tessera.engine.table.primitive.Bytes;
import tessera.engine.table.primitive.Fold;
import tessera.engine.table.primitive.LongMap;

/**
 * Combines one lane's updates to a table. They gather in a small batch, then merge into {@link
 * KeyBlocks} or, failing that, a map that grows to a limit. They leave when room runs out or the
 * round's kernels have all run.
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
  private final KeyBlocks blocks;
  private final Departures leavingUpdates;
  private final Departures leavingRemovals;
  private final byte[] batch;
  private final Handover handover = new Handover();
  private int batched;
  private int dice;

  NumberUpdates(NumberTable table, Outbox outbox, long maxBytes) {
    this.table = table;
    this.outbox = outbox;
    fold = table.fold();
    entryBytes = (1 + table.width()) * Long.BYTES;
    maxEntries = LongMap.entriesWithin(maxBytes, table.width());
    updates = new LongMap(LongMap.Use.COMBINING, table.width());
    leavingUpdates = new Departures(table, outbox, Parcels.Kind.UPDATES);
    leavingRemovals = new Departures(table, outbox, Parcels.Kind.REMOVALS);
    blocks = new KeyBlocks(fold, maxBytes, leavingUpdates::add);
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
      handover.begin();
      leavingRemovals.drain(removals);
      handover.end();
    }
    removals.add(key);
  }

  private void combine() {
    outbox.lane().checkAborted();
    handover.begin();
    int count = batched / entryBytes;
    if (count > 0) {
      // Not a fixed place in the batch, which would fall into step with the kernel's own loops.
      dice = dice * 1_664_525 + 1_013_904_223;
      table.sample().add(Bytes.getLong(batch, (dice >>> 16) % count * entryBytes), count);
    }
    if (fold.isExact()) {
      table.addMagnitude(magnitudeOfBatch());
    }
    batched = 0;
    if (table.width() == 1 && count > 0) {
      count = blocks.absorb(batch, count);
    }
    if (updates.size() + count > maxEntries) {
      leavingUpdates.drain(updates);
    }
    updates.mergeAll(batch, 0, count, fold);
    handover.end();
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

  @Override
  public void endRound() {
    combine();
    if (table.width() == 1) {
      drainThroughBlocks();
    } else {
      leavingUpdates.drain(updates);
    }
    leavingUpdates.send();
    updates.endRound();
    leavingRemovals.drain(removals);
    leavingRemovals.send();
    removals.endRound();
  }

  /** A key's first updates may be in the map and its later ones in a block. It leaves once. */
  private void drainThroughBlocks() {
    long[] slots = updates.slots();
    for (int at = updates.firstFrom(0); at >= 0; at = updates.after(at)) {
      if (!blocks.take(slots[at], slots[at + 1])) {
        leavingUpdates.add(slots[at], slots[at + 1]);
      }
    }
    blocks.endRound(outbox.senderHash());
  }

  @Override
  public long bytes() {
    return blocks.bytes()
        + updates.bytes()
        + leavingUpdates.bytes()
        + removals.bytes()
        + leavingRemovals.bytes();
  }
}
