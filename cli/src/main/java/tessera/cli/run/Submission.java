package tessera.cli.run;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.ZipInputStream;
import tessera.engine.job.Arguments;
import tessera.engine.wire.JobSpec;
import tessera.jobs.frontier.Endpoint;
import tessera.jobs.frontier.Frontier;

/** A {@link JobSpec} but for what depends on the cluster. */
record Submission(
    String code,
    byte[] jar,
    List<String> arguments,
    String directory,
    int checkpointEvery,
    String checkpoints,
    int partitions) {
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

  /** Whether the job's kernels may need the incubating Vector API. */
  boolean usesVectorApi() throws IOException {
    try (ZipInputStream entries = new ZipInputStream(new ByteArrayInputStream(jar))) {
      while (entries.getNextEntry() != null) {
        String bytes = new String(entries.readAllBytes(), StandardCharsets.ISO_8859_1);
        if (bytes.contains("jdk/incubator/vector") || bytes.contains("jdk.incubator.vector")) {
          return true;
        }
      }
    }
    return code.equals("kmeans");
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
        partitions);
  }
}
