package tessera.cli.bundled;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import tessera.api.Job;
import tessera.core.spi.JobLoader;
import tessera.core.spi.JobLoader.Needs;
import tessera.frontier.Frontier;
import tessera.frontier.FrontierExport;
import tessera.frontier.grpc.FrontierSidecar;
import tessera.graph.formula.Iterate;
import tessera.graph.saved.Import;
import tessera.jobs.bfs.BreadthFirstSearch;
import tessera.jobs.cdlp.LabelPropagation;
import tessera.jobs.columns.ExportColumns;
import tessera.jobs.columns.LoadColumns;
import tessera.jobs.components.Components;
import tessera.jobs.counters.Counters;
import tessera.jobs.dedup.Dedup;
import tessera.jobs.harmonic.HarmonicCentrality;
import tessera.jobs.inlinks.Inlinks;
import tessera.jobs.kcore.KCore;
import tessera.jobs.kmeans.KMeans;
import tessera.jobs.lcc.ClusteringCoefficient;
import tessera.jobs.ledger.Ledger;
import tessera.jobs.leiden.Leiden;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.paths.Paths;
import tessera.jobs.walks.RandomWalks;
import tessera.jobs.wordcount.WordCount;
import tessera.server.JarJobLoader;
import tessera.server.Sidecar;

/** The jobs that {@code run} knows by name. To bundle another, add it to the list. */
public final class BundledJobs {
  /**
   * One job.
   *
   * @param description empty for a self-test or the job behind another command, which runs by name
   *     but is not listed
   */
  public record Entry(String name, Supplier<Job> job, String description) {}

  private static final List<Entry> ALL =
      List.of(
          new Entry(
              "pagerank",
              PageRank::new,
              "Ranks pages, with bit-identical results on any number of workers."),
          new Entry(
              "components",
              Components::new,
              "Labels each page with the smallest id in its weakly connected component."),
          new Entry(
              "paths",
              Paths::new,
              "Finds each page's shortest distance from the source, along weighted links."),
          new Entry(
              "bfs",
              BreadthFirstSearch::new,
              "Counts the fewest edges from the source to each vertex (LDBC Graphalytics)."),
          new Entry(
              "cdlp",
              LabelPropagation::new,
              "Detects communities by label propagation (LDBC Graphalytics)."),
          new Entry(
              "lcc",
              ClusteringCoefficient::new,
              "Finds each vertex's local clustering coefficient (LDBC Graphalytics)."),
          new Entry(
              "harmonic",
              HarmonicCentrality::new,
              "Estimates each vertex's harmonic centrality by HyperBall."),
          new Entry("inlinks", Inlinks::new, "Lists the best of the pages that link to each page."),
          new Entry(
              "iterate",
              Iterate::new,
              "Computes numbers for each vertex by formulas, sending them along the edges."),
          new Entry(
              "leiden",
              Leiden::new,
              "Finds connected communities of high modularity, by the Leiden algorithm."),
          new Entry("kcore", KCore::new, "Finds each vertex's core number."),
          new Entry("walks", RandomWalks::new, "Takes random walks from every vertex."),
          new Entry(
              "dedup", Dedup::new, "Groups documents whose texts or vectors are nearly equal."),
          new Entry(
              "import",
              Import::new,
              "Saves a graph in a compact form, which any graph job reads as its --input."),
          new Entry(
              "kmeans",
              KMeans::new,
              "Clusters .fvecs, .npy or Parquet vectors by Lloyd's algorithm, with bit-identical results on any workers."),
          new Entry(
              "wordcount",
              WordCount::new,
              "Counts the words of text, which are split at ASCII white space."),
          new Entry("graph-export", ExportColumns::new, ""),
          new Entry("graph-load", LoadColumns::new, ""),
          new Entry(FrontierExport.CODE, FrontierExport::new, ""),
          new Entry("ledger", Ledger::new, ""),
          new Entry("counters", Counters::new, ""),
          new Entry(
              Frontier.CODE,
              Frontier::new,
              "Serves the URLFrontier gRPC API on every controller until it is cancelled."));

  /** The jobs that have a process beside every controller. */
  private static final Map<String, Supplier<Sidecar>> SIDECARS =
      Map.of(Frontier.CODE, FrontierSidecar::new);

  private static final Set<String> VECTOR_API_USERS = Set.of("kmeans", "dedup");

  private BundledJobs() {}

  /** The jobs that help and completion offer. */
  public static List<Entry> listed() {
    return ALL.stream().filter(entry -> !entry.description.isEmpty()).toList();
  }

  public static Sidecar sidecar(String job) {
    return Objects.requireNonNull(SIDECARS.get(job), job).get();
  }

  /** Loads these jobs by name, and any other from its jar. */
  public static JobLoader loader() {
    Map<String, Supplier<Job>> byName = new LinkedHashMap<>();
    Map<String, Needs> needs = new LinkedHashMap<>();
    for (Entry entry : ALL) {
      String name = entry.name;
      byName.put(name, entry.job);
      needs.put(name, new Needs(VECTOR_API_USERS.contains(name), SIDECARS.containsKey(name)));
    }
    return new JarJobLoader(byName, needs);
  }
}
