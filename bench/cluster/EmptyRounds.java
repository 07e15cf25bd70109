import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

/** Rounds in which nothing is computed or sent, to be timed beside a bare barrier. */
public final class EmptyRounds implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    long rounds = options.integer("--rounds", 1, 1_000_000);
    Kernel<Codec.Nothing> nothing = tables.kernel("nothing", _ -> {});
    return controller -> {
      for (long round = 0; round < rounds; round++) {
        controller.round(nothing);
      }
    };
  }
}
