package tessera.graph.exchange;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.graph.Graph;
import tessera.graph.exchange.RoundMemory.KeptValues;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.LocalGraph;

/**
 * The sending end of {@code sendChanges}, for one table on one worker.
 *
 * <pre>
 * idle --kernels send: the values travel whole, and replace the table's--> in a series
 * in a series --they send in the same scope: changes travel, and are added--> in a series
 * in a series --a round in which they do not, or in another scope--> as from idle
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
  }

  /** Notes that one more kernel sends, and returns what all of them send in this round. */
  public synchronized Content join(Graph.Scope wanted) {
    if (scope != null && scope != wanted) {
      throw inbound.misuse();
    }
    scope = wanted;
    senders++;
    return scope == lastScope ? Content.CHANGES : Content.WHOLE;
  }

  /** Remembers the values of a partition's sources, and in a series turns them into changes. */
  public synchronized Scatter.Evaluation of(EdgePartition partition, Scatter.Evaluation whole) {
    if (!inbound.addsChanges()) {
      return whole;
    }
    KeptValues last = lastSent.get(partition.partition());
    KeptValues next = onHeap && last != null ? last : memory.forNextRound(partition, onHeap);
    lastSent.put(partition.partition(), next);
    boolean inSeries = scope == lastScope;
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
