package tessera.cli.run;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import tessera.core.job.Arguments;
import tessera.frontier.Endpoint;
import tessera.frontier.Frontier;
import tessera.protocol.JobSpec;

/** A {@link JobSpec} but for what depends on the cluster. */
record Submission(
    String code,
    byte[] jar,
    List<String> arguments,
    String directory,
    int checkpointEvery,
    String checkpoints,
    int partitions,
    long memoryBytes) {
  /** A bundled job's name, or a class's without its package. */
  String usualName() {
    return code.replaceFirst(".*[.$]", "").replaceAll("\\W", "_").toLowerCase(Locale.ROOT);
  }

  boolean isFrontier() {
    return jar.length == 0 && code.equals(Frontier.CODE);
  }

  /** Where a frontier is to listen. */
  Endpoint endpoint() {
    return Endpoint.from(new Arguments(arguments, directory));
  }

  JobSpec as(String name, int minWorkers) {
    long submission = ThreadLocalRandom.current().nextLong() ^ ProcessHandle.current().pid();
    return new JobSpec(
        name,
        submission,
        code,
        jar,
        arguments,
        directory,
        minWorkers,
        checkpointEvery,
        checkpoints,
        partitions,
        memoryBytes);
  }
}
