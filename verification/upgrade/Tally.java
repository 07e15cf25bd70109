import tessera.api.*;
public final class Tally implements Job {
  public Program declare(Tables tables, Options options) {
    Partitioner own = (key, count) -> (int) Long.remainderUnsigned(key * 31 + 7, count);
    ServedTable.declare(tables, tables.longs("counts", own, Merge.max()));
    return Controller::serveForever;
  }
}
