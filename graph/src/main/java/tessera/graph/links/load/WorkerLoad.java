package tessera.graph.links.load;

import java.util.List;
import java.util.Objects;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.wire.Wire;
import tessera.graph.GraphInput;
import tessera.graph.links.bundle.HeldLinks;
import tessera.graph.links.bundle.Popular;
import tessera.graph.links.ids.Cut;
import tessera.graph.links.packed.Blocks;
import tessera.graph.links.share.Reading;
import tessera.storage.links.IdType;
import tessera.storage.links.LinkSource;

/** A worker's side of loading: makes the step for each order, and keeps what the steps leave. */
public final class WorkerLoad {
  private final GraphInput input;
  private final LinkSource source;
  private final LongToDoubleFunction gauge;
  private volatile @Nullable HeldLinks heldLinks;
  private volatile IdType idType = IdType.UINT64;

  /** What one step parsed for the very next to shuffle. */
  private volatile @Nullable Parsed parsed;

  /** The gauge is {@link tessera.engine.port.Scheduler#gauge}. */
  public WorkerLoad(GraphInput input, LinkSource source, LongToDoubleFunction gauge) {
    this.input = input;
    this.source = source;
    this.gauge = gauge;
  }

  public HeldLinks heldLinks() {
    return Objects.requireNonNull(heldLinks, "the links have not been loaded");
  }

  public IdType idType() {
    return idType;
  }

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
        yield new ParseStep(input, source, worker, parse, Reading.decode(own), fresh);
      }
      case Order.Survey survey -> new SurveyStep(under(survey.cut(), placement), placement, worker);
      case Order.Shuffle shuffle ->
          new ShuffleStep(
              input,
              source,
              placement,
              worker,
              shuffle,
              Reading.decode(own),
              under(shuffle.cut(), placement),
              before != null ? before : nothingParsed(shuffle.links(), placement, worker));
      case Order.Introduce introduce -> {
        idType = introduce.idType();
        yield new IntroduceStep(heldLinks(), placement, worker, introduce, input);
      }
    };
  }

  /** Callable from any thread. */
  public List<Popular> popular() {
    HeldLinks held = heldLinks;
    return held == null ? List.of() : held.popular();
  }

  /** Callable from any thread. */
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
