package tessera.simulation.workload;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import tessera.simulation.invariant.MergedExactlyOnce;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Lines;
import tessera.testkit.world.SeededRandom;

/** The {@link InstrumentedJob}. Now and then one of its kernels throws, and the job is resumed. */
public final class InstrumentedWorkload extends Batch {
  private static final String BUG = "a bug in the job, which goes away when it is resumed";

  private final ReferenceModel model;

  /** Throws in one round, the first time only. */
  private static final class Bug {
    private int round;

    Bug(int round) {
      this.round = round;
    }

    void throwIn(int present) {
      if (present == round) {
        round = 0;
        throw new IllegalStateException(BUG);
      }
    }
  }

  public static InstrumentedWorkload random(Cluster cluster, String name, boolean buggy) {
    SeededRandom random = cluster.world().random();
    ReferenceModel model =
        new ReferenceModel(random, random.between(1, 2 * cluster.shape().workers()));
    Bug bug = new Bug(buggy ? random.between(1, model.rounds) : 0);
    return new InstrumentedWorkload(cluster, name, model, bug);
  }

  private InstrumentedWorkload(Cluster cluster, String name, ReferenceModel model, Bug bug) {
    super(
        cluster,
        name,
        () -> new InstrumentedJob(cluster.world(), model, bug::throwIn),
        List.of(),
        model.partitions);
    this.model = model;
  }

  @Override
  public boolean failsOnPurpose(String message) {
    return message.contains(BUG);
  }

  @Override
  void check(String name, Map<String, byte[]> files) {
    MergedExactlyOnce merged = new MergedExactlyOnce(world);
    merged.checkOutput(name, Lines.ofParts(files), model.lines());
    String total =
        new String(files.getOrDefault(InstrumentedJob.TOTAL, new byte[0]), StandardCharsets.UTF_8);
    merged.checkOutput(name, List.of(total), List.of(Long.toString(model.total(model.rounds))));
  }
}
