package tessera.engine.kernel;

import tessera.api.Output;
import tessera.engine.job.RoundOrder;
import tessera.engine.port.ColumnFormat;
import tessera.engine.port.FileStore;
import tessera.engine.step.Lane;

/** Makes a job's output files, in the format that its user chose. */
record Parts(FileStore files, Output.Format format, ColumnFormat parquet) {
  Part of(RoundOrder order, int partition, Lane lane) {
    String location = order.partPrefix() + fiveDigits(partition) + order.partSuffix();
    return switch (format) {
      case TEXT -> new PartLines(files, location, lane);
      case PARQUET -> new PartRows(files, location, lane, parquet);
    };
  }

  private static String fiveDigits(int partition) {
    String digits = Integer.toString(partition);
    return "0".repeat(Math.max(0, 5 - digits.length())) + digits;
  }
}
