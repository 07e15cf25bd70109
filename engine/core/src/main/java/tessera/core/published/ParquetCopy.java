package tessera.core.published;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Row;
import tessera.core.input.LocalFile;
import tessera.core.spi.ColumnFormat;
import tessera.core.spi.OutputServices;
import tessera.core.step.TaskThreads;
import tessera.internal.ByteSink;
import tessera.protocol.rows.ByteInput;

/**
 * One executor's rows again, as small Parquet files, for clients that read a whole table. They are
 * in the order in which the job wrote them, where URLs take a sixth of the bytes that they do in
 * the order of their hashes. See journal/decisions/tables-as-arrow.md.
 */
public final class ParquetCopy {
  /** A chunk has about 1 MiB, and a file is a segment, which should not have many more. */
  private static final int CHUNKS_PER_FILE = 8;

  private final Map<Integer, LocalFile.Block<byte[]>> files = new ConcurrentSkipListMap<>();
  private final AtomicLong rows = new AtomicLong();

  /** Whether a table is large, and its text keys are most of it. Other columns hardly shrink. */
  public static boolean pays(
      RowCollector.Schema rows, List<Column> declared, OutputServices services) {
    return rows.bytes() >= services.leastBytesForParquetCopy()
        && rows.columns().getFirst() == Row.Type.TEXT
        && 3 * rows.keyBytes() >= 2 * rows.bytes()
        && declared.stream().noneMatch(Column::list);
  }

  /** The files have the usual names for their columns. */
  void write(RowCollector from, List<Row.Type> columns, ColumnFormat parquet, TaskThreads threads)
      throws IOException {
    LocalFile store = from.newFile();
    threads.forEach(
        Math.ceilDiv(from.chunks.size(), CHUNKS_PER_FILE),
        (_, item) -> {
          int first = item * CHUNKS_PER_FILE;
          ByteSink file = new ByteSink(0);
          ColumnFormat.Encoder encoder = parquet.begin(file, columns, List.of(), false);
          try {
            for (int at = first; at < Math.min(from.chunks.size(), first + CHUNKS_PER_FILE); at++) {
              rows.addAndGet(add(from.chunks.get(at).read(new byte[0]), columns, encoder));
            }
            encoder.finish();
            files.put(item, store.adopt(file.toArray()));
          } catch (BadInputException _) {
            // Parquet cannot hold text that is not UTF-8. A copy that lacks rows is never offered.
          }
        });
  }

  List<LocalFile.Block<byte[]>> files() {
    return List.copyOf(files.values());
  }

  long rows() {
    return rows.get();
  }

  private static int add(byte[] chunk, List<Row.Type> columns, ColumnFormat.Encoder encoder)
      throws IOException {
    long[] fields = new long[columns.size()];
    int count = 0;
    for (ByteInput in = new ByteInput(chunk); in.hasRemaining(); count++) {
      fields[0] = ColumnFormat.Encoder.range(in.skip(in.readLength()), in.position());
      var _ = in.readLength();
      for (int column = 1; column < fields.length; column++) {
        fields[column] =
            columns.get(column) == Row.Type.TEXT
                ? ColumnFormat.Encoder.range(in.skip(in.readLength()), in.position())
                : in.readLong();
      }
      encoder.add(fields, chunk, fields.length);
    }
    return count;
  }
}
