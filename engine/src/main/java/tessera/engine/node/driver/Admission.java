package tessera.engine.node.driver;

import java.io.IOException;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.engine.checkpoint.PieceDirectory;
import tessera.engine.job.Declarations;
import tessera.engine.job.Glob;
import tessera.engine.output.Claims;
import tessera.engine.output.OutputDirectory;
import tessera.engine.output.Publication;
import tessera.engine.port.FileStore;
import tessera.engine.port.Ports;
import tessera.engine.record.JobRecord;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Frames;
import tessera.engine.wire.JobSpec;

/** The checks that a job passes before it is recorded. They run on a task of its driver. */
public final class Admission {
  private static final long LEAST_MEMORY_BYTES = 32 << 20;

  private Admission() {}

  /**
   * Checks a job and makes its directories, or throws {@link BadInputException}.
   *
   * @param stamp differs from that of every other attempt to admit this job
   */
  static JobRecord.Submitted admit(JobSpec spec, long stamp, Claims claims, Ports ports) {
    Declarations job = check(spec, ports);
    Optional<Output> output = job.declaredOutput();
    long claim = 0;
    if (output.isPresent()) {
      long seed = Partitioner.mix(spec.submission()) + Partitioner.mix(stamp);
      try {
        claim =
            claims.acquire(output.get().location(), output.get().overwrite(), spec.name(), seed);
      } catch (IOException e) {
        throw unusableOutput(e);
      }
    }
    return new JobRecord.Submitted(
        spec,
        output.map(Output::location).orElse(""),
        claim,
        !job.allServices().isEmpty(),
        ports.jobs().needs(spec.code(), spec.jar()));
  }

  /** Checks that a failed job can go on with the files that it has staged, or has published. */
  static JobRecord.Submitted readmit(
      JobRecord.Submitted job, Optional<Publication> publication, Claims claims, Ports ports) {
    OutputDirectory output = new OutputDirectory(ports.files(), job.output(), job.staging());
    if (publication.isEmpty()) {
      check(job.spec(), ports);
    }
    try {
      if (publication.isPresent() ? output.isPending(publication.get()) : output.isClaimed()) {
        claims.reacquire(job.output());
      } else {
        requirePublished(job, ports);
      }
    } catch (IOException e) {
      throw unusableOutput(e);
    }
    return job;
  }

  /** Checks that the job's output is there, and has not been replaced. Runs none of its code. */
  public static JobRecord.Submitted requirePublished(JobRecord.Submitted job, Ports ports) {
    try {
      Optional<String> problem =
          new OutputDirectory(ports.files(), job.output(), job.staging()).whyNotPublished();
      if (problem.isPresent()) {
        throw new Failure.Expected(problem.get());
      }
    } catch (IOException e) {
      throw unusableOutput(e);
    }
    return job;
  }

  private static BadInputException unusableOutput(IOException cause) {
    return new BadInputException("cannot use the job's output: " + cause);
  }

  private static Declarations check(JobSpec spec, Ports ports) {
    if (!spec.name().matches("[A-Za-z0-9][A-Za-z0-9._-]{0,99}")) {
      throw new BadInputException(
          "--name takes letters, digits, dots, dashes and underscores, not \""
              + spec.name()
              + "\"");
    }
    if (spec.jar().length > Frames.MAX_VALUE_BYTES) {
      throw new BadInputException("a jar may have at most " + Frames.MAX_VALUE_BYTES + " bytes");
    }
    if (spec.partitions() < 0
        || spec.partitions() > 1 << 16
        || spec.checkpointEvery() < JobSpec.AUTOMATIC) {
      throw new BadInputException(
          "--partitions takes 1 to 65536, and --checkpoint-every 0 or more");
    }
    if (spec.memoryBytes() != JobSpec.DEFAULT_MEMORY && spec.memoryBytes() < LEAST_MEMORY_BYTES) {
      throw new BadInputException("--memory takes at least " + (LEAST_MEMORY_BYTES >> 20) + "m");
    }
    Declarations job = Declarations.of(spec, ports.jobs());
    try {
      for (Input<?> input : job.allInputs()) {
        for (String location : input.locations()) {
          checkInput(
              location, job.declaredOutput().filter(_ -> !input.mayBeOutput()), ports.files());
        }
      }
      Optional<PieceDirectory> checkpoints = PieceDirectory.shared(ports.files(), spec);
      if (checkpoints.isPresent()) {
        ports.files().makeDirectory(checkpoints.get().location());
      }
    } catch (IOException e) {
      throw new BadInputException("cannot use the job's input, output or checkpoints: " + e);
    }
    return job;
  }

  private static void checkInput(String input, Optional<Output> output, FileStore files)
      throws IOException {
    if (input.startsWith("generated:")) {
      return;
    }
    for (FileStore.Entry match : Glob.expand(files, input)) {
      if (output.isPresent() && files.liesIn(match.location(), output.get().location())) {
        throw new BadInputException(
            match.location()
                + " lies in the output directory, and would be replaced; choose another --output");
      }
    }
  }
}
