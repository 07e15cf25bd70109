package tessera.interop;

import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;

/** The kinds of store, and short ways to use them. */
enum Store {
  LOCAL,
  HDFS,
  S3,
  /** Stands for the file systems that are reached through Hadoop's general interface. */
  HADOOP;

  static final FileStore FILES = Storage.files();

  /** A location at which there is nothing yet. */
  String freshLocation() {
    return switch (this) {
      case LOCAL -> Machine.TARGET + "/files/" + UUID.randomUUID();
      case HDFS -> HdfsCluster.freshLocation();
      case HADOOP -> "viewfs://fallback" + LOCAL.freshLocation();
      case S3 -> S3Server.freshLocation();
    };
  }

  String freshDirectory() throws IOException {
    String directory = freshLocation();
    FILES.makeDirectory(directory);
    return directory;
  }

  static byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    new SplittableRandom(count).nextBytes(bytes);
    return bytes;
  }

  static void write(String location, byte[] bytes) throws IOException {
    try (FileStore.Writer file = FILES.create(location)) {
      file.write(bytes);
      file.commit();
    }
  }

  static byte[] read(String location) throws IOException {
    byte[] bytes = new byte[(int) FILES.describe(location).orElseThrow().bytes() + 1];
    try (FileStore.Reader file = FILES.open(location)) {
      return Arrays.copyOf(bytes, file.read(0, bytes, 0, bytes.length));
    }
  }

  /** Each link's source, target and weight as raw bits, in input order. */
  static long[] links(String location, long splitBytes) throws IOException {
    EdgeReader source = Storage.links(FILES);
    LongStream.Builder links = LongStream.builder();
    for (Split split : source.split(location, splitBytes)) {
      source.read(
          split,
          EdgeReader.Columns.WEIGHTED_LINKS,
          (sources, targets, weights, count) -> {
            for (int i = 0; i < count; i++) {
              links.add(sources[i]).add(targets[i]).add(Double.doubleToLongBits(weights[i]));
            }
          });
    }
    return links.build().toArray();
  }
}
