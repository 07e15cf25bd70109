import tessera.api.*;

/** A user's serving job, which needs its jar. */
public final class Tally implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
    return Controller::serveForever;
  }
}
