package tessera.jobs.counters;

import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.Tables;

/** Serves the table of sums {@code counts} to outside clients until it is cancelled. */
public final class Counters implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
    return Controller::serveForever;
  }
}
