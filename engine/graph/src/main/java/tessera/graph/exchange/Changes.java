package tessera.graph.exchange;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThreads;
import tessera.graph.Graph;
import tessera.graph.exchange.RoundMemory.KeptValues;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.Route;

/**
 * The sending end of {@code sendChanges}, for one table on one worker.
 *
 * <pre>
 * idle --kernels send: the values travel whole, and replace the table's--> in a series
 * in a series --they send in the same scope: changes travel, and are added--> in a series
 * in a series --they add the sinks: those get whole values, the sources changes--> in a series
 * in a series --a round in which they do not send, or leave the sinks out--> as from idle
 * </pre>
 *
 * <p>Sums are exact, so the table holds the same bits either way. What the sources last sent is
 * therefore only a cache, which no checkpoint saves: every epoch begins idle. Workers agree on the
 * state because all kernels must send in the same rounds, which {@link Inbound} checks.
 */
public final class Changes {
  private final LocalGraph graph;
  private final Inbound inbound;
  private final RoundMemory memory;
  private final boolean onHeap;

  /** By partition. */
  private final Map<Integer, KeptValues> lastSent = new TreeMap<>();

  // Null for a round in which no kernel sent.
  private Graph.@Nullable Scope lastScope;
  private Graph.@Nullable Scope scope;
  private int senders;

  /** Must be made before the table's scatters, whose bins may have to give way. */
  public Changes(LocalGraph graph, Inbound inbound, RoundMemory memory) {
    this.graph = graph;
    this.inbound = inbound;
    this.memory = memory;
    onHeap = inbound.addsChanges() && memory.reserveLastValues();
    long totals = onHeap ? totalsToSources(graph) : 0;
    if (onHeap && memory.reserveHistories(Histories.BYTES_PER_VALUE * totals)) {
      inbound.histories.reserve(totals);
    }
  }

  /** How many this worker sends and receives in a round. */
  private static long totalsToSources(LocalGraph graph) {
    long sent =
        graph.groups().stream()
            .flatMap(group -> group.external().targetBlocks().stream())
            .flatMap(block -> block.routes().stream())
            .filter(route -> !route.toSinks() && !graph.holds(route.partition()))
            .mapToLong(Route::values)
            .sum();
    Set<Long> own = graph.groups().stream().map(PartitionGroup::identity).collect(toSet());
    return sent
        + graph.partitions().stream().mapToLong(each -> each.routing().totalsToSources(own)).sum();
  }

  /** Notes that one more kernel sends, and returns what all of them send in this round. */
  public synchronized Content join(Graph.Scope wanted) {
    if (scope != null && scope != wanted) {
      throw inbound.misuse();
    }
    scope = wanted;
    senders++;
    return scope == lastScope || addsSinks() ? Content.CHANGES : Content.WHOLE;
  }

  /** Whether this round continues a series that has left the sinks out so far. */
  public synchronized boolean addsSinks() {
    return inbound.addsChanges()
        && lastScope == Graph.Scope.SOURCES
        && scope == Graph.Scope.ALL_VERTICES;
  }

  /** The values that a partition's kernel has computed in this round. */
  public synchronized Scatter.Evaluation wholeValuesOf(EdgePartition partition) {
    KeptValues kept = Objects.requireNonNull(lastSent.get(partition.partition()));
    List<EdgePartition.Block> blocks = partition.blocks();
    return (block, _, _, values) -> {
      int sources = block < blocks.size() ? blocks.get(block).sources().sources() : 0;
      if (sources > 0) {
        kept.get(block, values, sources);
      }
      return sources;
    };
  }

  /** Remembers the values of a partition's sources, and in a series turns them into changes. */
  public synchronized Scatter.Evaluation of(EdgePartition partition, Scatter.Evaluation whole) {
    if (!inbound.addsChanges()) {
      return whole;
    }
    KeptValues last = lastSent.get(partition.partition());
    KeptValues next = onHeap && last != null ? last : memory.forNextRound(partition, onHeap);
    lastSent.put(partition.partition(), next);
    boolean inSeries = scope == lastScope || addsSinks();
    return (block, from, to, values) -> {
      int sources = whole.evaluate(block, from, to, values);
      if (sources > 0 && inSeries) {
        next.putAndSubtract(block, values, sources, Objects.requireNonNull(last));
      } else if (sources > 0) {
        next.put(block, values, sources);
      }
      return sources;
    };
  }

  /**
   * Called in every round, once this worker's own work is done. The first of a series has no
   * changes.
   */
  public void prepareNextRound(TaskThreads threads) throws IOException {
    inbound.histories.allocate(threads);
  }

  /** Called in every round, once this worker's kernels have returned. */
  public synchronized void endRound() {
    if (senders > 0 && senders != graph.partitions().size()) {
      throw inbound.misuse();
    }
    lastScope = scope;
    scope = null;
    senders = 0;
  }
}
