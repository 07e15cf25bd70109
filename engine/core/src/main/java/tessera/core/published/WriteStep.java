package tessera.core.published;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.api.Row;
import tessera.core.checkpoint.CheckpointParticipant;
import tessera.core.input.LocalFile;
import tessera.core.spi.OutputServices;
import tessera.core.step.Snapshot;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.internal.ByteSink;
import tessera.protocol.EpochMessage.SavedFileReport;
import tessera.protocol.EpochPlan;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;
import tessera.protocol.rows.EncodedRow;
import tessera.protocol.rows.TableLayout;

/**
 * Writes a table's files: one shard for each member of the epoch. Every executor sends each of its
 * rows to the member that builds its shard. That member sorts them, and reports once its shard is
 * durable on all its holders.
 */
public final class WriteStep implements Step {
  /** A worker that repairs a file holds one segment in memory. */
  private static final int MAX_SEGMENT_BYTES = 4 << 20;

  /**
   * Segments also follow the exchange's window, which tests shrink so that small tables are cut.
   */
  private static final int WINDOWS_PER_SEGMENT = 8;

  private static final int MIN_SEGMENT_BYTES = 256;

  /** What every executor is told. The dataset names the table's directory on the workers. */
  public record Command(long dataset, List<Row.Type> columns, boolean withParquetCopy) {}

  /** One shard that is durable. Its number is the rank of its writer. */
  public record Written(SavedFileReport file, TableInfo.Shard shard, int maxValueBytes) {}

  /** The step's report, in any order. */
  public record Report(List<Written> shards) {
    public List<Written> inOrder() {
      return shards.stream()
          .sorted(Comparator.comparingInt(each -> each.file.file().writer()))
          .toList();
    }
  }

  private final RowCollector collector;
  private final CheckpointParticipant checkpoints;
  private final Command command;

  private final ShardBuilder builder;
  private final int shards;
  private final RowMessages messages;
  private final OutputServices services;
  private final ParquetCopy copy = new ParquetCopy();

  /** Takes an encoded {@link Command}, once no kernel adds rows any more. */
  public WriteStep(
      RowCollector collector,
      CheckpointParticipant checkpoints,
      OutputServices services,
      byte[] encoded) {
    this.services = services;
    messages = new RowMessages(collector.context.self());
    this.collector = collector;
    this.checkpoints = checkpoints;
    command = Wire.decode(Command.class, encoded);
    EpochPlan plan = collector.context.plan();
    shards = plan.members().size();
    builder =
        new ShardBuilder(
            command.columns, segmentBytes(plan), collector.heapBytes(), collector::newFile);
  }

  /** The most that a segment of one of the catalog's files should hold. */
  public static int segmentBytes(EpochPlan plan) {
    return Math.clamp(
        (long) WINDOWS_PER_SEGMENT * plan.windowBytes(), MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
  }

  @Override
  public void run(TaskThreads threads) throws IOException {
    threads.forEach(
        collector.chunks.size(),
        (thread, item) -> route(collector.chunks.get(item).read(new byte[0]), thread));
    if (command.withParquetCopy) {
      copy.write(collector, command.columns, services.parquet(), threads);
    }
    collector.dropChunks();
  }

  private void route(byte[] rows, TaskThread thread) {
    ByteSink[] byShard = new ByteSink[shards];
    EncodedRow.forEach(
        command.columns,
        rows,
        row -> {
          long hash = row.hash();
          int shard = TableLayout.partOf(hash, shards);
          if (byShard[shard] == null) {
            byShard[shard] = new ByteSink(64);
          } else if (byShard[shard].length() + Long.BYTES + row.encodedBytes()
              > RowMessages.FRAGMENT_BYTES) {
            messages.send(byShard[shard], shard, thread);
          }
          byShard[shard].writeLittleEndianLong(TableLayout.within(hash, shards));
          row.appendTo(byShard[shard]);
        });
    for (int shard = 0; shard < shards; shard++) {
      if (byShard[shard] != null) {
        messages.send(byShard[shard], shard, thread);
      }
    }
  }

  @Override
  public void receive(ByteBuffer message) {
    messages.receive(message, builder::add);
  }

  @Override
  public byte[] finish(TaskThreads threads) throws IOException {
    ShardBuilder.Built built = builder.build(threads);
    List<Snapshot> segments =
        Stream.concat(built.segments().stream(), copy.files().stream())
            .map(this::segmentOf)
            .toList();
    SavedFileReport file = checkpoints.writeOnWorkers(command.dataset, segments);
    built.store().close();
    TableInfo.Shard rows = built.shard();
    var shard =
        new TableInfo.Shard(
            rows.rows(), rows.segments(), rows.blocks(), copy.files().size(), copy.rows());
    Written written = new Written(file, shard, built.maxValueBytes());
    return Wire.encode(Report.class, new Report(List.of(written)));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    List<Written> both =
        Stream.of(report, other)
            .flatMap(each -> Wire.decode(Report.class, each).shards.stream())
            .toList();
    return Wire.encode(Report.class, new Report(both));
  }

  /** In the manifest, a shard is a partition whose chain is its segments. */
  private Snapshot segmentOf(LocalFile.Block<byte[]> block) {
    Snapshot.Content content = out -> out.write(block.read(new byte[0]));
    return new Snapshot(
        0, collector.context.self(), true, Optional.empty(), 0, 0, content, () -> {});
  }
}
