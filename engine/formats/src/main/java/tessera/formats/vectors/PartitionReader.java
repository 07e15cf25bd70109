package tessera.formats.vectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.zip.CRC32C;
import tessera.api.BadRecordException;
import tessera.core.input.BadRecords;
import tessera.core.input.Scan;
import tessera.core.input.SplitRead;
import tessera.core.spi.FileStore;
import tessera.core.step.TaskThread;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.ValueType;

/** Fills one partition from the files, checking every vector. */
final class PartitionReader {
  private static final int READ_BYTES = 256 << 10;

  private final FileStore store;
  private final PointFiles input;
  private final PointPartition partition;
  private final TaskThread thread;
  private final CRC32C checksum = new CRC32C();

  /** What is wrong with the first bad vector, and where it is; empty while there is none. */
  private String flaw = "";

  PartitionReader(FileStore store, PointFiles input, PointPartition partition, TaskThread thread) {
    this.thread = thread;
    this.store = store;
    this.input = input;
    this.partition = partition;
  }

  /**
   * Reads up to the partition's first flaw, which is reported, so that the driver can name the
   * earliest.
   */
  SplitRead.Outcome read() throws IOException {
    long fileFirst = 0;
    for (PointFile file : input.files()) {
      long from = Math.max(0, partition.first - fileFirst);
      long to = Math.min(file.count(), partition.first + partition.size - fileFirst);
      if (from < to && flaw.isEmpty()) {
        if (file.encoding() == PointFile.Encoding.PARQUET) {
          var rows = parquetSink(file, new RecordSink.RowRange(from, to));
          int sum = new RecordFiles(store).read(PointFile.wholeOf(file.entry()), rows).checksum();
          checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(sum).array());
        } else {
          readFixedSize(file, from, to);
        }
      }
      fileFirst += file.count();
    }
    partition.finish();
    return new SplitRead.Outcome((int) checksum.getValue(), BadRecords.NONE, flaw.getBytes(UTF_8));
  }

  private void readFixedSize(PointFile file, long from, long to) throws IOException {
    int recordBytes = file.encoding().recordBytes(input.dimensions());
    int records = Math.clamp(READ_BYTES / recordBytes, 1, Math.toIntExact(to - from));
    ByteBuffer bytes = ByteBuffer.allocate(records * recordBytes).order(ByteOrder.LITTLE_ENDIAN);
    FloatBuffer floats = bytes.asFloatBuffer();
    long at = from;
    try (FileStore.Reader reader = store.open(file.location())) {
      while (at < to) {
        thread.checkAborted();
        int wanted = (int) Math.min(bytes.capacity(), (to - at) * recordBytes);
        int length = reader.read(file.headerBytes() + at * recordBytes, bytes.array(), 0, wanted);
        checksum.update(bytes.array(), 0, length);
        for (int start = 0; start < wanted; start += recordBytes, at++) {
          checkLength(file.encoding(), bytes, start, length - start);
          copy(file.encoding(), bytes, floats, start);
          partition.checkFinite();
        }
      }
    } catch (BadRecordException e) {
      long offset = file.headerBytes() + at * recordBytes;
      flaw = file.location() + ": vector " + at + " at byte " + offset + ": " + e.getMessage();
    } catch (NoSuchFileException _) {
      throw Scan.missing(file.location());
    }
    // Checked last, so that a change during the read is seen too, and is not taken for a flaw.
    FileStore.Entry now =
        store.describe(file.location()).orElseThrow(() -> Scan.missing(file.location()));
    if (!now.equals(file.entry())) {
      throw Scan.changed(file.location());
    }
  }

  private void checkLength(PointFile.Encoding encoding, ByteBuffer bytes, int start, int found) {
    int dimensions = input.dimensions();
    boolean statesDimensions = encoding == PointFile.Encoding.FVECS && found >= Integer.BYTES;
    if (statesDimensions && bytes.getInt(start) != dimensions) {
      throw new BadRecordException(
          "expected %d dimensions, as the first vector of %s has, found %d"
              .formatted(dimensions, input.files().getFirst().entry().name(), bytes.getInt(start)));
    }
    if (found < encoding.recordBytes(dimensions)) {
      throw new BadRecordException(
          "the file is truncated: expected %d bytes, found %d"
              .formatted(encoding.recordBytes(dimensions), found));
    }
  }

  /** The floats are a view of the bytes. */
  private void copy(PointFile.Encoding encoding, ByteBuffer bytes, FloatBuffer floats, int start) {
    int dimensions = input.dimensions();
    int offset = partition.addPoint();
    float[] block = partition.open;
    switch (encoding) {
      case FVECS -> floats.get(start / Float.BYTES + 1, block, offset, dimensions);
      case NPY_FLOAT32 -> floats.get(start / Float.BYTES, block, offset, dimensions);
      case NPY_FLOAT16 -> {
        for (int i = 0; i < dimensions; i++) {
          block[offset + i] = Float.float16ToFloat(bytes.getShort(start + i * Short.BYTES));
        }
      }
      case NPY_FLOAT64 -> {
        for (int i = 0; i < dimensions; i++) {
          block[offset + i] = (float) bytes.getDouble(start + i * Double.BYTES);
        }
      }
      case PARQUET -> throw new IllegalArgumentException("Parquet rows have no fixed size");
    }
  }

  /** Takes these rows of a Parquet file, up to the first flaw. */
  private RecordSink parquetSink(PointFile file, RecordSink.RowRange rows) {
    return new RecordSink() {

      @Override
      public RowRange rows() {
        return rows;
      }

      @Override
      public Selection select(Schema schema) {
        int textColumns = input.idType().equals(Optional.of(ValueType.TEXT)) ? 1 : 0;
        return new Selection(file.columns(), textColumns, 0, Integer.MAX_VALUE, "");
      }

      @Override
      public void accept(RecordBatch batch) {
        thread.checkAborted();
        for (int record = 0; record < batch.count() && flaw.isEmpty(); record++) {
          try {
            take(batch, record);
          } catch (BadRecordException e) {
            flaw = batch.placeOf(file.location(), record) + ": " + e.getMessage();
          }
        }
      }

      private void take(RecordBatch batch, int record) {
        if (partition.ids.isPresent()) {
          partition.ids.get().add(batch, record);
        }
        RecordBatch.Column vectors = batch.column(file.columns().size() - 1);
        int start = vectors.starts[record];
        int length = vectors.ends[record] - start;
        if (length != input.dimensions()) {
          throw new BadRecordException(
              "expected %d dimensions, the mean over the first row group, found %s"
                  .formatted(input.dimensions(), vectors.missing[record] ? "null" : length));
        }
        int offset = partition.addPoint();
        float[] block = partition.open;
        for (int i = 0; i < length; i++) {
          block[offset + i] = (float) vectors.elements().number(start + i);
        }
        partition.checkFinite();
      }
    };
  }
}
