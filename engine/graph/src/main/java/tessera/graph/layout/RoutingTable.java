package tessera.graph.layout;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tessera.core.input.ArrayInput;
import tessera.core.input.ArrayOutput;
import tessera.core.input.LocalFile;

/** Which of a partition's vertices the bare values on each {@link Route} are for. */
public final class RoutingTable {
  /**
   * The indexes, ascending, of the vertices that a route leads to from one block of keys.
   *
   * @param sparse whether they are fewer than half of those from the first of them to the last
   */
  public record Entry(long group, long route, LocalFile.Block<int[]> vertices, boolean sparse) {}

  private final Map<Long, List<Entry>> byRoute = new HashMap<>();

  private long[] groups = {};

  /** The groups, of any worker, whose keys it has. Ascending. */
  public long[] groups() {
    return groups;
  }

  /** One entry, except for a mirror's route, which has any number. */
  public List<Entry> entriesOf(long route) {
    return Objects.requireNonNull(byRoute.get(route), "values arrived on an unknown route");
  }

  /** How many totals reach the partition in a round. */
  long totals() {
    return byRoute.values().stream()
        .flatMap(List::stream)
        .mapToLong(entry -> entry.vertices.length())
        .sum();
  }

  /** How many of those are for sources, and come from other groups than these. */
  public long totalsToSources(Set<Long> exceptGroups) {
    return byRoute.values().stream()
        .flatMap(List::stream)
        .filter(entry -> !exceptGroups.contains(entry.group))
        .filter(entry -> !Route.leadsToSinks(entry.route, entry.group))
        .mapToLong(entry -> entry.vertices.length())
        .sum();
  }

  /** Replaces the routes that were sent again, and drops those of groups that are not live. */
  public void update(List<Entry> added, long[] ascendingLiveGroups) {
    added.forEach(entry -> byRoute.remove(entry.route));
    added.forEach(
        entry -> byRoute.computeIfAbsent(entry.route, _ -> new ArrayList<>(1)).add(entry));
    byRoute
        .values()
        .removeIf(each -> Arrays.binarySearch(ascendingLiveGroups, each.getFirst().group) < 0);
    groups = ascendingLiveGroups;
  }

  public void write(ArrayOutput out) throws IOException {
    out.list(
        byRoute.values().stream().flatMap(List::stream).toList(),
        entry -> {
          out.numbers(entry.group, entry.route);
          out.block(entry.vertices, new int[0]);
          out.flag(entry.sparse);
        });
    out.array(groups);
  }

  /** Reads what {@link #write} wrote. */
  public static RoutingTable read(ArrayInput in, GroupFiles into) throws IOException {
    RoutingTable table = new RoutingTable();
    table.update(in.list(() -> readEntry(in, into)), in.array(long[]::new));
    return table;
  }

  private static Entry readEntry(ArrayInput in, GroupFiles into) throws IOException {
    long group = in.number();
    long route = in.number();
    LocalFile file = Route.leadsToSinks(route, group) ? into.seldomRead() : into.routes();
    return new Entry(group, route, in.block(int[]::new, file), in.flag());
  }
}
