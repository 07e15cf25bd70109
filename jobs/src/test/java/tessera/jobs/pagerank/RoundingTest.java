package tessera.jobs.pagerank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plain loop, with and without rounding. */
class RoundingTest {
  private static final int LINKS = 200_000;
  private static final int PAGES = 20_000;

  private final int[] sources = new int[LINKS];
  private final int[] targets = new int[LINKS];
  private final int[] degrees = new int[PAGES];
  private int rounds;
  private double greatestStep;

  /** Closed sites are the hard case: rank that rounding moves between them is slow to return. */
  @ParameterizedTest
  @CsvSource({
    "50, 0.1, 0.85, 1e-6, 1000",
    "50, 0.1, 0.85, 1e-9, 6",
    "50, 0.1, 0.5, 1e-4, 1000",
    "50, 0, 0.85, 1e-6, 1000",
    "10000, 0, 0.85, 1e-6, 1000",
    "1000, 0, 0.85, 1e-8, 1000",
    "1, 0, 0.85, 1e-3, 1000",
    "50, 1, 0.85, 1e-8, 1000"
  })
  void ranksStayWithinATenthOfTheTolerance(
      int sitePages, double far, double damping, double tolerance, int maxRounds) {
    draw(sitePages, far);
    double[] exact = run(0, damping, tolerance, maxRounds);
    int exactRounds = rounds;
    double[] rounded = run(tolerance, damping, tolerance, maxRounds);

    assertThat(rounds).isEqualTo(exactRounds);
    assertThat(distance(exact, rounded)).isPositive().isLessThan(tolerance / 10);
  }

  @Test
  void errorsThatWillHaveFadedMayExceedTheTolerance() {
    draw(4, 0.01);
    run(1e-8, 0.85, 1e-8, 1000);
    assertThat(greatestStep * LINKS).isGreaterThan(10 * 1e-8);
  }

  @Test
  void ranksThatSettleSuddenlyMustWaitForTheErrorsToFade() {
    Rounding rounding = new Rounding(1e-8, 0.85, 1000, LINKS);
    Rounding.Errors usual = new Rounding.Errors(128L * LINKS, 128L * LINKS);
    for (double change : new double[] {1, 0.8, 0.64, 0.5, 0.4, 0}) {
      assertThat(rounding.nextStep()).isPositive();
      rounding.measured(change, usual);
    }
    int more = 0;
    for (; !rounding.isWithinBound(); more++) {
      assertThat(rounding.nextStep() * LINKS).isLessThan(1e-9);
      rounding.measured(0, usual);
    }
    assertThat(more).isBetween(1, 80);
  }

  @Test
  void withoutAToleranceOrARandomJumpNothingIsRounded() {
    assertThat(new Rounding(0, 0.85, 30, LINKS).nextStep()).isZero();
    assertThat(new Rounding(1e-6, 1, 1000, LINKS).nextStep()).isZero();
    assertThat(new Rounding.Rounder(0).round(0.1, 1)).isEqualTo(0.1);
    assertThat(new Rounding.Rounder(0x1p-5).round(0.1, 1)).isEqualTo(3 * 0x1p-5);
  }

  private void draw(int sitePages, double far) {
    Random random = new Random(1);
    for (int link = 0; link < LINKS; link++) {
      int source = link < PAGES ? link : random.nextInt(PAGES);
      int near = source - source % sitePages + random.nextInt(sitePages);
      sources[link] = source;
      targets[link] = random.nextDouble() < far ? random.nextInt(PAGES) : near;
      degrees[source]++;
    }
  }

  private double[] run(double allowed, double damping, double tolerance, int maxRounds) {
    Rounding rounding = new Rounding(allowed, damping, maxRounds, LINKS);
    double[] before = new double[PAGES];
    double[] ranks = new double[PAGES];
    Arrays.fill(ranks, 1.0 / PAGES);
    for (rounds = 1; ; rounds++) {
      double step = rounding.nextStep();
      greatestStep = Math.max(greatestStep, step);
      Rounding.Rounder rounder = new Rounding.Rounder(step);
      double[] received = new double[PAGES];
      for (int link = 0; link < LINKS; link++) {
        received[targets[link]] += rounder.round(ranks[sources[link]] / degrees[sources[link]], 1);
      }
      double base = (1 - damping * Arrays.stream(received).sum()) / PAGES;
      double change = distance(before, ranks);
      rounding.measured(change, rounder.errors());
      before = ranks;
      ranks = Arrays.stream(received).map(each -> base + damping * each).toArray();
      if (rounds == maxRounds || (change < tolerance && rounding.isWithinBound())) {
        return ranks;
      }
    }
  }

  private static double distance(double[] one, double[] other) {
    return IntStream.range(0, PAGES).mapToDouble(page -> Math.abs(one[page] - other[page])).sum();
  }
}
