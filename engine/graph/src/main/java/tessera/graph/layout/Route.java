package tessera.graph.layout;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where one message of values goes: to the sources, or to the sinks, among the keys of the {@link
 * KeyBlock}s that have this number.
 *
 * @param values how many the message has: one for each of those keys, or a single one for them all
 */
public record Route(int partition, int number, boolean toSinks, int values) {
  /** What messages call a route. Identities are random 64-bit numbers, so ids do not collide. */
  public static long id(long group, int number, boolean toSinks) {
    return group + 2L * number + (toSinks ? 1 : 0);
  }

  static boolean leadsToSinks(long id, long group) {
    return ((id - group) & 1) != 0;
  }

  /** The routes on which a single value reaches all keys with a number, in these partitions. */
  public static List<Route> forSingleValue(int number, IntStream partitions) {
    return partitions
        .boxed()
        .flatMap(
            each -> Stream.of(new Route(each, number, false, 1), new Route(each, number, true, 1)))
        .toList();
  }
}
