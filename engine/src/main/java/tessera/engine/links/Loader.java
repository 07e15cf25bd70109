package tessera.engine.links;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.LinkInput;
import tessera.engine.port.LinkSource;
import tessera.engine.port.LinkSource.Split;
import tessera.engine.step.InputTable.Loaded;
import tessera.engine.step.Placement;
import tessera.engine.step.Steps;
import tessera.engine.wire.Wire;

/**
 * The controller's side of loading, for one epoch.
 *
 * <pre>
 * the first time:  gauge, parse, cut ranges, shuffle, introduce
 * in later epochs: survey, shuffle what is missing from the splits that fed it, introduce
 * </pre>
 */
final class Loader {
  private static final long SPLIT_BYTES = 32 << 20;
  private static final long LEAST_SPLIT_BYTES = 1 << 20;
  private static final int SPLITS_A_LANE = 8;

  /** A worker reads up to this many shares from its own disk before others read from it. */
  private static final int MOST_SHARES_READ = 2;

  /**
   * What is recorded of a load.
   *
   * @param firstRanges for each split, the range of its lowest source
   * @param lastRanges that of its highest, or -1 if it is empty
   */
  record Layout(long splitBytes, Cut cut, int[] firstRanges, int[] lastRanges) {}

  private final LinkInput input;
  private final LinkSource source;
  private final Steps steps;
  private final Placement placement;

  Loader(LinkInput input, LinkSource source, Steps steps) {
    this.input = input;
    this.source = source;
    this.steps = steps;
    placement = steps.placement();
  }

  Loaded load() throws IOException {
    List<Reading> readings = split(SPLIT_BYTES);
    long splitBytes = splitBytesFor(readings);
    if (splitBytes != SPLIT_BYTES) {
      readings = split(splitBytes);
    }
    List<Split> ofLinks =
        readings.stream().filter(each -> !each.lone()).map(Reading::split).toList();
    long expected = source.estimateLinks(ofLinks) * (input.undirected() ? 2 : 1);
    Footprint.check(input, expected, 0, expected * Footprint.LEAST_PACKED_BYTES, placement);

    long samples = Math.clamp(128L * placement.partitions(), 1 << 15, 1 << 18);
    Order gauge = new Order.Gauge(expected / lanes());
    Speeds speeds = Speeds.of(placement, run(gauge, Map.of(), GaugeStep.Report.class).speeds());
    double[] mostRead =
        Footprint.mostShares(
            input, expected, 0, expected * Footprint.LEAST_PACKED_BYTES, placement);
    Readers readers = readers(readings, readings, speeds.readingShares(mostRead), mostRead);
    Order parse = new Order.Parse(Math.max(1, expected / samples), expected);
    ParseStep.Report parsed = run(parse, readers.encode(), ParseStep.Report.class);
    ParseStep.Extent[] extents = new ParseStep.Extent[readings.size()];
    parsed.extents().forEach(extent -> extents[extent.split()] = extent);
    if (Arrays.stream(extents).allMatch(extent -> extent.count() == 0)) {
      throw new BadInputException(input.location() + ": holds no links");
    }
    long links = Arrays.stream(extents, 0, ofLinks.size()).mapToLong(ParseStep.Extent::count).sum();
    Sample sample = parsed.sample();
    Footprint.check(input, links, sample.estimatePages(), parsed.packedBytes(), placement);

    double[] mostOwned =
        Footprint.mostShares(input, links, sample.estimatePages(), parsed.packedBytes(), placement);
    double[] shares = speeds.refinedBy(parsed.speeds()).owningShares(mostOwned);
    Costs costs = new Costs(sample);
    List<Stretch> stretches =
        Division.of(costs, splitsRead(readers, extents), shares, placement.partitionCounts());
    Cut cut =
        Cut.of(fingerprint(readings), parsed.least(), parsed.most(), costs, stretches, placement);

    int[] all = IntStream.range(0, placement.partitions()).toArray();
    long[] bundles = sorted(run(new Order.Shuffle(cut, all, links), Map.of(), long[].class));
    Map<String, Long> counts = introduce(new Order.Introduce(bundles, bundles, all));
    byte[] layout = Wire.encode(Layout.class, layout(splitBytes, cut, extents));
    return new Loaded(counts, layout, cut.sizes(costs, placement.partitions()));
  }

  /** Brings back what was lost of an earlier load. */
  void reload(Loaded recorded) throws IOException {
    Layout layout = Wire.decode(Layout.class, recorded.layout());
    SurveyStep.Report held = run(new Order.Survey(layout.cut()), Map.of(), SurveyStep.Report.class);
    long[] bundles = held.bundles();
    if (held.missing().length > 0) {
      long links = recorded.counts().getOrDefault(LinkTable.LINKS, 0L);
      long lost = links / placement.partitions() * held.missing().length;
      long pages = recorded.counts().getOrDefault(LinkTable.PAGES, 0L);
      Footprint.check(input, links, pages, 0, placement);
      Order shuffle = new Order.Shuffle(layout.cut(), held.missing(), lost);
      Readers readers = rereaders(held.missing(), layout);
      bundles = Bits.concatenate(bundles, run(shuffle, readers.encode(), long[].class));
    }
    bundles = sorted(bundles);
    long[] strangers = Arrays.stream(bundles).filter(bundle -> !held.wasHeard(bundle)).toArray();
    if ((held.bare().length > 0 || strangers.length > 0)
        && !introduce(new Order.Introduce(bundles, strangers, held.bare()))
            .equals(recorded.counts())) {
      throw changed();
    }
  }

  private Readers rereaders(int[] missing, Layout layout) throws IOException {
    List<Reading> readings = split(layout.splitBytes());
    if (fingerprint(readings) != layout.cut().input()) {
      throw changed();
    }
    Arrays.sort(missing);
    int[] partitions = layout.cut().partitions();
    int[] missingBefore = new int[partitions.length + 1];
    for (int range = 0; range < partitions.length; range++) {
      boolean lost = Arrays.binarySearch(missing, partitions[range]) >= 0;
      missingBefore[range + 1] = missingBefore[range] + (lost ? 1 : 0);
    }
    List<Reading> feeding =
        readings.stream()
            .filter(
                each ->
                    missingBefore[layout.lastRanges()[each.index()] + 1]
                        > missingBefore[layout.firstRanges()[each.index()]])
            .toList();
    // What is read again is sent on at once, so memory sets no limit.
    double[] unlimited = new double[placement.workers()];
    Arrays.fill(unlimited, 1);
    double[] shares = Speeds.of(placement, List.of()).readingShares(unlimited);
    return readers(feeding, readings, shares, unlimited);
  }

  private Readers readers(
      List<Reading> wanted, List<Reading> all, double[] shares, double[] mostShares) {
    double bytes = all.stream().mapToDouble(Reading::cost).sum();
    double[] mostBytes = new double[shares.length];
    for (int worker = 0; worker < shares.length; worker++) {
      double most = MOST_SHARES_READ * Math.max(shares[worker], 1.0 / shares.length);
      mostBytes[worker] = bytes * Math.clamp(mostShares[worker], shares[worker], most);
    }
    return new Readers(wanted, placement, shares, mostBytes);
  }

  private List<Reading> split(long splitBytes) throws IOException {
    List<Reading> readings = new ArrayList<>();
    for (Split split : source.split(input.location(), splitBytes)) {
      readings.add(new Reading(readings.size(), split, false));
    }
    if (input.vertices().isPresent()) {
      for (Split split : source.split(input.vertices().get(), splitBytes)) {
        readings.add(new Reading(readings.size(), split, true));
      }
    }
    return readings;
  }

  /** Smaller than usual if some lanes would otherwise have little to read. */
  private long splitBytesFor(List<Reading> readings) {
    long bytes = readings.stream().mapToLong(each -> each.split().bytes()).sum();
    return Math.clamp(bytes / (lanes() * SPLITS_A_LANE), LEAST_SPLIT_BYTES, SPLIT_BYTES);
  }

  private long lanes() {
    return placement.machines().stream().mapToLong(Placement.Machine::lanes).sum();
  }

  private List<Division.Read> splitsRead(Readers readers, ParseStep.Extent[] extents) {
    List<Division.Read> read = new ArrayList<>();
    for (int worker = 0; worker < placement.workers(); worker++) {
      for (Reading reading : readers.of(worker)) {
        ParseStep.Extent extent = extents[reading.index()];
        if (!reading.lone() && extent.count() > 0) {
          read.add(new Division.Read(worker, extent.least(), extent.most()));
        }
      }
    }
    return read;
  }

  private static Layout layout(long splitBytes, Cut cut, ParseStep.Extent[] extents) {
    Ranges ranges = cut.ranges();
    int[] first = new int[extents.length];
    int[] last = new int[extents.length];
    for (ParseStep.Extent extent : extents) {
      first[extent.split()] = extent.count() == 0 ? 0 : ranges.rangeOf(extent.least());
      last[extent.split()] = extent.count() == 0 ? -1 : ranges.rangeOf(extent.most());
    }
    return new Layout(splitBytes, cut, first, last);
  }

  /** Leaves out where the splits lie, which may change while they do not. */
  private static long fingerprint(List<Reading> readings) {
    long fingerprint = 0;
    for (Reading reading : readings) {
      Split split = reading.split();
      fingerprint = Bits.fold(Bits.fold(fingerprint, split.start()), split.end());
      for (char letter : (split.location() + '\n' + split.version()).toCharArray()) {
        fingerprint = Bits.fold(fingerprint, letter);
      }
    }
    return fingerprint;
  }

  private Map<String, Long> introduce(Order.Introduce order) {
    IntroduceStep.Report held = run(order, Map.of(), IntroduceStep.Report.class);
    return new TreeMap<>(Map.of(LinkTable.PAGES, held.pages(), LinkTable.LINKS, held.links()));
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
