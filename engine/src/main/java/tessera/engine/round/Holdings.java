package tessera.engine.round;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.engine.checkpoint.PieceDirectory;
import tessera.engine.job.Declarations;
import tessera.engine.kernel.InputProvider;
import tessera.engine.kernel.KernelInput;
import tessera.engine.kernel.part.WrittenParts;
import tessera.engine.output.OutputDirectory;
import tessera.engine.port.Ports;
import tessera.engine.wire.Plan;

/**
 * What a worker keeps of a job from one epoch to the next: its code, the parts that it has written,
 * and the input that it has loaded. One epoch at a time has it; the next waits until the last one's
 * tasks have ended.
 */
public record Holdings(
    Declarations job, long loadEpoch, List<KernelInput> inputs, WrittenParts written) {
  /** Keeps what the plan can use of earlier holdings. On a task. */
  static Holdings carriedInto(Plan plan, Optional<Holdings> earlier, Ports ports)
      throws IOException {
    if (earlier.isPresent() && earlier.get().loadEpoch == plan.loadEpoch()) {
      return earlier.get();
    }
    Declarations job =
        earlier.map(Holdings::job).orElseGet(() -> Declarations.of(plan.spec(), ports.jobs()));
    checkSameDirectories(job, plan, ports);
    return new Holdings(
        job, plan.loadEpoch(), InputProvider.openAll(job, ports), new WrittenParts());
  }

  /** The controller made these at submit, under names that nothing else has. */
  private static void checkSameDirectories(Declarations job, Plan plan, Ports ports)
      throws IOException {
    List<String> made = new ArrayList<>();
    job.declaredOutput()
        .ifPresent(
            output ->
                made.add(
                    new OutputDirectory(ports.files(), output.location(), plan.staging())
                        .staging()));
    PieceDirectory.shared(ports.files(), plan.spec())
        .ifPresent(directory -> made.add(directory.location()));
    for (String location : made) {
      if (location.startsWith("/") && ports.files().describe(location).isEmpty()) {
        throw new BadInputException(
            "%s is not the same directory on %s as on the controller; use shared storage, hdfs:// or s3://"
                .formatted(
                    location.substring(0, location.lastIndexOf('/')), ports.network().address()));
      }
    }
  }
}
