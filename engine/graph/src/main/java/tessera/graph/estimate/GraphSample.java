package tessera.graph.estimate;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.api.BadInputException;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeReader;
import tessera.graph.GraphInput;

/**
 * What a sample says of a graph's shape.
 *
 * <p>If edges come in no order, the sample is a fair one, and distinct ids are extrapolated. If
 * they come source by source, each excerpt is a neighbourhood seen whole: its own vertices grow in
 * step with the input, and only the targets elsewhere are extrapolated.
 */
public final class GraphSample {
  private static final long SPLIT_BYTES = 2 << 20;
  private static final int REACHES = 1 << 16;

  private final long edges;
  private final double scale;
  private final double vertices;
  private final double sources;
  private final int idBits;
  private final boolean hasWeights;

  /** Whether edges come source by source. */
  private final boolean grouped;

  /** Whether their sources ascend, so that nearby targets stay on their worker. */
  private final boolean sorted;

  private final DistinctCount elsewhere;

  /** How many sampled edges each source has, ascending. */
  private final int[] outDegrees;

  /** For each sampled target in its own neighbourhood, how many edges point at it. */
  private final int[] inDegreesNearby;

  /** How far each of some sampled edges goes, as a fraction of all ids. */
  private final double[] reaches;

  private GraphSample(List<Excerpt> excerpts, long edges, boolean urls) {
    this.edges = edges;
    long[] allSources =
        excerpts.stream().flatMapToLong(each -> Arrays.stream(each.sources())).toArray();
    long[] allTargets =
        excerpts.stream().flatMapToLong(each -> Arrays.stream(each.targets())).toArray();
    long[] allIds =
        LongStream.concat(Arrays.stream(allSources), Arrays.stream(allTargets)).toArray();
    scale = (double) edges / allSources.length;
    hasWeights = excerpts.stream().anyMatch(Excerpt::hasWeights);
    reaches = reaches(allSources, allTargets);
    idBits = Excerpt.spanBits(allIds, 0, allIds.length);
    outDegrees = Arrays.stream(Counts.of(allSources).times()).sorted().toArray();
    LongSummaryStatistics extremes = Arrays.stream(allIds).summaryStatistics();
    double span = 1.0 + extremes.getMax() - extremes.getMin();
    sorted = excerpts.stream().mapToLong(Excerpt::descents).sum() < allSources.length / 1000.0;
    grouped = excerpts.stream().mapToLong(Excerpt::repeats).sum() >= allSources.length / 3;
    if (grouped) {
      Neighbourhoods found = new Neighbourhoods();
      if (sorted) {
        excerpts.forEach(excerpt -> found.addSorted(excerpt, span));
      } else {
        Counts targets = Counts.of(allTargets);
        excerpts.forEach(excerpt -> found.addUnsorted(excerpt, targets));
      }
      inDegreesNearby = found.inDegrees.build().toArray();
      long[] others = found.elsewhere.build().toArray();
      elsewhere = DistinctCount.of(others);
      sources = scale * found.sources;
      double usual = verticesOfGrouped(Counts.of(found.vertices.build().toArray()), others);
      vertices = urls ? Sites.vertices(excerpts, edges).orElse(usual) : Math.min(span, usual);
    } else {
      inDegreesNearby = new int[0];
      elsewhere = DistinctCount.of(allTargets);
      sources = DistinctCount.of(allSources).among((double) edges);
      vertices = Math.min(span, DistinctCount.of(allIds).among(2.0 * edges));
    }
  }

  /**
   * Targets elsewhere are the vertices of other excerpts as often as sampled ones turn up among
   * them. The rest are vertices that no excerpt would count, such as pages that were never crawled.
   */
  private double verticesOfGrouped(Counts own, long[] targetsElsewhere) {
    long recaptured =
        Arrays.stream(Counts.of(targetsElsewhere).ids()).filter(id -> own.timesOf(id) > 0).count();
    double unsampled =
        Math.max(0, 1 - scale * recaptured / Math.max(1, elsewhere.distinct()))
            * elsewhere.among(edgesElsewhere());
    double sampled = scale * own.ids().length;
    // Without an order, the rest of a large site passes for such vertices, and would count twice.
    return sorted ? sampled + unsampled : Math.max(sampled, unsampled);
  }

  public static GraphSample take(EdgeReader source, GraphInput input) throws IOException {
    List<Split> splits = source.split(input.files(), SPLIT_BYTES);
    List<Excerpt> excerpts = Excerpt.sample(source, splits, input.weighted());
    if (excerpts.isEmpty()) {
      throw new BadInputException(input.location() + ": holds no links");
    }
    return new GraphSample(
        excerpts,
        Math.max(source.estimateLinks(splits), excerpts.stream().mapToLong(Excerpt::size).sum()),
        input.ids() == GraphInput.Ids.TEXT);
  }

  /** Lines of the input. */
  public long edges() {
    return edges;
  }

  public long vertices() {
    return Math.round(vertices);
  }

  /** Vertices that have edges. */
  double sources() {
    return sources;
  }

  /** Whether weights are wanted, and any that was sampled is not 1. */
  boolean hasWeights() {
    return hasWeights;
  }

  /** How many bits the ids span. */
  int idBits() {
    return idBits;
  }

  /** The fraction of the edges that leave their source's partition, among so many. */
  double externalFraction(int partitions) {
    double leaving = Arrays.stream(reaches).map(reach -> Math.min(1, reach * partitions)).sum();
    return Math.min(leaving / reaches.length, 1 - 1.0 / partitions);
  }

  /** The fraction of the edges that come from so many sources, those with the most. */
  double fractionFrom(long busiest) {
    // A grouped sample holds some of the sources with all their edges. Any other holds all the busy
    // ones, and many others by chance, so there a first sighting says little.
    int sampled = (int) Math.min(outDegrees.length, grouped ? busiest / scale : busiest);
    int chance = grouped ? 0 : 1;
    long sampledEdges =
        Arrays.stream(outDegrees, outDegrees.length - sampled, outDegrees.length)
            .mapToLong(degree -> degree - chance)
            .sum();
    return busiest >= sources ? 1 : Math.min(1, scale * sampledEdges / edges);
  }

  /** The distinct targets of so many external edges, counted on each worker and added up. */
  double keys(double externalEdges, int workers) {
    if (sorted || !grouped) {
      return workers * Math.min(vertices, elsewhere.among(externalEdges / workers));
    }
    double missed = 1 - 1.0 / workers;
    double nearby =
        Arrays.stream(inDegreesNearby)
            .mapToDouble(degree -> workers * (1 - Math.pow(missed, degree)))
            .sum();
    double all = scale * nearby + workers * elsewhere.among(edgesElsewhere() / workers);
    return Math.min(workers * vertices, Math.min(all, externalEdges));
  }

  /** The ids' span is taken from the middle of the sources, which a few outliers do not widen. */
  private static double[] reaches(long[] sources, long[] targets) {
    int[] chosen =
        IntStream.iterate(0, i -> i < sources.length, i -> i + 1 + sources.length / REACHES)
            .toArray();
    double[] starts =
        Arrays.stream(chosen).mapToDouble(i -> position(sources[i])).sorted().toArray();
    int tenth = starts.length / 10;
    double span = 1 + (starts[starts.length - 1 - tenth] - starts[tenth]) / 0.8;
    return Arrays.stream(chosen)
        .mapToDouble(i -> Math.abs(position(targets[i]) - position(sources[i])) / span)
        .toArray();
  }

  private static double position(long id) {
    return id < 0 ? id + 0x1p64 : id;
  }

  private double edgesElsewhere() {
    return scale * elsewhere.drawn();
  }
}
