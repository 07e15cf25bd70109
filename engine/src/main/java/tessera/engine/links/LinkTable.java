package tessera.engine.links;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tessera.api.LinkInput;
import tessera.api.Links;
import tessera.engine.port.LinkSource;
import tessera.engine.step.HotKey;
import tessera.engine.step.InputTable;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.step.Steps;
import tessera.engine.wire.Wire;

/** A job's links on one node. The controller's instance only orders steps, and holds nothing. */
public final class LinkTable implements InputTable {
  /** The name, among a load's counts, of the number of pages. */
  public static final String PAGES = "pages";

  /** The name of the number of links, which counts a line twice if the input is undirected. */
  public static final String LINKS = "links";

  private final Links links;
  private final LinkSource source;
  private final LongToDoubleFunction gauge;
  private volatile @Nullable HeldLinks heldLinks;

  /** What one step parsed for the very next to shuffle. */
  private volatile @Nullable Parsed parsed;

  /** The gauge is {@link tessera.engine.port.Scheduler#gauge}. */
  public LinkTable(Links links, LinkSource source, LongToDoubleFunction gauge) {
    this.links = links;
    this.source = source;
    this.gauge = gauge;
  }

  public Links links() {
    return links;
  }

  /** The partition where a page with this id is or would be. */
  public int partitionOf(long id) {
    return heldLinks().ranges().partitionOf(id);
  }

  /** The pages of a partition that this worker owns. */
  public Pages pages(int partition) {
    return member(partition).pages();
  }

  /** A partition that this worker owns. */
  public LinkPartition member(int partition) {
    return heldLinks().member(partition);
  }

  HeldLinks heldLinks() {
    return Objects.requireNonNull(heldLinks, "the links have not been loaded");
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    Loader loader = new Loader(links.input(), source, steps);
    if (recorded.isEmpty()) {
      return loader.load();
    }
    loader.reload(recorded.get());
    return recorded.get();
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    Parsed before = parsed;
    parsed = null;
    return switch (Wire.decode(Order.class, common)) {
      case Order.Gauge order -> {
        heldLinks = null;
        yield new GaugeStep(gauge, order, worker);
      }
      case Order.Parse parse -> {
        heldLinks = null;
        Parsed fresh = nothingParsed(parse.links(), placement, worker);
        parsed = fresh;
        yield new ParseStep(links.input(), source, worker, parse, Reading.decode(own), fresh);
      }
      case Order.Survey survey -> new SurveyStep(under(survey.cut(), placement), placement, worker);
      case Order.Shuffle shuffle ->
          new ShuffleStep(
              links.input(),
              source,
              placement,
              worker,
              shuffle,
              Reading.decode(own),
              under(shuffle.cut(), placement),
              before != null ? before : nothingParsed(shuffle.links(), placement, worker));
      case Order.Introduce introduce ->
          new IntroduceStep(
              heldLinks(),
              placement,
              worker,
              introduce,
              links.input().use() != LinkInput.Use.FOLLOW);
    };
  }

  @Override
  public String name() {
    return links.name();
  }

  @Override
  public List<HotKey> hotKeys() {
    HeldLinks held = heldLinks;
    return held == null
        ? List.of()
        : held.popular().stream()
            .map(each -> new HotKey(name(), Long.toUnsignedString(each.id()), each.links()))
            .toList();
  }

  @Override
  public long bytes() {
    HeldLinks held = heldLinks;
    Parsed loading = parsed;
    return (held == null ? 0 : held.bytes()) + (loading == null ? 0 : loading.blocks().bytes());
  }

  /** A worker that missed epochs may hold links from a load that was never recorded. */
  private HeldLinks under(Cut cut, Placement placement) {
    HeldLinks held = heldLinks;
    if (held == null || !held.cut().sameAs(cut)) {
      held = new HeldLinks(cut, placement.partitions());
      heldLinks = held;
    }
    return held;
  }

  private static Parsed nothingParsed(long allLinks, Placement placement, int worker) {
    long heapBytes = placement.machines().get(worker).heapBytes();
    return new Parsed(new Blocks(allLinks / placement.workers(), heapBytes));
  }
}
