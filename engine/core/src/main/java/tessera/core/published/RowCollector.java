package tessera.core.published;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Row;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.shuffle.EpochContext;
import tessera.core.spi.LocalDisk;
import tessera.core.step.Step;
import tessera.internal.ByteSink;

/**
 * The rows that one executor's kernels have written in one epoch. They are not part of checkpoints,
 * so no checkpoint is taken once there are any, and a recovery writes them again. Safe for any
 * thread.
 */
public final class RowCollector {
  /** Each of the three stages that hold rows may keep so many on the heap, even if that is full. */
  private static final long MAX_MEMORY_BYTES = 32 << 20;

  private static final int HEAP_FRACTION = 32;

  /** Or this share of what is free when it begins, beyond a quarter of the heap. */
  private static final int SPARE_HEAP_FRACTION = 3;

  /** The types of the rows' columns, or none if there are no rows; and what the rows take. */
  public record Schema(List<Row.Type> columns, long bytes, long keyBytes) {
    Schema merge(Schema other) {
      if (!columns.isEmpty() && !other.columns.isEmpty() && !columns.equals(other.columns)) {
        throw refusal(
            "every line needs fields of the same types, but there are %s and %s"
                .formatted(columns, other.columns));
      }
      return new Schema(
          columns.isEmpty() ? other.columns : columns,
          bytes + other.bytes,
          keyBytes + other.keyBytes);
    }
  }

  final EpochContext context;
  private final LocalFiles files;
  private final LocalDisk disk;
  private @Nullable LocalFile collected;

  /** No more are added once the program has returned. */
  final List<LocalFile.Block<byte[]>> chunks = new ArrayList<>();

  private Schema schema = new Schema(List.of(), 0, 0);

  public RowCollector(EpochContext context, LocalDisk disk) {
    this.context = context;
    files = new LocalFiles(disk);
    var _ = context.scope().ended().thenRun(files::close);
    this.disk = disk;
  }

  static BadInputException refusal(String why) {
    return new BadInputException("this job's output cannot be published: " + why);
  }

  synchronized void add(List<Row.Type> columns, ByteSink rows, int keyBytes) {
    schema = schema.merge(new Schema(List.copyOf(columns), rows.length(), keyBytes));
    collected = collected == null ? newFile() : collected;
    chunks.add(collected.append(rows.array(), 0, rows.length()));
  }

  /** The step that finds the {@link Schema} of all executors' rows. */
  public synchronized Step schemaStep() {
    return Step.reporting(Schema.class, schema, Schema::merge);
  }

  /** Called once the chunks have been sent on. */
  synchronized void dropChunks() {
    chunks.clear();
    Optional.ofNullable(collected).ifPresent(LocalFile::close);
  }

  long heapBytes() {
    return context.plan().executors().get(context.self()).heapBytes();
  }

  /** A file that is closed with the epoch, if not before. */
  LocalFile newFile() {
    long spareBytes = (disk.spareHeapBytes() - heapBytes() / 4) / SPARE_HEAP_FRACTION;
    return files.create(
        Math.max(spareBytes, Math.min(MAX_MEMORY_BYTES, heapBytes() / HEAP_FRACTION)));
  }
}
