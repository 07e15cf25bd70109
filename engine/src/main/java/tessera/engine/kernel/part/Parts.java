package tessera.engine.kernel.part;

import java.util.List;
import java.util.Optional;
import tessera.api.Column;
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
  /** The kernel's part of a main output without declared columns. */
  public ComparedPart of(RoundOrder order, KernelRun run) {
    return of(order, run, run.partition(), List.of());
  }

  ComparedPart of(RoundOrder order, KernelRun run, int number, List<Column> columns) {
    return new ComparedPart(
        fresh(order, number, columns),
        run,
        written.earlier(order, number).map(WrittenParts.Written::fingerprint),
        services);
  }

  /**
   * Remembers a part that was committed with lines in it.
   *
   * @return how the name ends of the earlier file that stands in for it, if one does
   */
  Optional<String> settle(ComparedPart part, RoundOrder order, int number) {
    if (part.isKept()) {
      return Optional.of(written.earlier(order, number).orElseThrow().suffix());
    }
    written.add(order, number, part.fingerprint());
    return Optional.empty();
  }

  private PartFile fresh(RoundOrder order, int number, List<Column> columns) {
    String location = order.partPrefix() + RoundOrder.digitsOf(number) + order.partSuffix();
    List<String> names = columns.stream().map(Column::name).toList();
    return PartFile.of(files, location, format, compression, names, services);
  }
}
