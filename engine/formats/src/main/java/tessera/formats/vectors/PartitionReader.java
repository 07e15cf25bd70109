package tessera.formats.vectors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.zip.CRC32C;
import tessera.core.input.Scan;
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

  PartitionReader(FileStore store, PointFiles input, PointPartition partition, TaskThread thread) {
    this.thread = thread;
    this.store = store;
    this.input = input;
    this.partition = partition;
  }

  /** Reads up to the partition's first flaw, and describes it if there is one. */
  Optional<String> read() throws IOException {
    long fileFirst = 0;
    for (PointFile file : input.files()) {
      long fileEnd = fileFirst + file.count();
      if (Math.max(fileFirst, partition.first()) < Math.min(fileEnd, partition.end())) {
        Optional<String> flaw =
            file.encoding() == PointFile.Encoding.PARQUET
                ? readParquet(file, fileFirst)
                : readFixedSize(file, fileFirst);
        if (flaw.isPresent()) {
          return flaw;
        }
      }
      fileFirst = fileEnd;
    }
    return Optional.empty();
  }

  /** Of every byte that was read. */
  int checksum() {
    return (int) checksum.getValue();
  }

  private Optional<String> readParquet(PointFile file, long fileFirst) throws IOException {
    ParquetPoints rows = new ParquetPoints(file, fileFirst);
    int sum = new RecordFiles(store).read(PointFile.wholeOf(file.entry()), rows).checksum();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(sum).array());
    return rows.flaw;
  }

  private Optional<String> readFixedSize(PointFile file, long fileFirst) throws IOException {
    long from = Math.max(0, partition.first() - fileFirst);
    long to = Math.min(file.count(), partition.end() - fileFirst);
    int recordBytes = file.encoding().recordBytes(input.dimensions());
    int records = Math.clamp(READ_BYTES / recordBytes, 1, Math.toIntExact(to - from));
    ByteBuffer bytes = ByteBuffer.allocate(records * recordBytes).order(ByteOrder.LITTLE_ENDIAN);
    FloatBuffer floats = bytes.asFloatBuffer();
    Optional<String> flaw = Optional.empty();
    try (FileStore.Reader reader = store.open(file.location())) {
      for (long at = from; at < to && flaw.isEmpty(); ) {
        thread.checkAborted();
        int wanted = (int) Math.min(bytes.capacity(), (to - at) * recordBytes);
        int length = reader.read(file.headerBytes() + at * recordBytes, bytes.array(), 0, wanted);
        checksum.update(bytes.array(), 0, length);
        for (int start = 0; start < wanted && flaw.isEmpty(); start += recordBytes, at++) {
          flaw = checkLength(file.encoding(), bytes, start, length - start);
          if (flaw.isEmpty()) {
            copy(file.encoding(), bytes, floats, start);
            flaw = partition.checkFinite();
          }
          if (flaw.isPresent()) {
            long offset = file.headerBytes() + at * recordBytes;
            flaw =
                Optional.of(
                    file.location() + ": vector " + at + " at byte " + offset + ": " + flaw.get());
          }
        }
      }
    } catch (NoSuchFileException _) {
      throw Scan.changed(file.location());
    }
    // Checked last, so that a change during the read is seen too, and is not taken for a flaw.
    if (store.describe(file.location()).filter(now -> isSame(now, file.entry())).isEmpty()) {
      throw Scan.changed(file.location());
    }
    return flaw;
  }

  private static boolean isSame(FileStore.Entry now, FileStore.Entry listed) {
    return now.bytes() == listed.bytes() && now.version().equals(listed.version());
  }

  private Optional<String> checkLength(
      PointFile.Encoding encoding, ByteBuffer bytes, int start, int available) {
    int dimensions = input.dimensions();
    if (encoding == PointFile.Encoding.FVECS
        && available >= Integer.BYTES
        && bytes.getInt(start) != dimensions) {
      return Optional.of(
          "expected %d dimensions, as the first vector of %s has, found %d"
              .formatted(dimensions, input.files().getFirst().entry().name(), bytes.getInt(start)));
    }
    if (available < encoding.recordBytes(dimensions)) {
      return Optional.of(
          "the file is truncated: expected %d bytes, found %d"
              .formatted(encoding.recordBytes(dimensions), available));
    }
    return Optional.empty();
  }

  /** The floats are a view of the bytes. */
  private void copy(PointFile.Encoding encoding, ByteBuffer bytes, FloatBuffer floats, int start) {
    int dimensions = input.dimensions();
    int offset = partition.addPoint();
    float[] block = partition.openBlock();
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

  /** Takes the rows of one Parquet file that belong to a partition, up to the first flaw. */
  private final class ParquetPoints implements RecordSink {
    private final PointFile file;

    /** The number of the file's first vector. */
    private final long fileFirst;

    private Optional<String> flaw = Optional.empty();

    ParquetPoints(PointFile file, long fileFirst) {
      this.file = file;
      this.fileFirst = fileFirst;
    }

    @Override
    public RowRange rows() {
      return new RowRange(Math.max(0, partition.first() - fileFirst), partition.end() - fileFirst);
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
        Optional<String> problem = take(batch, record);
        if (problem.isPresent()) {
          flaw = Optional.of(batch.placeOf(file.location(), record) + ": " + problem.get());
        }
      }
    }

    private Optional<String> take(RecordBatch batch, int record) {
      if (input.idType().isPresent()) {
        if (batch.column(0).missing[record]) {
          return Optional.of("expected an id, found null");
        }
        partition.addId(batch, record);
      }
      RecordBatch.Column vectors = batch.column(file.columns().size() - 1);
      int start = vectors.starts[record];
      int length = vectors.ends[record] - start;
      if (length != input.dimensions()) {
        return Optional.of(
            "expected %d dimensions, the mean over the first row group, found %s"
                .formatted(input.dimensions(), vectors.missing[record] ? "null" : length));
      }
      int offset = partition.addPoint();
      float[] block = partition.openBlock();
      for (int i = 0; i < length; i++) {
        block[offset + i] = (float) vectors.elements().number(start + i);
      }
      return partition.checkFinite();
    }
  }
}
