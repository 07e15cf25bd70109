package tessera.core.table.access;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import tessera.api.ObjectTable;
import tessera.api.Table;
import tessera.core.step.TaskThread;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTables;
import tessera.core.table.WorkerUpdates;
import tessera.protocol.Placement;

/** What one thread keeps for the kernels that it runs: updates being combined, and cached reads. */
public final class ThreadContext {
  /**
   * The blocks of all threads and tables take at most this fraction of the heap; so do their maps,
   * and their caches.
   */
  private static final int HEAP_FRACTION = 12;

  private static final long MAX_NUMBER_BYTES = 256 << 20;

  /** Writes to objects are combined within a core's own cache. */
  private static final long MAX_OBJECT_BYTES = 1 << 20;

  private final OwnedTables tables;
  private final int index;
  private final Outbox outbox;
  private final long numberBytes;
  private final long objectBytes;

  // By table, and made on first use.
  private final Map<Integer, TableAccess> updates = new ConcurrentSkipListMap<>();
  private final Map<Integer, TableAccess> reads = new ConcurrentSkipListMap<>();

  public ThreadContext(OwnedTables tables, Placement placement, int worker, int thread) {
    this.tables = tables;
    index = thread;
    outbox = new Outbox(placement, worker, thread);
    Placement.Machine machine = placement.machines().get(worker);
    long shares = (long) HEAP_FRACTION * Math.max(1, machine.threads() * tables.all().size());
    numberBytes = Math.clamp(machine.heapBytes() / shares, 4 << 10, MAX_NUMBER_BYTES);
    objectBytes = Math.min(numberBytes, MAX_OBJECT_BYTES);
  }

  public void attach(TaskThread thread) {
    outbox.attach(thread);
  }

  public NumberUpdates numberUpdates(Table table) {
    return access(
        updates, table, () -> new NumberUpdates(tables.numbers(table), outbox, numberBytes));
  }

  public NumberReads numberReads(Table table) {
    return access(
        reads,
        table,
        () -> new NumberReads(tables.numbers(table), outbox, pendingReads(), numberBytes));
  }

  public <K, V> ObjectUpdates<K, V> objectUpdates(ObjectTable<K, V> table) {
    return access(
        updates, table, () -> new ObjectUpdates<>(tables.objects(table), outbox, objectBytes));
  }

  public <K, V> ObjectReads<K, V> objectReads(ObjectTable<K, V> table) {
    return access(
        reads,
        table,
        () -> new ObjectReads<>(tables.objects(table), outbox, pendingReads(), numberBytes));
  }

  private PendingReads pendingReads() {
    return new PendingReads(outbox, tables.sharedReads());
  }

  @SuppressWarnings("unchecked") // A table is only ever accessed in the one way that fits it.
  private static <A extends TableAccess> A access(
      Map<Integer, TableAccess> byTable, Table table, Supplier<A> make) {
    return (A) byTable.computeIfAbsent(table.index(), _ -> make.get());
  }

  public void endKernel() {
    updates.values().forEach(TableAccess::endKernel);
  }

  /** Sends the updates that are still held back, through any thread. */
  public void endRound(TaskThread thread) {
    attach(thread);
    updates.values().forEach(TableAccess::endRound);
    tables.all().forEach(table -> table.flush(index, thread));
    reads.values().forEach(TableAccess::endRound);
  }

  /** Sends one stripe of a table's {@link WorkerUpdates}. */
  public void sendCombined(NumberTable table, int stripe, TaskThread thread) {
    attach(thread);
    numberUpdates(table.declaration()).sendCombined(stripe);
  }

  public long bytes(int table) {
    TableAccess sending = updates.get(table);
    TableAccess reading = reads.get(table);
    long shared =
        index == 0 && tables.all().get(table) instanceof NumberTable numbers
            ? numbers.sharedBytes()
            : 0;
    return shared
        + (sending == null ? 0 : sending.bytes())
        + (reading == null ? 0 : reading.bytes());
  }
}
