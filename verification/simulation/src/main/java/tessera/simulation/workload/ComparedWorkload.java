package tessera.simulation.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import tessera.api.Job;
import tessera.simulation.invariant.CrashesLeaveResultsIdentical;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.World;

/** One of the {@link BundledJobs}, against a run on one worker with no faults. */
public final class ComparedWorkload extends Batch {
  private static final Map<Integer, List<String>> CLEAN = new ConcurrentHashMap<>();

  private final int number;
  private final SingleJobRun job;

  public static ComparedWorkload random(Cluster cluster, String name) {
    int number = cluster.world().random().below(BundledJobs.ALL.size());
    return new ComparedWorkload(cluster, name, number, BundledJobs.ALL.get(number));
  }

  public static ComparedWorkload withTextIds(Cluster cluster, String name) {
    int index = cluster.world().random().below(TextIdJobs.ALL.size());
    return new ComparedWorkload(
        cluster, name, BundledJobs.ALL.size() + index, TextIdJobs.ALL.get(index));
  }

  public static ComparedWorkload mostlyLoading(Cluster cluster, String name) {
    int index = cluster.world().random().below(LoadJobs.ALL.size());
    return new ComparedWorkload(cluster, name, ~index, LoadJobs.ALL.get(index));
  }

  public static ComparedWorkload building(Cluster cluster, String name) {
    int index = cluster.world().random().below(BuildingJobs.ALL.size());
    return new ComparedWorkload(
        cluster, name, Integer.MAX_VALUE - index, BuildingJobs.ALL.get(index));
  }

  public static ComparedWorkload streamingVectors(Cluster cluster, String name) {
    int index = cluster.world().random().below(VectorJobs.ALL.size());
    return new ComparedWorkload(
        cluster, name, Integer.MIN_VALUE / 2 + index, VectorJobs.ALL.get(index));
  }

  public static ComparedWorkload repeating(Cluster cluster, String name) {
    int index = cluster.world().random().below(RepeatingJob.ALL.size());
    return new ComparedWorkload(
        cluster, name, Integer.MIN_VALUE + index, RepeatingJob.ALL.get(index));
  }

  /** With several partitions for each worker, so that shares can differ. */
  public static ComparedWorkload uneven(Cluster cluster, String name) {
    ComparedWorkload workload = lasting(cluster, name);
    workload.submission().onEvent(event -> UnevenJobs.changeSpeeds(cluster, event));
    return workload;
  }

  /** The same jobs, on workers whose speeds stay as they are. */
  static ComparedWorkload lasting(Cluster cluster, String name) {
    World world = cluster.world();
    int index = world.random().below(UnevenJobs.ALL.size());
    SingleJobRun job = UnevenJobs.ALL.get(index);
    long nanos = UnevenJobs.anyKernelNanos(world.random());
    return new ComparedWorkload(
        cluster,
        name,
        Integer.MAX_VALUE / 2 + index,
        job,
        () -> UnevenJobs.slowed(job.job().get(), world, nanos),
        world.random().between(3, 8) * cluster.shape().workers());
  }

  private ComparedWorkload(Cluster cluster, String name, int number, SingleJobRun job) {
    this(cluster, name, number, job, job.job(), Workload.anyPartitions(cluster));
  }

  private ComparedWorkload(
      Cluster cluster,
      String name,
      int number,
      SingleJobRun job,
      Supplier<Job> code,
      int partitions) {
    super(cluster, name, code, job.options(), partitions);
    this.number = number;
    this.job = job;
    job.inputs().forEach(world.shared()::put);
  }

  @Override
  void check(String name, Map<String, byte[]> files) {
    // Not computeIfAbsent: running continuations under its lock crashes the JVM.
    List<String> clean = CLEAN.get(number);
    if (clean == null) {
      clean = describe(job.run(1, 1, 0, _ -> {}).requireDone().files());
      CLEAN.put(number, clean);
    }
    new CrashesLeaveResultsIdentical(world).check(name, describe(files), clean);
  }

  private static List<String> describe(Map<String, byte[]> files) {
    List<String> lines = new ArrayList<>(Lines.ofParts(files));
    files.forEach(
        (name, content) -> {
          if (name.equals("_SUCCESS")) {
            // It names its own run.
            lines.add(name);
          } else if (!name.startsWith("part-")) {
            lines.add(name + " with hash " + Arrays.hashCode(content));
          }
        });
    return lines;
  }
}
