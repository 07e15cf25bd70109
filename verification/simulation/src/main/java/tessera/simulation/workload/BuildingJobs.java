package tessera.simulation.workload;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.jobs.dedup.Dedup;
import tessera.jobs.kcore.KCore;
import tessera.jobs.leiden.Leiden;
import tessera.jobs.walks.RandomWalks;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** The bundled jobs that send messages and build graphs, on small inputs. */
final class BuildingJobs {
  static final List<SingleJobRun> ALL =
      IntStream.range(0, 16).mapToObj(BuildingJobs::numbered).toList();

  private BuildingJobs() {}

  private static SingleJobRun numbered(int number) {
    SeededRandom random = new SeededRandom(number);
    String input = World.SHARED + "/building-" + number;
    List<String> options =
        new ArrayList<>(List.of("--input", input, "--ids", number % 3 == 0 ? "text" : "numbers"));
    return switch (number % 4) {
      case 0 -> new SingleJobRun(Dedup::new, options, documents(input, random));
      case 1 -> new SingleJobRun(KCore::new, options, BundledJobs.links(input, random));
      case 2 -> new SingleJobRun(RandomWalks::new, options, BundledJobs.links(input, random));
      default -> {
        options.addAll(List.of("--iterations=1", "--sequential-edges=" + (number < 8 ? 0 : 100)));
        yield new SingleJobRun(Leiden::new, options, BundledJobs.links(input, random));
      }
    };
  }

  /** Runs of consecutive numbers in a few uneven files. Many begin at or near the same one. */
  private static Map<String, byte[]> documents(String directory, SeededRandom random) {
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = random.between(1, 4), id = 0; file > 0; file--) {
      StringBuilder text = new StringBuilder();
      for (long left = random.span(2, 200); left > 0; left--) {
        long first = random.span(1, 2000);
        text.append(id++).append(',');
        LongStream.range(first, first + 40).forEach(word -> text.append(word).append(' '));
        text.append('\n');
      }
      files.put(directory + "/" + file + ".csv", text.toString().getBytes(StandardCharsets.UTF_8));
    }
    return files;
  }
}
