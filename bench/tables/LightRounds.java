import tessera.api.*;

/**
 * Rounds in which each partition sends {@code --updates} updates. It notes the mean milliseconds of
 * a round in each fifth of the run. With {@code --repeat} the workers run them by themselves.
 */
public final class LightRounds implements Job {
  public Program declare(Tables tables, Options options) {
    long fifth = options.integer("--rounds", 5, 10_000_000, 25_000) / 5;
    long updates = options.integer("--updates", 0, 1_000_000, 0);
    boolean repeats = options.flag("--repeat");
    LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    LongAggregate total = tables.longAggregate("total", Merge.sum());
    var send =
        tables.kernel(
            "send",
            p -> {
              for (int i = 0; i < updates; i++) p.of(counts).update(p.index() * updates + i, 1);
              p.update(total, 1);
            });
    var sum = tables.kernel("sum", p -> p.of(counts).forEach((_, n) -> p.update(total, n)));
    return controller -> {
      String said = "ms=";
      for (int part = 0; part < 5; part++) {
        long start = System.nanoTime();
        if (repeats) controller.repeat(send, total, fifth);
        for (int round = 0; !repeats && round < fifth; round++) controller.round(send);
        said += "%.2f ".formatted((System.nanoTime() - start) / 1e6 / fifth);
      }
      controller.pass(sum);
      if (controller.get(total) != 5 * fifth * updates * controller.partitions()) {
        throw new IllegalStateException("updates were lost");
      }
      controller.note(said);
    };
  }
}
