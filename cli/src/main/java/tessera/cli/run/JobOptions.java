package tessera.cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.bundled.BundledJobs;
import tessera.cli.command.Numbers;
import tessera.engine.job.Arguments;
import tessera.engine.job.Declarations;
import tessera.engine.wire.Frames;
import tessera.engine.wire.JobSpec;

/** The options that say what a job is, wherever it runs. */
final class JobOptions {
  @Parameters(
      paramLabel = "JOB",
      arity = "0..*",
      completionCandidates = Names.class,
      description = "A job from the list below or a class in the jar, and then its own options.")
  List<String> words = new ArrayList<>();

  @Option(names = "--jar", paramLabel = "FILE", description = "The jar that holds CLASS.")
  @Nullable Path jar;

  @Option(
      names = "--min-workers",
      paramLabel = "N",
      converter = Numbers.Positive.class,
      description = "Starts once this many workers have joined.")
  int minWorkers;

  @Option(
      names = "--checkpoint-every",
      paramLabel = "K",
      converter = Numbers.Natural.class,
      description = "Saves every K rounds; 0 for never. By default Tessera picks the interval.")
  int checkpointEvery = JobSpec.AUTOMATIC;

  @Option(
      names = "--checkpoints",
      paramLabel = "URI",
      description = "A shared directory, hdfs:// or s3://. By default, the workers' own disks.")
  String checkpoints = "";

  @Option(
      names = "--partitions",
      paramLabel = "P",
      converter = Numbers.Positive.class,
      description = "How many partitions each table has. The default suits the cluster.")
  int partitions;

  /** Runs the job's declarations here, so that a mistake is refused before anything starts. */
  Submission check() throws IOException {
    if (words.isEmpty() || words.getFirst().startsWith("-")) {
      throw new BadInputException(
          jar == null
              ? "name a job before its options: " + String.join(", ", new Names())
              : "name the job's class after the jar");
    }
    String directory = Path.of("").toAbsolutePath().toString();
    Submission submission =
        new Submission(
            words.getFirst(),
            jar == null ? new byte[0] : read(jar),
            List.copyOf(words.subList(1, words.size())),
            directory,
            checkpointEvery,
            checkpoints.isEmpty() ? "" : Arguments.resolve(directory, checkpoints),
            partitions);
    Declarations.of(submission.as("", 1), BundledJobs.loader());
    return submission;
  }

  private static byte[] read(Path jar) throws IOException {
    if (!Files.isRegularFile(jar) || Files.size(jar) == 0) {
      throw new BadInputException("--jar: " + jar + " is missing, empty or not a file");
    }
    if (Files.size(jar) > Frames.MAX_VALUE_BYTES) {
      throw new BadInputException(
          "--jar: %s is over %d MiB".formatted(jar, Frames.MAX_VALUE_BYTES >> 20));
    }
    return Files.readAllBytes(jar);
  }

  static final class Names implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return BundledJobs.ALL.stream().map(BundledJobs.Entry::name).iterator();
    }
  }
}
