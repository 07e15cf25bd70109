package tessera.core.table;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import tessera.api.DoubleTable;
import tessera.api.Input;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.Mailbox;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
import tessera.api.RowTable;
import tessera.api.State;
import tessera.api.Table;
import tessera.core.table.dense.DenseKeys;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.log.HashedPartition;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.RowFormat;
import tessera.protocol.Placement;

/** All of a job's changing tables on one worker, each held as its declaration calls for. */
public final class OwnedTables {
  private static final int READS_HEAP_FRACTION = 16;

  private final Placement placement;
  private final int worker;
  private final Function<Input<?>, KeyRanges> ranges;
  private final List<OwnedTable<?>> tables;
  private final SharedReads sharedReads;
  private final KeptTables kept;

  /** Empty tables. */
  public OwnedTables(
      List<Table> declared, Placement placement, int worker, Function<Input<?>, KeyRanges> ranges) {
    this(declared, placement, worker, ranges, new KeptTables(/* undoable= */ false));
  }

  /** Tables of the partitions that were kept, and of empty ones, which are kept from now on. */
  public OwnedTables(
      List<Table> declared,
      Placement placement,
      int worker,
      Function<Input<?>, KeyRanges> ranges,
      KeptTables kept) {
    this.kept = kept;
    this.placement = placement;
    this.worker = worker;
    this.ranges = ranges;
    kept.memory()
        .resize(
            placement.machines().get(worker).heapBytes(), placement.partitionsOf(worker).length);
    tables = declared.stream().<OwnedTable<?>>map(this::hold).toList();
    sharedReads =
        new SharedReads(
            placement.machines().get(worker).heapBytes() / READS_HEAP_FRACTION,
            (int) declared.stream().filter(RowTable.class::isInstance).count());
  }

  public SharedReads sharedReads() {
    return sharedReads;
  }

  /** The tables, by index. */
  public List<OwnedTable<?>> all() {
    return tables;
  }

  public NumberTable numbers(Table table) {
    return (NumberTable) tables.get(table.index());
  }

  @SuppressWarnings("unchecked") // It was made from this very handle.
  public <K, V> EncodedTable<K, V> objects(ObjectTable<K, V> table) {
    return (EncodedTable<K, V>) tables.get(table.index());
  }

  public MailTable mail(Mailbox mailbox) {
    return (MailTable) tables.get(mailbox.index());
  }

  @SuppressWarnings("unchecked") // It was made from this very handle.
  public <T> StateTable<T> state(State<T> state) {
    return (StateTable<T>) tables.get(state.index());
  }

  private OwnedTable<?> hold(Table table) {
    return switch (table) {
      case Mailbox mailbox ->
          new MailTable(mailbox, partitionerOf(mailbox.keys()), placement, worker, kept);
      case LongTable _, DoubleTable _, RowTable<?> _ ->
          hold(table, RowFormat.of(table).orElseThrow());
      case State<?> state -> new StateTable<>(state, placement, worker, kept);
      case ObjectTable<?, ?> objects ->
          new EncodedTable<>(objects, partitionerOf(objects.keys()), placement, worker, kept);
    };
  }

  private NumberTable hold(Table table, RowFormat<?> format) {
    Merger merger = format.merger();
    int width = format.width();
    long heapShare = OwnedTable.heapShare(placement, worker);
    IntFunction<NumberPartition> make =
        partition -> {
          if (table.keys() instanceof Keys.Dense(Input<?> input)) {
            DenseKeys keys = ranges.apply(input).keysOf(partition);
            return kept.<DensePartition>takeRemakable(
                table.index(),
                partition,
                held -> held.hasKeys(keys),
                () -> new DensePartition(table.name(), keys, merger, width, table.lifetime()));
          }
          return kept.take(
              table.index(),
              partition,
              _ -> true,
              () ->
                  new HashedPartition(
                      merger, width, table.lifetime(), heapShare, kept.memory(), kept.code()));
        };
    return new NumberTable(table, format, partitionerOf(table.keys()), placement, worker, make);
  }

  private Partitioner partitionerOf(Keys keys) {
    return switch (keys) {
      case Partitioner own -> own;
      case Keys.Dense dense -> colocatedWith(dense.input());
      case Keys.Colocated colocated -> colocatedWith(colocated.input());
    };
  }

  private Partitioner colocatedWith(Input<?> input) {
    KeyRanges keys = ranges.apply(input);
    return (key, _) -> keys.partitionOf(key);
  }
}
