package tessera.core.kernel.published;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.PublishedInput;
import tessera.api.Row;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.published.LookupBatch;
import tessera.core.published.ShardReader;
import tessera.core.published.ShardReader.Nodes;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.protocol.Failure;
import tessera.protocol.Placement;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;
import tessera.protocol.rows.EncodedRow;
import tessera.protocol.rows.KeyList;
import tessera.protocol.rows.TableLayout;

/** A published table as a job's input. Loading only tells the executors which version to read. */
final class PublishedInputTable implements KernelInput {
  /** How long a read is tried before the kernel is told. Clients are waiting for a serving job. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final Duration SERVING_PATIENCE = Duration.ofSeconds(3);

  private final PublishedInput input;
  private volatile @Nullable Nodes nodes;
  private volatile Optional<TableReader> reader = Optional.empty();

  PublishedInputTable(PublishedInput input) {
    this.input = input;
  }

  @Override
  public boolean followsLatest() {
    return input.mode() == PublishedInput.Mode.LATEST;
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) {
    Steps.OpenedTable opened = steps.openTable(input.table(), followsLatest());
    Optional<TableInfo> table = opened.table();
    if (table.isEmpty() && opened.version() > 0) {
      throw new Failure.Expected(
          "version %d of the table %s, which the job reads, is gone; run the job anew. To keep a serving job's updates, back it up and restore it"
              .formatted(opened.version(), input.table()));
    } else if (table.isEmpty() && input.mode() == PublishedInput.Mode.REQUIRED) {
      throw new BadInputException(
          TableInfo.noSuchTable(input.table())
              + ". A job that is run without --cluster gets a new cluster, which has no tables");
    }
    // The program may have used the number, and must replay as it first ran.
    Optional<Long> first = recorded.map(loaded -> loaded.counts().get("table_version"));
    long version = table.isEmpty() ? 0 : first.orElse(opened.version());
    steps.run(
        Wire.encode(Steps.OpenedTable.class, new Steps.OpenedTable(table, version)), Map.of());
    return new Loaded(followsLatest() ? Map.of() : Map.of("table_version", version), new byte[0]);
  }

  @Override
  public void connect(Nodes epoch) {
    nodes = epoch;
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    Steps.OpenedTable opened = Wire.decode(Steps.OpenedTable.class, common);
    reader =
        opened
            .table()
            .map(info -> new TableReader(info, opened.version(), Objects.requireNonNull(nodes)));
    return Step.reporting(Boolean.class, true, Boolean::logicalAnd);
  }

  @Override
  public long version() {
    return reader.map(each -> each.version).orElse(0L);
  }

  @Override
  public void scanAll(KernelRun run, Consumer<Object> visitor) {
    reader.ifPresent(each -> each.scan(0, 1, run.thread(), visitor::accept));
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return run -> new View(reader, run, placement.partitions());
  }

  @Override
  public long bytes() {
    return 0;
  }

  @Override
  public String name() {
    return input.name();
  }

  private record View(Optional<TableReader> reader, KernelRun run, int partitions)
      implements PublishedInput.View {
    @Override
    public long version() {
      return reader.map(each -> each.version).orElse(0L);
    }

    @Override
    public List<Row.Type> columns() {
      return reader.map(each -> each.table.columns()).orElse(List.of());
    }

    @Override
    public void forEach(Consumer<Row> visitor) {
      run.checkRunning();
      reader.ifPresent(each -> each.scan(run.partition(), partitions, run.thread(), visitor));
    }

    @Override
    public List<Optional<Row>> getAll(long[] keys) {
      return lookUp(Arrays.stream(keys).boxed().toList());
    }

    @Override
    public List<Optional<Row>> getAll(List<String> keys) {
      return lookUp(keys);
    }

    private List<Optional<Row>> lookUp(List<?> keys) {
      run.checkRunning();
      return reader
          .map(each -> each.lookUp(keys, run.thread()))
          .orElseGet(() -> keys.stream().map(_ -> Optional.<Row>empty()).toList());
    }
  }

  /** Reads one version of a table for an executor's kernels. */
  private final class TableReader {
    private final TableInfo table;
    private final long version;
    private final ShardReader files;

    TableReader(TableInfo table, long version, Nodes nodes) {
      this.version = version;
      this.table = table;
      files =
          new ShardReader(nodes, table.version(), followsLatest() ? SERVING_PATIENCE : PATIENCE);
    }

    /** Visits the rows whose hashes are in one of so many equal ranges. */
    void scan(int partition, int partitions, TaskThread thread, Consumer<Row> visitor) {
      long first = TableLayout.startOf(partition, partitions);
      long last = TableLayout.startOf(partition + 1, partitions) - 1;
      int shards = table.shards().size();
      int firstShard = TableLayout.partOf(first, shards);
      int lastShard = TableLayout.partOf(last, shards);
      for (int shard = firstShard; shard <= lastShard; shard++) {
        int segments = table.shards().get(shard).segments();
        long from = shard == firstShard ? TableLayout.within(first, shards) : 0;
        long to = shard == lastShard ? TableLayout.within(last, shards) : -1L;
        for (int segment = TableLayout.partOf(from, segments);
            segment <= TableLayout.partOf(to, segments);
            segment++) {
          EncodedRow.forEach(
              table.columns(),
              readSegment(shard, segment, thread),
              row -> {
                if (TableLayout.partOf(row.hash(), partitions) == partition) {
                  visitor.accept(row);
                }
              });
        }
      }
    }

    private byte[] readSegment(int shard, int segment, TaskThread thread) {
      return read(
          Set.of(shard),
          (replicas, located, done) ->
              replicas.readRows(located.apply(shard), segment, Integer.MAX_VALUE, done),
          thread);
    }

    List<Optional<Row>> lookUp(List<?> keys, TaskThread thread) {
      List<Optional<Row>> rows = new ArrayList<>(keys.size());
      for (KeyList some : KeyList.split(table, keys)) {
        LookupBatch batch = new LookupBatch(table, some.keys());
        byte[] values =
            read(
                batch.shards(),
                (replicas, located, done) -> replicas.lookUp(batch, located, done),
                thread);
        rows.addAll(some.rows(values));
      }
      return rows;
    }

    private byte[] read(Set<Integer> shards, ShardReader.Read read, TaskThread thread) {
      // Through the thread, so that the wait does not count as computing.
      return files
          .read(shards, read, thread::await)
          .orElseThrow(
              () ->
                  new PublishedInput.Unavailable(
                      "no good copy of part of the published table "
                          + table.name()
                          + " is within reach"));
    }
  }
}
