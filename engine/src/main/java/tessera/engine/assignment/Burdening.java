package tessera.engine.assignment;

import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import tessera.engine.wire.EpochMessage.Burdens;
import tessera.engine.wire.Member;
import tessera.engine.wire.Plan;

/** Works out how much each worker has to write, and how fast its machine is. */
public final class Burdening {
  private static final int LEAST_SLOWNESS = 80;
  private static final int MOST_SLOWNESS = 200;

  private Burdening() {}

  /**
   * Weighs an epoch's workers.
   *
   * @param sizes how much work each partition is; none is 0
   * @param pace how long a worker takes over one of its partitions, where 1 is usual
   */
  public static Burdens of(Plan plan, double[] sizes, ToDoubleFunction<Member> pace) {
    int workers = plan.members().size();
    int[] counts = plan.placement().partitionCounts();
    double[] owned = new double[workers];
    for (int partition = 0; partition < sizes.length; partition++) {
      owned[plan.owners()[partition]] += sizes[partition];
    }
    double all = Arrays.stream(sizes).sum();
    double[] times = new double[workers];
    Arrays.setAll(
        times,
        each ->
            pace.applyAsDouble(plan.members().get(each))
                / (counts[each] == 0 ? all / sizes.length : owned[each] / counts[each]));
    double median = Arrays.stream(times).sorted().toArray()[workers / 2];
    // Writing is mostly the operating system's work, in which machines differ less than in rounds.
    return new Burdens(
        IntStream.range(0, workers)
            .map(each -> (int) (100 * owned[each] * workers / all))
            .toArray(),
        Arrays.stream(times)
            .mapToInt(
                time ->
                    Math.clamp(
                        (long) (100 * Math.sqrt(time / median)), LEAST_SLOWNESS, MOST_SLOWNESS))
            .toArray());
  }
}
