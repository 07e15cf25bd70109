package tessera.simulation.workload;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.jobs.components.Components;
import tessera.jobs.kmeans.KMeans;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** PageRank, components and k-means on small inputs. There are few, so each has one clean run. */
final class BundledJobs {
  static final List<SingleJobRun> ALL =
      IntStream.range(0, 24).mapToObj(each -> each < 18 ? numbered(each) : crawl(each)).toList();

  private BundledJobs() {}

  private static SingleJobRun numbered(int number) {
    SeededRandom random = new SeededRandom(number);
    String input = World.SHARED + "/input-" + number;
    String iterations = "--iterations=" + random.between(4, 12);
    return switch (number % 6) {
      case 0 -> new SingleJobRun(Components::new, List.of("--input", input), links(input, random));
      case 1 ->
          new SingleJobRun(
              KMeans::new, List.of("--input", input, "--k=3", iterations), vectors(input, random));
      default ->
          new SingleJobRun(
              PageRank::new, List.of("--input", input, iterations), links(input, random));
    };
  }

  /** PageRank where most pages have no links, so that rounds keep totals for the others alone. */
  private static SingleJobRun crawl(int number) {
    SeededRandom random = new SeededRandom(number);
    String input = World.SHARED + "/input-" + number;
    int fetched = random.between(20, 150);
    StringBuilder text = new StringBuilder();
    for (int link = 0; link < 8 * fetched; link++) {
      text.append(5 * random.below(fetched)).append(' ');
      text.append(link % 2 == 0 ? 5 * random.below(fetched) : random.below(5 * fetched))
          .append('\n');
    }
    return new SingleJobRun(
        PageRank::new,
        List.of("--input", input, "--iterations=" + random.between(4, 12)),
        Map.of(input + "/links", text.toString().getBytes(StandardCharsets.UTF_8)));
  }

  /**
   * Skewed edges in a few uneven files, among vertices whose ids are dense or spread over 64 bits.
   */
  static Map<String, byte[]> links(String directory, SeededRandom random) {
    int pages = (int) random.span(3, 300);
    long stride = random.oneIn(2) ? 1 : Long.divideUnsigned(-1, pages);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = random.between(1, 5); file > 0; file--) {
      StringBuilder text = new StringBuilder();
      for (long link = random.span(2, 4L * pages); link > 0; link--) {
        text.append(Long.toUnsignedString(stride * random.below(pages))).append(' ');
        text.append(Long.toUnsignedString(stride * (random.span(1, pages) - 1))).append('\n');
      }
      files.put(directory + "/part-" + file, text.toString().getBytes(StandardCharsets.UTF_8));
    }
    return files;
  }

  private static Map<String, byte[]> vectors(String directory, SeededRandom random) {
    int dimensions = random.between(1, 5);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = random.between(1, 3); file > 0; file--) {
      ByteBuffer bytes =
          ByteBuffer.allocate(random.between(10, 60) * (1 + dimensions) * Float.BYTES);
      bytes.order(ByteOrder.LITTLE_ENDIAN);
      while (bytes.hasRemaining()) {
        bytes.putInt(dimensions);
        IntStream.range(0, dimensions).forEach(_ -> bytes.putFloat(random.below(1000) / 7f));
      }
      files.put(directory + "/" + file + ".fvecs", bytes.array());
    }
    return files;
  }
}
