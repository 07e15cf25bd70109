package tessera.engine.vectors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import tessera.api.BadInputException;
import tessera.engine.port.FileStore;

/**
 * The {@code .fvecs} files of one input, in name order, none of them empty.
 *
 * <p>Vectors are counted from the files' sizes, as if all were as long as the first. If one is not,
 * every place up to it is still right, so the earliest flaw that any reader finds is the true one.
 */
public record PointFiles(int dimensions, List<FileStore.Entry> files) {
  static final int MAX_DIMENSIONS = 1 << 20;

  public static PointFiles list(FileStore store, String location) throws IOException {
    FileStore.Entry input =
        store
            .describe(location)
            .orElseThrow(() -> new BadInputException(location + ": no such file or directory"));
    List<FileStore.Entry> files = new ArrayList<>();
    for (FileStore.Entry entry : input.directory() ? store.list(location) : List.of(input)) {
      if (input.directory() && (entry.name().startsWith("_") || entry.name().startsWith("."))) {
        continue;
      }
      if (entry.directory()) {
        throw new BadInputException(
            entry.location() + ": expected a .fvecs file, found a directory");
      }
      if (entry.bytes() > 0) {
        files.add(entry);
      }
    }
    if (files.isEmpty()) {
      throw new BadInputException(location + ": holds no vectors");
    }
    return new PointFiles(firstDimension(store, files.getFirst().location()), files);
  }

  private static int firstDimension(FileStore store, String file) throws IOException {
    byte[] header = new byte[Integer.BYTES];
    try (FileStore.Reader reader = store.open(file)) {
      if (reader.read(0, header, 0, header.length) < header.length) {
        throw new BadInputException(file + ": vector 0 at byte 0: the file is truncated");
      }
    }
    int dimensions = ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN).getInt();
    if (dimensions < 1 || dimensions > MAX_DIMENSIONS) {
      throw new BadInputException(
          "%s: vector 0 at byte 0: expected a dimension from 1 to %d, found %d; is it a .fvecs file?"
              .formatted(file, MAX_DIMENSIONS, dimensions));
    }
    return dimensions;
  }

  /** The size of one vector in a file, with its header. */
  int recordBytes() {
    return Integer.BYTES + dimensions * Float.BYTES;
  }

  /** A truncated vector counts, so that some partition reads it and reports it. */
  long countIn(FileStore.Entry file) {
    return Math.ceilDiv(file.bytes(), recordBytes());
  }

  public long count() {
    return files.stream().mapToLong(this::countIn).sum();
  }

  /** The number of a partition's first vector; for one past the last partition, the count. */
  long firstOf(int partition, int partitions) {
    long count = count();
    return count / partitions * partition + Math.min(partition, count % partitions);
  }
}
