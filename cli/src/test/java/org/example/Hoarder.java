package org.example;

import java.util.concurrent.atomic.AtomicReference;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

/** In its third round, every kernel fills the heap with arrays of {@code --slots} references. */
public final class Hoarder implements Job {
  private final AtomicReference<Object> kept = new AtomicReference<>();

  @Override
  public Program declare(Tables tables, Options options) {
    int slots = (int) options.integer("--slots", 1, 100_000_000);
    boolean keep = Boolean.parseBoolean(options.text("--keep"));
    var idle = tables.kernel("idle", _ -> {});
    var fill = tables.kernel("fill", _ -> hoard(slots, keep ? kept : new AtomicReference<>()));
    return controller -> {
      controller.round(idle);
      controller.round(idle);
      controller.round(fill);
    };
  }

  private static void hoard(int slots, AtomicReference<Object> hoard) {
    while (true) {
      Object[] link = new Object[slots];
      link[0] = hoard.getAndSet(link);
    }
  }
}
