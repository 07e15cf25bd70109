package tessera.engine.kernel;

import tessera.api.Output;
import tessera.engine.job.RoundOrder;
import tessera.engine.port.ColumnFormat;
import tessera.engine.port.FileStore;
import tessera.engine.step.Lane;

/**
 * Makes a job's output files, in the format that its user chose.
 *
 * @param mostHeldBytes the memory that a lane may spend on not writing a file again
 */
record Parts(
    FileStore files,
    Output.Format format,
    ColumnFormat parquet,
    WrittenParts written,
    long mostHeldBytes) {
  ComparedPart of(RoundOrder order, int partition, Lane lane) {
    return new ComparedPart(
        fresh(order, partition, lane),
        lane,
        written
            .earlier(order, partition)
            .map(WrittenParts.Written::print)
            .filter(print -> print.bytes() <= mostHeldBytes));
  }

  /** Makes a part durable, and reports it if it has any lines. */
  void commit(ComparedPart part, RoundOrder order, int partition, Tally tally) {
    if (!part.commit()) {
      return;
    }
    tally.addPart(partition);
    if (part.isKept()) {
      tally.keepPart(partition, written.earlier(order, partition).orElseThrow().suffix());
    } else {
      written.add(order, partition, part.print());
    }
  }

  private Part fresh(RoundOrder order, int partition, Lane lane) {
    String location = order.partPrefix() + RoundOrder.digitsOf(partition) + order.partSuffix();
    return switch (format) {
      case TEXT -> new PartLines(files, location, lane);
      case PARQUET -> new PartRows(files, location, lane, parquet);
    };
  }
}
