package tessera.graph.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.core.step.Step;
import tessera.formats.edges.IdType;
import tessera.graph.GraphInput;
import tessera.graph.build.BuildContext;
import tessera.graph.build.GroupDraft;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PopularTarget;
import tessera.graph.source.EdgeSource;
import tessera.graph.source.SplitQueue;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** A worker's side of loading: makes the step for each command, and keeps what the steps leave. */
public final class WorkerLoader {
  private final GraphInput input;
  private final BlockSizes sizes;
  private final EdgeSource source;
  private final Runnable releaseMemory;
  private volatile @Nullable LocalGraph graph;
  private volatile IdType idType = IdType.UINT64;

  /** What one step read, for the very next to shuffle. */
  private volatile @Nullable KeptSplits kept;

  /** What shuffles have built. Every load begins with a step that drops those of an aborted one. */
  private final List<GroupDraft> drafts = new ArrayList<>();

  /** {@code releaseMemory} is told when much memory has become garbage. */
  public WorkerLoader(
      GraphInput input, BlockSizes sizes, EdgeSource source, Runnable releaseMemory) {
    this.input = input;
    this.sizes = sizes;
    this.source = source;
    this.releaseMemory = releaseMemory;
  }

  public LocalGraph graph() {
    return Objects.requireNonNull(graph, "the graph has not been loaded");
  }

  /** The type in which the ids came. */
  public IdType idType() {
    return idType;
  }

  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    KeptSplits before = kept;
    kept = null;
    long heapBytes = placement.machines().get(worker).heapBytes();
    SplitReader reader = new SplitReader(input, source);
    return switch (Wire.decode(LoadCommand.class, common)) {
      case LoadCommand.Read read -> {
        graph = null;
        drafts.clear();
        KeptSplits fresh = KeptSplits.none(read.edges() / placement.workers(), heapBytes);
        kept = fresh;
        yield new ReadStep(reader, new SplitQueue(worker, own, 1), read, fresh, heapBytes);
      }
      case LoadCommand.Survey survey -> {
        drafts.clear();
        yield new InventoryStep(under(survey.partitioning(), placement), placement, worker);
      }
      case LoadCommand.Shuffle shuffle -> {
        KeptSplits read =
            before != null
                ? before
                : KeptSplits.none(expected(shuffle, placement, worker), heapBytes);
        Partitioning partitioning = shuffle.partitioning();
        Ranges ranges = under(partitioning, placement).ranges();
        BuildContext context =
            new BuildContext(
                input,
                shuffle.hasWeights(),
                sizes,
                partitioning,
                ranges,
                read.pool(),
                heapBytes,
                releaseMemory);
        yield new ShuffleStep(
            context,
            placement,
            worker,
            shuffle,
            reader,
            LoadCommand.Splits.decode(own),
            read,
            drafts::add);
      }
      case LoadCommand.ExchangeKeys exchange -> {
        idType = exchange.idType();
        List<GroupDraft> taken = List.copyOf(drafts);
        drafts.clear();
        yield new KeyExchangeStep(input, graph(), taken, placement, worker, exchange);
      }
    };
  }

  /** Callable from any thread. */
  public List<PopularTarget> popular() {
    LocalGraph held = graph;
    return held == null ? List.of() : held.popular();
  }

  /** Callable from any thread. */
  public long bytes() {
    LocalGraph held = graph;
    KeptSplits loading = kept;
    return (held == null ? 0 : held.bytes()) + (loading == null ? 0 : loading.pool().bytes());
  }

  /** A worker that missed epochs may hold edges from a load that was never recorded. */
  private LocalGraph under(Partitioning partitioning, Placement placement) {
    LocalGraph held = graph;
    if (held == null || !held.partitioning().sameAs(partitioning)) {
      held = new LocalGraph(partitioning, placement.partitions());
      graph = held;
    }
    return held;
  }

  private static long expected(LoadCommand.Shuffle shuffle, Placement placement, int worker) {
    long own = Arrays.stream(shuffle.wanted()).filter(p -> placement.ownerOf(p) == worker).count();
    return shuffle.edges() * own / Math.max(1, shuffle.wanted().length);
  }
}
