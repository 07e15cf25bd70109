package tessera.cli.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cli.bundled.BundledJobs;
import tessera.cli.bundled.JobChoice;
import tessera.cli.command.Numbers;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.frontier.Endpoint;
import tessera.frontier.Frontier;
import tessera.protocol.JobSpec;
import tessera.server.WorkerMemory;

/** The options that say what a job is, wherever it runs. */
final class JobOptions {
  @Mixin JobChoice choice = new JobChoice();

  @Option(
      names = "--min-workers",
      paramLabel = "N",
      description = "Starts once this many workers have joined.")
  int minWorkers;

  @Option(
      names = "--checkpoint-every",
      paramLabel = "K",
      converter = Numbers.Natural.class,
      description =
          "Saves every K rounds, skipping a turn if still saving; 0 for never. By default Tessera picks the interval.")
  int checkpointEvery = JobSpec.AUTOMATIC;

  // Makes saved state survive the loss of every worker's disk. Off because it needs a shared store,
  // and a checkpoint took 1.48 s on HDFS against 0.97 s on the workers. Turn it on if the workers'
  // disks do not last. See journal/decisions/stripes.md.
  @Option(
      names = "--checkpoints",
      paramLabel = "URI",
      description = "A shared directory, hdfs:// or s3://. By default, the workers' own disks.")
  String checkpoints = "";

  // Lets a job go on after any number of workers are lost at once. Off because it needs a place
  // that outlives them. Turn it on if machines can be taken away. See
  // journal/decisions/store-copies.md.
  @Option(
      names = "--store",
      paramLabel = "URI",
      description =
          "A shared directory, hdfs:// or s3:// that outlives the workers. What the job saves is also copied there. Updates, tables and graphs are confirmed once it has them. By default, the cluster's.")
  String store = "";

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description = "How many partitions each table has. The default suits the cluster.")
  int partitions;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "Bounds the job's process on each worker, heap and native, such as 12g, and waits until that is free. Input may exceed it, in files. By default the job may use what other jobs leave.")
  String memory = "";

  @Option(
      names = "--priority",
      paramLabel = "N",
      converter = Numbers.Signed.class,
      description =
          "Batch jobs of a lower priority save a checkpoint, free their processors and memory, and go on after this one. By default 0; it may be negative.")
  int priority;

  /** The job as a new submission. */
  JobSpec spec(String name, int workers) throws IOException {
    String directory = Path.of("").toAbsolutePath().toString();
    return new JobSpec(
            name,
            ThreadLocalRandom.current().nextLong() ^ ProcessHandle.current().pid(),
            choice.code(),
            choice.readJar(),
            choice.arguments(),
            directory,
            workers,
            checkpointEvery,
            checkpoints.isEmpty() ? "" : Arguments.resolve(directory, checkpoints),
            partitions,
            memory.isEmpty() ? JobSpec.DEFAULT_MEMORY : WorkerMemory.parseSize("--memory", memory))
        .withPriority(priority)
        .withStore(store.isEmpty() ? "" : Arguments.resolve(directory, store));
  }

  /**
   * Runs a bundled job's declarations here, so that a mistake is refused before anything starts. A
   * user's code may exit or hang, so it is left to the job's driver.
   *
   * @return where the job is to listen, if it is a frontier
   */
  Optional<Endpoint> check() throws IOException {
    JobSpec spec = spec("", 1);
    if (spec.jar().length > 0) {
      return Optional.empty();
    }
    Declarations.of(spec, BundledJobs.loader());
    return spec.code().equals(Frontier.CODE)
        ? Optional.of(Endpoint.from(new Arguments(spec.arguments(), spec.directory())))
        : Optional.empty();
  }
}
