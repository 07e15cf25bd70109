package tessera.engine.vectors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.zip.CRC32C;
import tessera.api.BadInputException;
import tessera.engine.port.FileStore;
import tessera.engine.step.Lane;

/** Fills one partition from the files, checking every vector. */
final class PartitionReader {
  private static final int READ_BYTES = 256 << 10;

  private final FileStore store;
  private final PointFiles input;
  private final PointPartition partition;
  private final ByteBuffer bytes;
  private final FloatBuffer floats;
  private final CRC32C checksum = new CRC32C();

  PartitionReader(FileStore store, PointFiles input, PointPartition partition) {
    this.store = store;
    this.input = input;
    this.partition = partition;
    int records = Math.max(1, READ_BYTES / input.recordBytes());
    bytes = ByteBuffer.allocate(records * input.recordBytes()).order(ByteOrder.LITTLE_ENDIAN);
    floats = bytes.asFloatBuffer();
  }

  /** Reads up to the partition's first flaw, and describes it if there is one. */
  Optional<String> read(Lane lane) throws IOException {
    long fileFirst = 0;
    for (FileStore.Entry file : input.files()) {
      long fileEnd = fileFirst + input.countIn(file);
      if (Math.max(fileFirst, partition.first()) < Math.min(fileEnd, partition.end())) {
        Optional<String> flaw = readFile(lane, file, fileFirst);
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

  private Optional<String> readFile(Lane lane, FileStore.Entry file, long fileFirst)
      throws IOException {
    long from = Math.max(0, partition.first() - fileFirst);
    long to = Math.min(input.countIn(file), partition.end() - fileFirst);
    int recordBytes = input.recordBytes();
    Optional<String> flaw = Optional.empty();
    try (FileStore.Reader reader = store.open(file.location())) {
      for (long at = from; at < to && flaw.isEmpty(); ) {
        lane.checkAborted();
        int wanted = (int) Math.min(bytes.capacity(), (to - at) * recordBytes);
        int length = reader.read(at * recordBytes, bytes.array(), 0, wanted);
        checksum.update(bytes.array(), 0, length);
        for (int start = 0; start < wanted && flaw.isEmpty(); start += recordBytes, at++) {
          flaw = take(fileFirst + at, start, length - start);
          if (flaw.isPresent()) {
            String place = file.location() + ": vector " + at + " at byte " + at * recordBytes;
            flaw = Optional.of(place + ": " + flaw.get());
          }
        }
      }
    } catch (NoSuchFileException _) {
      throw changed(file.location());
    }
    // Checked last, so that a change during the read is seen too, and is not taken for a flaw.
    if (store.describe(file.location()).filter(now -> isSame(now, file)).isEmpty()) {
      throw changed(file.location());
    }
    return flaw;
  }

  private static boolean isSame(FileStore.Entry now, FileStore.Entry listed) {
    return now.bytes() == listed.bytes() && now.version().equals(listed.version());
  }

  private Optional<String> take(long number, int start, int available) {
    int dimensions = input.dimensions();
    if (available >= Integer.BYTES && bytes.getInt(start) != dimensions) {
      return Optional.of(
          "expected %d dimensions, as the first vector of %s has, found %d"
              .formatted(dimensions, input.files().getFirst().name(), bytes.getInt(start)));
    }
    if (available < input.recordBytes()) {
      return Optional.of(
          "the file is truncated: expected %d bytes, found %d"
              .formatted(input.recordBytes(), available));
    }
    float[] block = partition.blockOf(number);
    int offset = partition.offsetOf(number);
    floats.get(start / Float.BYTES + 1, block, offset, dimensions);
    for (int i = 0; i < dimensions; i++) {
      if (!Float.isFinite(block[offset + i])) {
        return Optional.of(
            "expected a finite number in element %d, found %s".formatted(i, block[offset + i]));
      }
    }
    return Optional.empty();
  }

  static BadInputException changed(String location) {
    return new BadInputException(
        location + ": the input changed while the job was running; run the job again");
  }
}
