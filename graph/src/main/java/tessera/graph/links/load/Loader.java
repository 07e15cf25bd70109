package tessera.graph.links.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.engine.step.InputTable.Loaded;
import tessera.engine.step.Placement;
import tessera.engine.step.Steps;
import tessera.engine.wire.Wire;
import tessera.graph.GraphInput;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.ids.Cut;
import tessera.graph.links.packed.Footprint;
import tessera.graph.links.share.Costs;
import tessera.graph.links.share.Cutting;
import tessera.graph.links.share.Division;
import tessera.graph.links.share.Readers;
import tessera.graph.links.share.Reading;
import tessera.graph.links.share.Speeds;
import tessera.graph.links.share.Stretch;
import tessera.storage.links.IdType;
import tessera.storage.links.LinkSource;

/**
 * The controller's side of loading, for one epoch.
 *
 * <pre>
 * the first time:  gauge, parse, cut ranges, shuffle, introduce
 * in later epochs: survey, shuffle what is missing from the splits that fed it, introduce
 * </pre>
 */
public final class Loader {
  /** The name, among a load's counts, of the number of pages. */
  private static final String PAGES = "pages";

  /** The name of the number of links, which counts a line twice if the input is undirected. */
  private static final String LINKS = "links";

  /** A worker reads up to this many shares from its own disk before others read from it. */
  private static final int MOST_SHARES_READ = 2;

  private final GraphInput input;
  private final LinkSource source;
  private final Steps steps;
  private final Placement placement;

  public Loader(GraphInput input, LinkSource source, Steps steps) {
    this.input = input;
    this.source = source;
    this.steps = steps;
    placement = steps.placement();
  }

  public Loaded load() throws IOException {
    Splits splits = Splits.forLanes(source, input, lanes());
    long expected = source.estimateLinks(splits.ofLinks()) * (input.undirected() ? 2 : 1);
    Footprint foreseen = Footprint.beforeReading(input, expected);
    foreseen.check(placement);
    Speeds speeds = gauge(expected);

    double[] mostRead = foreseen.mostShares(placement);
    Readers readers = readers(splits.readings(), splits, speeds.readingShares(mostRead), mostRead);
    ParseStep.Report parsed = parse(readers, expected);
    List<ParseStep.Extent> extents = parsed.extentsInOrder();
    long links =
        extents.stream().limit(splits.ofLinks().size()).mapToLong(ParseStep.Extent::count).sum();
    Footprint found =
        new Footprint(input, links, parsed.sample().estimatePages(), parsed.packedBytes());
    found.check(placement);

    double[] shares = speeds.refinedBy(parsed.speeds()).owningShares(found.mostShares(placement));
    Costs costs = new Costs(parsed.sample());
    List<Stretch> stretches =
        Division.of(costs, splitsRead(readers, extents), shares, placement.partitionCounts());
    Cut cut =
        Cutting.cut(
            splits.fingerprint(), parsed.least(), parsed.most(), costs, stretches, placement);

    int[] all = IntStream.range(0, placement.partitions()).toArray();
    long[] bundles = sorted(run(new Order.Shuffle(cut, all, links), Map.of(), long[].class));
    Map<String, Long> counts =
        introduce(new Order.Introduce(bundles, bundles, all, parsed.summary().idType()));
    counts.putAll(parsed.summary().counts());
    parsed.summary().notes(input.files(), input.weighted()).forEach(steps::note);
    return new Loaded(
        counts,
        Wire.encode(Layout.class, Layout.of(splits.bytesEach(), cut, extents)),
        Cutting.sizes(cut, costs, placement.partitions()));
  }

  /** Brings back what was lost of an earlier load. */
  public void reload(Loaded recorded) throws IOException {
    Layout layout = Wire.decode(Layout.class, recorded.layout());
    SurveyStep.Report held = run(new Order.Survey(layout.cut()), Map.of(), SurveyStep.Report.class);
    long[] rebuilt =
        held.missing().length == 0 ? new long[0] : rebuild(held.missing(), layout, recorded);
    long[] bundles = sorted(Bits.concatenate(held.bundles(), rebuilt));
    long[] strangers = Arrays.stream(bundles).filter(bundle -> !held.wasHeard(bundle)).toArray();
    if (held.bare().length == 0 && strangers.length == 0) {
      return;
    }
    Map<String, Long> counts =
        introduce(
            new Order.Introduce(
                bundles, strangers, held.bare(), IdType.recordedIn(recorded.counts())));
    if (!recorded.counts().entrySet().containsAll(counts.entrySet())) {
      throw changed();
    }
  }

  private Speeds gauge(long links) {
    Order gauge = new Order.Gauge(links / lanes());
    return Speeds.of(placement, run(gauge, Map.of(), GaugeStep.Report.class).speeds());
  }

  private ParseStep.Report parse(Readers readers, long expectedLinks) {
    long samples = Math.clamp(128L * placement.partitions(), 1 << 15, 1 << 18);
    Order parse = new Order.Parse(Math.max(1, expectedLinks / samples), expectedLinks);
    ParseStep.Report parsed = run(parse, readers.encode(), ParseStep.Report.class);
    parsed.summary().check(input.files());
    if (parsed.extents().stream().allMatch(extent -> extent.count() == 0)) {
      throw new BadInputException(input.location() + ": holds no links");
    }
    return parsed;
  }

  /** Has the links of these partitions read again, and returns the bundles that they are now in. */
  private long[] rebuild(int[] missing, Layout layout, Loaded recorded) throws IOException {
    long links = recorded.counts().getOrDefault(LINKS, 0L);
    new Footprint(input, links, recorded.counts().getOrDefault(PAGES, 0L), 0).check(placement);
    Splits splits = Splits.of(source, input, layout.splitBytes());
    if (splits.fingerprint() != layout.cut().input()) {
      throw changed();
    }
    // What is read again is sent on at once, so memory sets no limit.
    double[] unlimited = new double[placement.workers()];
    Arrays.fill(unlimited, 1);
    double[] shares = Speeds.of(placement, List.of()).readingShares(unlimited);
    Readers readers = readers(layout.feeding(missing, splits), splits, shares, unlimited);
    long lost = links / placement.partitions() * missing.length;
    // An owner's bundle is named after its partitions in the order that it is given them.
    int[] ascending = Arrays.stream(missing).sorted().toArray();
    return run(new Order.Shuffle(layout.cut(), ascending, lost), readers.encode(), long[].class);
  }

  private Map<String, Long> introduce(Order.Introduce order) {
    IntroduceStep.Report held = run(order, Map.of(), IntroduceStep.Report.class);
    return new TreeMap<>(
        Map.of(
            PAGES,
            held.pages(),
            LINKS,
            held.links(),
            "vertices",
            held.pages(),
            "edges",
            held.links()));
  }

  private Readers readers(List<Reading> wanted, Splits all, double[] shares, double[] mostShares) {
    double bytes = all.cost();
    double[] mostBytes = new double[shares.length];
    for (int worker = 0; worker < shares.length; worker++) {
      double most = MOST_SHARES_READ * Math.max(shares[worker], 1.0 / shares.length);
      mostBytes[worker] = bytes * Math.clamp(mostShares[worker], shares[worker], most);
    }
    return new Readers(wanted, placement, shares, mostBytes);
  }

  private List<Division.Read> splitsRead(Readers readers, List<ParseStep.Extent> extents) {
    List<Division.Read> read = new ArrayList<>();
    for (int worker = 0; worker < placement.workers(); worker++) {
      for (Reading reading : readers.of(worker)) {
        ParseStep.Extent extent = extents.get(reading.index());
        if (!reading.lone() && extent.count() > 0) {
          read.add(new Division.Read(worker, extent.least(), extent.most()));
        }
      }
    }
    return read;
  }

  private long lanes() {
    return placement.machines().stream().mapToLong(Placement.Machine::lanes).sum();
  }

  private <T> T run(Order order, Map<Integer, byte[]> own, Class<T> report) {
    return Wire.decode(report, steps.run(Wire.encode(Order.class, order), own));
  }

  private static long[] sorted(long[] bundles) {
    return Arrays.stream(bundles).sorted().toArray();
  }

  private BadInputException changed() {
    return new BadInputException(
        input.location() + ": changed since the job loaded it, so the job must start anew");
  }
}
