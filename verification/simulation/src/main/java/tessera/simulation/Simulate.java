package tessera.simulation;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The command behind {@code verification/simulation/simulate}. */
public final class Simulate {
  private static final String USAGE =
      """
      usage: verification/simulation/simulate FIRST LAST         runs those seeds on every core
             verification/simulation/simulate --trace SEED       replays one, with its faults and events
             verification/simulation/simulate --messages SEED    the same, with every message and file
             verification/simulation/simulate --workers COUNT    runs the ledger on that many, one of which dies""";

  private static final String NUMBER = "\\d{1,18}";
  private static final int MOST_WORKERS = 10_000;
  private static final int MOST_FAILURES = 200;
  private static final int FAILURES_SHOWN = 5;

  private Simulate() {}

  public static void main(String[] arguments) {
    System.exit(run(arguments));
  }

  /** Returns the exit status. */
  static int run(String... arguments) {
    if (arguments.length != 2 || !arguments[1].matches(NUMBER)) {
      return refuse(USAGE);
    }
    long number = Long.parseLong(arguments[1]);
    return switch (arguments[0]) {
      case "--trace" -> replay(number, false);
      case "--messages" -> replay(number, true);
      case "--workers" -> runLargeCluster(number);
      case String first when first.matches(NUMBER) -> runAll(Long.parseLong(first), number);
      default -> refuse(USAGE);
    };
  }

  private static int refuse(String why) {
    System.err.println(why);
    return 2;
  }

  private static int runLargeCluster(long workers) {
    if (workers < 2 || workers > MOST_WORKERS) {
      return refuse("--workers takes 2 to " + MOST_WORKERS + " workers, not " + workers);
    }
    LargeClusterRun result = LargeClusterRun.run((int) workers);
    System.out.println(result);
    return result.exact() ? 0 : 1;
  }

  private static int replay(long seed, boolean messages) {
    Simulation.Result result =
        Simulation.run(
            seed,
            world -> {
              world.logTo(System.out::println);
              if (messages) {
                world.addObserver(new Tracer(world));
              }
            });
    result.failure().ifPresent(thrown -> thrown.printStackTrace(System.out));
    System.out.println("seed " + seed + ": " + result.verdict());
    return result.failure().isPresent() ? 1 : 0;
  }

  private static int runAll(long first, long last) {
    if (last < first) {
      return refuse(
          "there are no seeds from " + first + " to " + last + "; give the last, not a count");
    }
    long start = System.nanoTime();
    Seeds seeds = Seeds.run(first, last, MOST_FAILURES);
    seeds
        .reached()
        .forEach((situation, times) -> System.out.printf("%,12d  %s%n", times, situation));
    List<Simulation.Result> failures = seeds.failures();
    failures.stream()
        .collect(
            Collectors.groupingBy(Simulation.Result::verdict, TreeMap::new, Collectors.toList()))
        .forEach(
            (verdict, results) -> {
              System.out.printf("%n%s: %d seeds%n", verdict, results.size());
              results.stream()
                  .limit(FAILURES_SHOWN)
                  .forEach(each -> System.out.println(each.describe()));
            });
    System.out.printf(
        "%n%,d seeds in %.0f s, %d failed%n",
        seeds.finished(), (System.nanoTime() - start) / 1e9, failures.size());
    return failures.isEmpty() ? 0 : 1;
  }
}
