package tessera.engine.kernel.part;

import java.util.Optional;
import tessera.api.Output;
import tessera.engine.job.RoundOrder;
import tessera.engine.kernel.view.KernelRun;
import tessera.engine.port.FileStore;
import tessera.engine.port.OutputServices;

/** Makes a job's output files, in the format that its user chose. */
public record Parts(
    FileStore files,
    Output.Format format,
    Output.Compression compression,
    OutputServices services,
    WrittenParts written) {
  public ComparedPart of(RoundOrder order, KernelRun run) {
    return new ComparedPart(
        fresh(order, run.partition()),
        run,
        written.earlier(order, run.partition()).map(WrittenParts.Written::fingerprint),
        services);
  }

  /**
   * Remembers a part that was committed with lines in it.
   *
   * @return how the name ends of the earlier file that stands in for it, if one does
   */
  public Optional<String> settle(ComparedPart part, RoundOrder order, int partition) {
    if (part.isKept()) {
      return Optional.of(written.earlier(order, partition).orElseThrow().suffix());
    }
    written.add(order, partition, part.fingerprint());
    return Optional.empty();
  }

  private PartFile fresh(RoundOrder order, int partition) {
    String location = order.partPrefix() + RoundOrder.digitsOf(partition) + order.partSuffix();
    return PartFile.of(files, location, format, compression, services);
  }
}
