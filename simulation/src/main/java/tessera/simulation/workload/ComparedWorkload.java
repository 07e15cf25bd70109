package tessera.simulation.workload;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import tessera.api.Job;
import tessera.jobs.components.Components;
import tessera.jobs.pagerank.PageRank;
import tessera.simulation.cluster.Cluster;
import tessera.simulation.cluster.SoleJob;
import tessera.simulation.invariant.CrashesLeaveResultsIdentical;
import tessera.simulation.invariant.Lines;
import tessera.simulation.world.Chance;
import tessera.simulation.world.World;

/**
 * PageRank, or now and then components, from link files, against a run on one worker with no
 * faults.
 */
public final class GraphWorkload extends Batch {
  private static final int GRAPHS = 16;
  private static final Map<Integer, List<String>> CLEAN_LINES = new ConcurrentHashMap<>();

  private final int graph;

  public GraphWorkload(Cluster cluster, String name) {
    this(cluster, name, cluster.world().chance().below(GRAPHS));
  }

  private GraphWorkload(Cluster cluster, String name, int graph) {
    super(cluster, name, job(graph), options(graph), Workload.anyPartitions(cluster));
    this.graph = graph;
    files(graph).forEach(world.shared()::put);
  }

  private static String input(int graph) {
    return World.SHARED + "/graph-" + graph;
  }

  private static boolean ranks(int graph) {
    return graph % 4 != 3;
  }

  private static Supplier<Job> job(int graph) {
    return ranks(graph) ? PageRank::new : Components::new;
  }

  private static List<String> options(int graph) {
    return !ranks(graph)
        ? List.of("--input", input(graph))
        : List.of("--input", input(graph), "--iterations", Integer.toString(4 + graph % 9));
  }

  /** Skewed links in a few uneven files, among pages whose ids are dense or spread over 64 bits. */
  private static Map<String, byte[]> files(int graph) {
    Chance chance = new Chance(graph);
    int pages = (int) chance.span(3, 300);
    long stride = graph % 3 == 0 ? 1 : Long.divideUnsigned(-1, pages);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = chance.between(1, 5); file > 0; file--) {
      StringBuilder text = new StringBuilder();
      for (long link = chance.span(2, 4L * pages); link > 0; link--) {
        text.append(Long.toUnsignedString(stride * chance.below(pages))).append(' ');
        text.append(Long.toUnsignedString(stride * (chance.span(1, pages) - 1))).append('\n');
      }
      files.put(input(graph) + "/part-" + file, text.toString().getBytes(StandardCharsets.UTF_8));
    }
    return files;
  }

  @Override
  void check(String name, Map<String, byte[]> files) {
    // Not computeIfAbsent: running continuations under its lock crashes the JVM.
    List<String> clean = CLEAN_LINES.get(graph);
    if (clean == null) {
      clean = cleanLines(graph);
      CLEAN_LINES.put(graph, clean);
    }
    new CrashesLeaveResultsIdentical(world).check(name, Lines.ofParts(files), clean);
  }

  private static List<String> cleanLines(int graph) {
    SoleJob job = new SoleJob(job(graph), options(graph), files(graph));
    return Lines.ofParts(job.run(1, 1, 0, _ -> {}).requireDone().files());
  }
}
