package tessera.core.spi;

import java.util.function.Function;
import java.util.function.UnaryOperator;
import tessera.api.Job;
import tessera.protocol.JobSpec;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;

/** Everything that a node gets from outside: real implementations, or simulated ones. */
public record Environment(
    Scheduler scheduler,
    Network network,
    FileStore files,
    LocalDisk disk,
    OutputServices output,
    JobLoader jobs) {
  public Environment withFiles(FileStore other) {
    return new Environment(scheduler, network, other, disk, output, jobs);
  }

  public Environment withDisk(LocalDisk other) {
    return new Environment(scheduler, network, files, other, output, jobs);
  }

  /** The same, for jobs that name their jars by digest. The function may block. */
  public Environment withJars(Function<String, byte[]> byDigest) {
    UnaryOperator<byte[]> resolve = jar -> JobSpec.digestIn(jar).map(byDigest).orElse(jar);
    JobLoader loader =
        new JobLoader() {
          @Override
          public Job load(String name, byte[] jar) {
            return jobs.load(name, resolve.apply(jar));
          }

          @Override
          public Needs needs(String name, byte[] jar) {
            return jobs.needs(name, resolve.apply(jar));
          }
        };
    return new Environment(scheduler, network, files, disk, output, loader);
  }
}
