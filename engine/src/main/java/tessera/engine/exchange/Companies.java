package tessera.engine.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.engine.port.Company;
import tessera.engine.wire.EpochMessage.Burdens;
import tessera.engine.wire.Member;
import tessera.engine.wire.Plan;

/**
 * Tells a store which paths a worker's exchange keeps in use, and where along them to put copies.
 *
 * <p>Copies stay in the worker's column. Unlike the last row, no column is short, and its members
 * are far apart in name order, so seldom all on one rack. Keeping others' copies is half of what
 * output costs a machine, so that falls to those who have time. Every member of a column works out
 * the same plan for all of it.
 */
public final class Companies {
  private static final int BLOCKS_PLANNED = 4;
  private static final int USUAL = 100;

  // What a byte costs a processor at each place in a pipeline, as profiled; only ratios count.
  private static final double WRITER = 2.75;
  private static final double MIDDLE = 1.6;
  private static final double END = 1.15;

  private final int[] column;
  private final Burdens burdens;
  private final double[] loads;

  private Companies(int[] column, Burdens burdens) {
    this.column = column;
    this.burdens = burdens;
    loads = Arrays.stream(column).mapToDouble(each -> WRITER * burdens.shares()[each]).toArray();
  }

  /** Before anything is known of the workers' speeds. */
  public static Company.Workers of(Plan plan, int self) {
    int[] alike = new int[plan.members().size()];
    Arrays.fill(alike, USUAL);
    return of(plan, self, new Burdens(alike, alike));
  }

  public static Company.Workers of(Plan plan, int self, Burdens burdens) {
    return of(Grid.of(plan), plan.members().stream().map(Member::host).toList(), self, burdens);
  }

  static Company.Workers of(Grid grid, List<String> hosts, int self, Burdens burdens) {
    int[] column =
        IntStream.concat(IntStream.of(self), Arrays.stream(grid.targets(self, Grid.TO_OWNER)))
            .sorted()
            .toArray();
    List<List<String>> circles =
        new Companies(column, burdens)
            .circlesOf(Arrays.binarySearch(column, self)).stream()
                .map(circle -> Arrays.stream(circle).mapToObj(hosts::get).distinct().toList())
                .toList();
    Set<String> neighbours =
        IntStream.concat(Arrays.stream(column), Arrays.stream(grid.targets(self, Grid.TO_RELAY)))
            .mapToObj(hosts::get)
            .collect(Collectors.toSet());
    return new Company.Workers(circles, neighbours, Set.copyOf(hosts));
  }

  private List<int[]> circlesOf(int own) {
    List<int[]> circles = new ArrayList<>();
    for (int block = 0; block < BLOCKS_PLANNED; block++) {
      for (int writer = 0; writer < column.length; writer++) {
        int middle = burden(writer, writer, MIDDLE);
        int end = burden(writer, middle, END);
        if (writer == own) {
          circles.add(
              IntStream.concat(IntStream.of(writer, middle, end), after(writer))
                  .map(place -> column[place])
                  .toArray());
        }
      }
    }
    return circles;
  }

  /** Gives a place in a writer's pipeline to whoever would be done soonest; to itself if alone. */
  private int burden(int writer, int taken, double cost) {
    double added = cost * burdens.shares()[column[writer]] / BLOCKS_PLANNED;
    int best = writer;
    double soonest = Double.POSITIVE_INFINITY;
    for (int step = 1; step < column.length; step++) {
      int place = (writer + step) % column.length;
      double done = (loads[place] + added) * burdens.slowness()[column[place]];
      if (place != taken && done < soonest) {
        best = place;
        soonest = done;
      }
    }
    loads[best] += added;
    return best;
  }

  private IntStream after(int place) {
    return IntStream.range(1, column.length).map(step -> (place + step) % column.length);
  }
}
