package tessera.simulation.workload;

import static tessera.testkit.world.EventQueue.SECOND;

import tessera.protocol.JobSpec;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.SeededRandom;

/** Jobs of any priorities that come while others run, some with budgets that exclude each other. */
public final class Priorities {
  private Priorities() {}

  public static Workload anyWorkload(Cluster cluster, String name) {
    return switch (cluster.world().random().below(8)) {
      case 0 -> new CountersWorkload(cluster, name);
      case 1 -> ComparedWorkload.mostlyLoading(cluster, name);
      case 2 -> InstrumentedWorkload.random(cluster, name, false);
      case 3 -> ComparedWorkload.building(cluster, name);
      default -> ComparedWorkload.lasting(cluster, name);
    };
  }

  /** Higher jobs mostly come later. */
  public static void submitSoon(Cluster cluster, Workload workload) {
    SeededRandom random = cluster.world().random();
    Submission job = workload.submission();
    JobSpec usual = job.spec();
    boolean large = !workload.serves() && random.oneIn(3);
    int priority = random.between(-1, 2);
    JobSpec spec =
        new JobSpec(
                usual.name(),
                usual.submission(),
                usual.code(),
                usual.jar(),
                usual.arguments(),
                usual.directory(),
                usual.minWorkers(),
                usual.checkpointEvery(),
                usual.checkpoints(),
                usual.partitions(),
                large ? Cluster.MEMORY_BYTES / 5 * 3 : usual.memoryBytes())
            .withStore(usual.store())
            .withPriority(priority);
    long delay = random.span(SECOND / 10, 4 * SECOND * (priority + 2));
    cluster.world().log(spec.name() + " has the priority " + priority);
    cluster.world().eventQueue().after(delay, () -> job.replace(spec));
  }
}
