package org.example;

import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.Tables;

/** A user's job that serves one table. */
public final class Visits implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    ServedTable.declare(tables, tables.longs("visits", Partitioner.hash(), Merge.sum()));
    return Controller::serveForever;
  }
}
