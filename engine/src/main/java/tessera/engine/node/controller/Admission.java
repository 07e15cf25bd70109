package tessera.engine.node.controller;

import java.io.IOException;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Output;
import tessera.engine.checkpoint.PieceDirectory;
import tessera.engine.job.Declarations;
import tessera.engine.output.OutputDirectory;
import tessera.engine.output.Publication;
import tessera.engine.port.FileStore;
import tessera.engine.port.Ports;
import tessera.engine.record.JobRecord;
import tessera.engine.wire.Frames;
import tessera.engine.wire.JobSpec;

/** The checks that a job passes before it is recorded. They run on a task. */
final class Admission {
  private Admission() {}

  /** Checks a job and makes its directories, or throws {@link BadInputException}. */
  static JobRecord.Submitted admit(JobSpec spec, long staging, long stamp, Ports ports) {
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
    Declarations job = Declarations.of(spec, ports.jobs());
    try {
      for (Input<?> input : job.allInputs()) {
        for (String location : input.locations()) {
          checkInput(
              location, job.declaredOutput().filter(_ -> !input.mayBeOutput()), ports.files());
        }
      }
      if (job.declaredOutput().isPresent()) {
        Output output = job.declaredOutput().get();
        new OutputDirectory(ports.files(), output.location(), staging)
            .claim(output.overwrite(), stamp);
      }
      Optional<PieceDirectory> checkpoints = PieceDirectory.shared(ports.files(), spec);
      if (checkpoints.isPresent()) {
        ports.files().makeDirectory(checkpoints.get().location());
      }
    } catch (IOException e) {
      throw new BadInputException("cannot use the job's input, output or checkpoints: " + e);
    }
    return new JobRecord.Submitted(
        spec,
        job.declaredOutput().map(Output::location).orElse(""),
        staging,
        !job.allServices().isEmpty());
  }

  /** Checks that a job which failed while it was publishing can still finish that. */
  static JobRecord.Submitted readmit(
      JobRecord.Submitted job, Publication publication, Ports ports) {
    OutputDirectory output = new OutputDirectory(ports.files(), job.output(), job.staging());
    try {
      if (!output.isPending(publication)) {
        throw new BadInputException(
            output.staging() + " is gone, perhaps removed by a later job; run this one again");
      }
    } catch (IOException e) {
      throw new BadInputException("cannot use the job's output: " + e);
    }
    return job;
  }

  private static void checkInput(String input, Optional<Output> output, FileStore files)
      throws IOException {
    if (!input.startsWith("generated:") && files.describe(input).isEmpty()) {
      throw new BadInputException(input + ": no such file or directory");
    }
    if (output.isPresent() && files.liesIn(input, output.get().location())) {
      throw new BadInputException(
          input + " lies in the output directory, and would be replaced; choose another --output");
    }
  }
}
