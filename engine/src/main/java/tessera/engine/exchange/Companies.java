package tessera.engine.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.engine.port.Company;
import tessera.engine.wire.Member;
import tessera.engine.wire.Plan;

/** Tells a store which paths a worker's exchange keeps in use. */
public final class Companies {
  private Companies() {}

  public static Company.Workers of(Plan plan, int self) {
    return of(Grid.of(plan), plan.members().stream().map(Member::host).toList(), self);
  }

  /**
   * The circle is the worker's column, from itself on and round again. Unlike the last row, no
   * column is short, and its members are far apart in name order, so seldom all on one rack.
   */
  static Company.Workers of(Grid grid, List<String> hosts, int self) {
    int[] column = grid.targets(self, Grid.TO_OWNER);
    List<String> circle =
        IntStream.concat(
                IntStream.concat(IntStream.of(self), Arrays.stream(column).filter(at -> at > self)),
                Arrays.stream(column).filter(at -> at < self))
            .mapToObj(hosts::get)
            .distinct()
            .toList();
    Set<String> neighbours =
        IntStream.concat(Arrays.stream(column), Arrays.stream(grid.targets(self, Grid.TO_RELAY)))
            .mapToObj(hosts::get)
            .collect(Collectors.toSet());
    return new Company.Workers(circle, neighbours, Set.copyOf(hosts));
  }
}
