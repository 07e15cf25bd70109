package tessera.graph.links.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Step;
import tessera.engine.wire.Wire;
import tessera.graph.GraphInput;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.packed.Pile;
import tessera.graph.links.packed.Run;
import tessera.graph.links.share.Reading;
import tessera.graph.links.share.Sample;
import tessera.graph.links.share.Speeds;
import tessera.storage.links.LinkSource;
import tessera.storage.links.ReadSummary;

/**
 * Reads a worker's splits into packed runs and samples them. Ranges are cut only afterwards, from
 * all that was read, so no order of the input can mislead them.
 */
final class ParseStep implements Step {
  /**
   * What was in a split.
   *
   * @param count its links or lone pages; if none, the bounds mean nothing
   * @param least its lowest source or lone page
   * @param most its highest
   */
  record Extent(int split, long count, long least, long most, int checksum) {}

  /** What was read, with the lowest and highest of all ids. */
  record Report(
      List<Extent> extents,
      long least,
      long most,
      long packedBytes,
      Sample sample,
      ReadSummary summary,
      List<Speeds.Speed> speeds) {
    /** One for each split. */
    List<Extent> extentsInOrder() {
      return extents.stream().sorted(Comparator.comparingInt(Extent::split)).toList();
    }

    Report with(Report other) {
      return new Report(
          Stream.concat(extents.stream(), other.extents.stream()).toList(),
          Bits.minUnsigned(least, other.least),
          Bits.maxUnsigned(most, other.most),
          packedBytes + other.packedBytes,
          sample.with(other.sample),
          summary.with(other.summary),
          Stream.concat(speeds.stream(), other.speeds.stream()).toList());
    }
  }

  /** Less reading than this says little about a machine. */
  private static final long LEAST_TIMED_NANOS = 300_000_000;

  private final GraphInput input;
  private final LinkSource source;
  private final int worker;
  private final Order.Parse order;
  private final List<Reading> readings;
  private final Parsed parsed;
  private final List<Parser> parsers = new ArrayList<>();

  ParseStep(
      GraphInput input,
      LinkSource source,
      int worker,
      Order.Parse order,
      List<Reading> readings,
      Parsed parsed) {
    this.input = input;
    this.source = source;
    this.worker = worker;
    this.order = order;
    this.readings = readings;
    this.parsed = parsed;
  }

  @Override
  public void send(Lanes lanes) throws IOException {
    for (int lane = 0; lane < lanes.count(); lane++) {
      parsers.add(new Parser());
    }
    lanes.forEach(
        readings.size(), (lane, item) -> parsers.get(lane.index()).read(readings.get(item), lane));
  }

  @Override
  public byte[] finish(Lanes lanes) {
    Report all = parsers.stream().map(Parser::report).reduce(Report::with).orElseThrow();
    double links = all.extents.stream().mapToLong(Extent::count).sum();
    long nanos = parsers.stream().mapToLong(parser -> parser.nanos).sum();
    Speeds.Speed speed = new Speeds.Speed(worker, nanos < LEAST_TIMED_NANOS ? 0 : links / nanos);
    return Wire.encode(
        Report.class,
        new Report(
            all.extents,
            all.least,
            all.most,
            all.packedBytes,
            all.sample,
            all.summary,
            List.of(speed)));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.encode(
        Report.class, Wire.decode(Report.class, report).with(Wire.decode(Report.class, other)));
  }

  /** One lane's part. */
  private final class Parser {
    private final int columns = Run.columnsFor(input);
    private final Pile links = new Pile(parsed.blocks(), columns);
    private final Pile lonePages = new Pile(parsed.blocks(), 1);
    private final Sample.Drawing drawing = new Sample.Drawing(order.linksEach());
    private final List<Extent> extents = new ArrayList<>();
    private final Bounds all = new Bounds();
    private ReadSummary summary = ReadSummary.EMPTY;
    private long packedBytes;
    private long nanos;

    Parser() {
      parsed.links().add(links);
      parsed.lonePages().add(lonePages);
    }

    void read(Reading reading, Lane lane) throws IOException {
      long startNanos = lane.nowNanos();
      Bounds sources = new Bounds();
      Run run = Run.blank(reading.lone() ? 1 : columns);
      ReadSummary found =
          reading.read(
              source,
              input,
              lane,
              (values, count) -> {
                sources.add(values[Run.SOURCE], count);
                drawing.addPages(values[Run.SOURCE], count);
                if (!reading.lone()) {
                  all.add(values[Run.TARGET], count);
                  drawing.addPages(values[Run.TARGET], count);
                  drawing.addSources(values[Run.SOURCE], count);
                }
                keep(values, count, run, reading.lone() ? lonePages : links);
              });
      summary = summary.with(found);
      nanos += lane.nowNanos() - startNanos;
      extents.add(
          new Extent(
              reading.index(), sources.count, sources.least(), sources.most(), found.checksum()));
      if (sources.count > 0) {
        all.add(new long[] {sources.least(), sources.most()}, 2);
      }
    }

    private void keep(long[][] values, int count, Run run, Pile pile) {
      for (int from = 0; from < count; from += Run.MAX_LINKS) {
        run.pack(values, from, Math.min(Run.MAX_LINKS, count - from));
        pile.add(run);
        packedBytes += run.length();
      }
    }

    Report report() {
      return new Report(
          extents, all.least(), all.most(), packedBytes, drawing.sample(), summary, List.of());
    }
  }

  /** The lowest and highest of some ids, held with flipped signs so that signed order serves. */
  private static final class Bounds {
    private long low = Long.MAX_VALUE;
    private long high = Long.MIN_VALUE;
    private long count;

    void add(long[] ids, int length) {
      long lowest = low;
      long highest = high;
      for (int i = 0; i < length; i++) {
        lowest = Math.min(lowest, ids[i] ^ Long.MIN_VALUE);
        highest = Math.max(highest, ids[i] ^ Long.MIN_VALUE);
      }
      low = lowest;
      high = highest;
      count += length;
    }

    long least() {
      return low ^ Long.MIN_VALUE;
    }

    long most() {
      return high ^ Long.MIN_VALUE;
    }
  }
}
