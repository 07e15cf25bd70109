import java.util.ArrayList;
import java.util.List;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Does {@code --what} (exit, halt, hoard or spin) in {@code --where} (declare, program or kernel).
 */
public final class Hostile implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    String where = options.text("--where");
    String what = options.text("--what");
    if (where.equals("declare")) {
      misbehave(what);
    }
    var idle = tables.kernel("idle", _ -> {});
    var hostile = tables.kernel("hostile", _ -> misbehave(what));
    return controller -> {
      controller.round(idle);
      if (where.equals("program")) {
        misbehave(what);
      }
      controller.round(hostile);
    };
  }

  private static void misbehave(String what) {
    List<long[]> hoard = new ArrayList<>();
    while (true) {
      switch (what) {
        case "exit" -> System.exit(0);
        case "halt" -> Runtime.getRuntime().halt(3);
        case "hoard" -> hoard.add(new long[100]);
        default -> Thread.onSpinWait();
      }
    }
  }
}
