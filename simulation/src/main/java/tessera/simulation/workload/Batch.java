package tessera.simulation.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tessera.api.Job;
import tessera.simulation.cluster.Cluster;
import tessera.simulation.cluster.Submission;
import tessera.simulation.invariant.OutputIsWholeAndFinal;
import tessera.simulation.world.World;

/** A job that ends by writing an output directory. */
abstract class Batch implements Workload {
  final World world;
  private final String output;
  private final Submission submission;
  private final OutputIsWholeAndFinal outputIsFinal;

  Batch(Cluster cluster, String name, Supplier<Job> job, List<String> options, int partitions) {
    world = cluster.world();
    output = World.SHARED + "/output/" + name;
    world.shared().makeDirectory(World.SHARED + "/output");
    List<String> arguments = new ArrayList<>(options);
    arguments.addAll(List.of("--output", output));
    if (world.chance().oneIn(5)) {
      world.shared().put(output + "/part-99999", new byte[] {'o', 'l', 'd', '\n'});
      world.shared().put(output + "/_SUCCESS", new byte[0]);
      arguments.add("--overwrite");
    }
    cluster.offer(name, job);
    outputIsFinal = new OutputIsWholeAndFinal(world, output);
    submission = Workload.submissionOf(cluster, name, arguments, partitions);
  }

  /** Checks the output's files. */
  abstract void check(String name, Map<String, byte[]> files);

  @Override
  public final Submission submission() {
    return submission;
  }

  @Override
  public final void checkResult() {
    outputIsFinal.checkDone();
    check(submission.spec().name(), Submission.filesIn(world.shared(), output));
  }
}
