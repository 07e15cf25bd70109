package tessera.simulation.workload;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.jobs.dedup.Dedup;
import tessera.jobs.kmeans.KMeans;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** The bundled jobs that hold a sample of their vectors or none, and stream them all. */
final class VectorJobs {
  static final List<SingleJobRun> ALL =
      IntStream.range(0, 24).mapToObj(VectorJobs::numbered).toList();

  private VectorJobs() {}

  private static SingleJobRun numbered(int number) {
    SeededRandom random = new SeededRandom(number);
    String input = World.SHARED + "/vectors-" + number;
    int dimensions = random.between(3, 20);
    boolean isText = random.oneIn(3);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = random.between(1, 3); file > 0; file--) {
      byte[][] vectors = vectors(random.between(40, 150), dimensions, random);
      files.put(
          input + "/" + file + (isText ? ".csv" : ".i8bin"),
          isText ? asText(file, vectors) : asMatrix(vectors));
    }
    List<String> options = new ArrayList<>(List.of("--input", input));
    if (isText) {
      options.addAll(List.of("--no-header", "--max-bad-records=3"));
    }
    if (number % 4 == 0) {
      options.addAll(List.of("--metric=cosine", "--similarity=0.97", "--k=9", "--neighbours=2"));
      return new SingleJobRun(Dedup::new, options, files);
    } else if (number % 4 == 1) {
      String centroids = input + "-centroids.i8bin";
      files.put(centroids, asMatrix(vectors(random.between(5, 500), dimensions, random)));
      options.addAll(List.of("--centroids", centroids, "--iterations=0"));
    } else {
      options.addAll(List.of("--k=" + random.between(2, 25), "--sample=" + random.between(25, 90)));
      options.add("--iterations=" + random.between(1, 6));
    }
    options.addAll(List.of("--distances", "--part-size=" + random.between(5, 40)));
    options.add("--metric=" + (random.oneIn(2) ? "cosine" : "euclidean"));
    options.add("--probes=" + (random.oneIn(2) ? 2 : 100));
    return new SingleJobRun(KMeans::new, options, files);
  }

  /** Half of them are near an earlier one. */
  private static byte[][] vectors(int count, int dimensions, SeededRandom random) {
    byte[][] vectors = new byte[count][dimensions];
    for (int at = 0; at < count; at++) {
      byte[] near = at > 0 && random.oneIn(2) ? vectors[random.below(at)] : new byte[0];
      for (int i = 0; i < dimensions; i++) {
        int element = near.length > 0 ? near[i] + random.between(-9, 9) : random.between(-100, 100);
        vectors[at][i] = (byte) (element | 1);
      }
    }
    return vectors;
  }

  private static byte[] asMatrix(byte[][] vectors) {
    ByteBuffer bytes = ByteBuffer.allocate(2 * Integer.BYTES + vectors.length * vectors[0].length);
    bytes.order(ByteOrder.LITTLE_ENDIAN).putInt(vectors.length).putInt(vectors[0].length);
    Arrays.stream(vectors).forEach(bytes::put);
    return bytes.array();
  }

  /** With ids, and one line that is too short. */
  private static byte[] asText(int file, byte[][] vectors) {
    StringBuilder text = new StringBuilder();
    for (int at = 0; at < vectors.length; at++) {
      text.append("sku-").append(file).append('-').append(at);
      for (int i = at == 30 ? 1 : 0; i < vectors[at].length; i++) {
        text.append(',').append(vectors[at][i]);
      }
      text.append('\n');
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }
}
