package tessera.graph.exchange;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tessera.core.step.TaskThread;
import tessera.core.table.primitive.Fold;
import tessera.graph.exchange.ValueHeader.Coding;
import tessera.graph.layout.Route;
import tessera.protocol.Placement;

/**
 * Sends values along the routes of one group, for one {@link Scatter}. Sums usually travel in
 * {@link PredictiveCoding}. Several threads may send at once, on different routes.
 */
public final class Outbound {
  /** A shorter message would save too few bytes to pay for finding its history. */
  private static final int MIN_VALUES_WITH_HISTORY = 128;

  /**
   * What all of a table's messages share on one worker in one epoch.
   *
   * @param prefix what each message begins with
   * @param local takes what is for this worker, which needs no message
   */
  public record Destination(Placement placement, int worker, byte[] prefix, Inbound local) {}

  private final long group;
  private final int scatter;
  private final Destination destination;
  private final RoundMemory memory;
  private final boolean sendsSums;

  /** By the id of a route. */
  private final Map<Long, char[]> histories = new ConcurrentHashMap<>();

  /** No two scatters on a worker have the same number. */
  public Outbound(long group, int scatter, Fold fold, Destination destination, RoundMemory memory) {
    this.group = group;
    this.scatter = scatter;
    this.destination = destination;
    this.memory = memory;
    sendsSums = fold.kind() == Fold.Kind.ADD;
  }

  Inbound local() {
    return destination.local();
  }

  /** Sends the route's values, which begin at this position. */
  void send(Route route, long[] values, int from, TaskThread thread) {
    int owner = destination.placement().ownerOf(route.partition());
    long id = Route.id(group, route.number(), route.toSinks());
    if (owner == destination.worker()) {
      local().merge(route.partition(), id, values, from, route.values());
      return;
    }
    char[] history = ValueHeader.NO_HISTORY;
    Coding coding = Coding.PLAIN;
    if (sendsSums && route.values() >= MIN_VALUES_WITH_HISTORY) {
      history = histories.computeIfAbsent(id, _ -> memory.newHistory(owner, route.values()));
    }
    if (history.length > 0) {
      boolean shorter = PredictiveCoding.savesBits(values, from, history);
      coding = shorter ? Coding.DIFFERENCES : Coding.REMEMBERED;
    }
    new ValueHeader(route.partition(), id, route.values(), coding, scatter)
        .send(destination.prefix(), values, from, history, owner, thread);
  }
}
