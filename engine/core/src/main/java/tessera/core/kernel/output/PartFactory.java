package tessera.core.kernel.output;

import java.util.List;
import tessera.api.Output;
import tessera.core.job.RoundCommand;
import tessera.core.kernel.view.KernelRun;
import tessera.core.spi.Environment;

/**
 * Makes a job's output files on one worker, and remembers those that it has written.
 *
 * @param outputs all that the job declared
 */
public record PartFactory(
    Environment environment,
    WrittenParts written,
    CommitMarkers commitMarkers,
    List<Output> outputs,
    int partitions) {
  /** The output's part with this number. */
  public ComparedPart of(RoundCommand command, KernelRun run, int number, Output output) {
    String location = command.partPrefix() + RoundCommand.digitsOf(number) + command.partSuffix();
    PartFile file = PartFile.of(environment.files(), location, output, environment.output());
    boolean onlyLines = outputs.size() <= 1 && output.format() != Output.Format.BINARY;
    return new ComparedPart(
        file, run, onlyLines, written.earlier(command, number), environment.disk());
  }
}
