package tessera.graph.forecast;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import tessera.api.BadInputException;
import tessera.graph.GraphInput;
import tessera.storage.links.LinkSource;
import tessera.storage.records.Split;

/**
 * What a sample says of a graph's shape.
 *
 * <p>If links come in no order, the sample is a fair one, and distinct ids are extrapolated. If
 * they come source by source, each stretch is a neighbourhood seen whole: its own pages grow in
 * step with the input, and only the targets elsewhere are extrapolated.
 */
public final class Census {
  private static final long SPLIT_BYTES = 2 << 20;

  private final long links;
  private final double scale;
  private final double pages;
  private final double sources;
  private final double packedBytes;
  private final int idBits;

  /** Whether links come source by source. */
  private final boolean grouped;

  /** Whether their sources ascend, so that nearby targets stay on their worker. */
  private final boolean sorted;

  private final Variety elsewhere;

  /** How many sampled links each source has, ascending. */
  private final int[] outDegrees;

  /** For each sampled target in its own neighbourhood, how many links point at it. */
  private final int[] inDegreesNearby;

  private Census(List<Stretch> stretches, long links) {
    this.links = links;
    long[] allSources =
        stretches.stream().flatMapToLong(each -> Arrays.stream(each.sources())).toArray();
    long[] allTargets =
        stretches.stream().flatMapToLong(each -> Arrays.stream(each.targets())).toArray();
    long[] allIds =
        LongStream.concat(Arrays.stream(allSources), Arrays.stream(allTargets)).toArray();
    scale = (double) links / allSources.length;
    packedBytes = scale * stretches.stream().mapToDouble(Stretch::packedBytes).sum();
    idBits = Stretch.spanBits(allIds, 0, allIds.length);
    outDegrees = Arrays.stream(Counts.of(allSources).times()).sorted().toArray();
    LongSummaryStatistics extremes = Arrays.stream(allIds).summaryStatistics();
    double span = 1.0 + extremes.getMax() - extremes.getMin();
    sorted = stretches.stream().mapToLong(Stretch::descents).sum() < allSources.length / 1000.0;
    grouped = stretches.stream().mapToLong(Stretch::repeats).sum() >= allSources.length / 3;
    if (grouped) {
      Neighbourhoods found = new Neighbourhoods();
      if (sorted) {
        stretches.forEach(stretch -> found.addSorted(stretch, span));
      } else {
        Counts targets = Counts.of(allTargets);
        stretches.forEach(stretch -> found.addUnsorted(stretch, targets));
      }
      inDegreesNearby = found.inDegrees.build().toArray();
      long[] others = found.elsewhere.build().toArray();
      elsewhere = Variety.of(others);
      sources = scale * found.sources;
      pages = Math.min(span, pagesOfGrouped(Counts.of(found.pages.build().toArray()), others));
    } else {
      inDegreesNearby = new int[0];
      elsewhere = Variety.of(allTargets);
      sources = Variety.of(allSources).among((double) links);
      pages = Math.min(span, Variety.of(allIds).among(2.0 * links));
    }
  }

  /**
   * Targets elsewhere are the pages of other stretches as often as sampled ones turn up among them.
   * The rest are strangers that no stretch would count, such as pages that were never crawled.
   */
  private double pagesOfGrouped(Counts own, long[] targetsElsewhere) {
    long recaptured =
        Arrays.stream(Counts.of(targetsElsewhere).ids()).filter(id -> own.timesOf(id) > 0).count();
    double strangers =
        Math.max(0, 1 - scale * recaptured / Math.max(1, elsewhere.distinct()))
            * elsewhere.among(linksElsewhere());
    double natives = scale * own.ids().length;
    // Without an order, the rest of a large site passes for strangers, and would count twice.
    return sorted ? natives + strangers : Math.max(natives, strangers);
  }

  public static Census take(LinkSource source, GraphInput input) throws IOException {
    List<Split> splits = source.split(input.files(), SPLIT_BYTES);
    List<Stretch> stretches = Stretch.sample(source, splits);
    if (stretches.isEmpty()) {
      throw new BadInputException(input.location() + ": holds no links");
    }
    return new Census(
        stretches,
        Math.max(source.estimateLinks(splits), stretches.stream().mapToLong(Stretch::size).sum()));
  }

  /** Lines of the input. */
  public long links() {
    return links;
  }

  public long pages() {
    return Math.round(pages);
  }

  /** Pages that have links. */
  double sources() {
    return sources;
  }

  /** The links as workers hold them while loading. */
  double packedBytes() {
    return packedBytes;
  }

  /** How many bits the ids span. */
  int idBits() {
    return idBits;
  }

  /** Links that neither stay near their source's id nor come from one of the busiest sources. */
  double farLinks(long busiest) {
    // A source's first sighting says little of it: a sample holds many by chance.
    int from = (int) Math.max(0, outDegrees.length - busiest);
    double near =
        scale * Arrays.stream(outDegrees, from, outDegrees.length).map(degree -> degree - 1).sum();
    return sorted ? linksElsewhere() : grouped ? links : links - near;
  }

  /** The distinct targets of each worker's links, added up over the workers. */
  double keys(int workers) {
    double missed = 1 - 1.0 / workers;
    double nearby =
        sorted
            ? inDegreesNearby.length
            : Arrays.stream(inDegreesNearby)
                .mapToDouble(degree -> workers * (1 - Math.pow(missed, degree)))
                .sum();
    return Math.min(
        workers * pages, scale * nearby + workers * elsewhere.among(linksElsewhere() / workers));
  }

  /** Those of the {@link #keys} that other workers own. */
  double remoteKeys(int workers) {
    return sorted
        ? Math.min(keys(workers), workers * elsewhere.among(linksElsewhere() / workers))
        : keys(workers);
  }

  private double linksElsewhere() {
    return scale * elsewhere.drawn();
  }
}
