package tessera.core.kernel;

import java.util.List;
import tessera.api.DoubleAggregate;
import tessera.api.LongAggregate;
import tessera.api.Table;
import tessera.core.job.Declarations;
import tessera.core.job.RoundReport;
import tessera.core.table.OwnedTable;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.RowFormat;

/** Interprets a round's report in the driver. */
public final class RoundResults {
  private RoundResults() {}

  /** The outcome of a round that did nothing. */
  public static RoundReport.Outcome empty(Declarations job) {
    return new Accumulators(job).report().outcome();
  }

  /** The value of one of {@link RoundReport.Outcome#doubles}. */
  public static double value(DoubleAggregate aggregate, long bits) {
    return mergerOf(aggregate).toDouble(bits);
  }

  /** Throws {@link ArithmeticException} if the round took an exact sum past its bound. */
  public static void check(Declarations job, RoundReport report) {
    report.earlier().forEach(each -> check(job, each));
    check(job, report.magnitudes());
  }

  private static void check(Declarations job, long[] magnitudes) {
    List<DoubleAggregate> aggregates = job.allDoubleAggregates();
    for (DoubleAggregate aggregate : aggregates) {
      mergerOf(aggregate).check(magnitudes[aggregate.index()]);
    }
    int next = aggregates.size();
    for (Table table : job.allTables()) {
      long greatest = 0;
      for (int left = OwnedTable.magnitudesOf(table); left > 0; left--) {
        greatest = Math.max(greatest, magnitudes[next++]);
      }
      if (greatest > 0) {
        RowFormat.of(table).orElseThrow().merger().check(greatest);
      }
    }
  }

  static Merger mergerOf(LongAggregate aggregate) {
    return Merger.ofLongs(aggregate.name(), aggregate.merge());
  }

  static Merger mergerOf(DoubleAggregate aggregate) {
    return Merger.ofDoubles(aggregate.name(), aggregate.merge());
  }
}
