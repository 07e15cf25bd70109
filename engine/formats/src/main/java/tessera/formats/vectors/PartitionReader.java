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
import tessera.formats.records.RecordFiles;

/** Fills one partition from the files, checking every vector. */
final class PartitionReader {
  private static final int READ_BYTES = 256 << 10;

  private final FileStore store;
  private final PointFiles input;
  private final PointPartition partition;
  private final CRC32C checksum = new CRC32C();

  PartitionReader(FileStore store, PointFiles input, PointPartition partition) {
    this.store = store;
    this.input = input;
    this.partition = partition;
  }

  /** Reads up to the partition's first flaw, and describes it if there is one. */
  Optional<String> read(TaskThread thread) throws IOException {
    long fileFirst = 0;
    for (PointFile file : input.files()) {
      long fileEnd = fileFirst + file.count();
      if (Math.max(fileFirst, partition.first()) < Math.min(fileEnd, partition.end())) {
        Optional<String> flaw =
            file.encoding() == PointFile.Encoding.PARQUET
                ? readParquet(thread, file, fileFirst)
                : readFixedSize(thread, file, fileFirst);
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

  private Optional<String> readParquet(TaskThread thread, PointFile file, long fileFirst)
      throws IOException {
    ParquetPoints rows = new ParquetPoints(input, file, fileFirst, partition, thread);
    int sum = new RecordFiles(store).read(PointFile.wholeOf(file.entry()), rows).checksum();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(sum).array());
    return rows.flaw();
  }

  private Optional<String> readFixedSize(TaskThread thread, PointFile file, long fileFirst)
      throws IOException {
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
            String place =
                file.location()
                    + ": vector "
                    + at
                    + " at byte "
                    + (file.headerBytes() + at * recordBytes);
            flaw = Optional.of(place + ": " + flaw.get());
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
}
