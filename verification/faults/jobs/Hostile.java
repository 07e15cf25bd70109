import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Does {@code --what} (exit, halt, crash, hoard or spin) in {@code --where} (declare, program,
 * kernel, merge or codec). Each process that does so first leaves its pid in {@code --marks}.
 */
public final class Hostile implements Job {
  private record Plan(String where, String what, Path marks) {
    long at(String place, long result) {
      if (place.equals(where)) {
        mark(marks);
        misbehave(what);
      }
      return result;
    }
  }

  @Override
  public Program declare(Tables tables, Options options) {
    var plan =
        new Plan(options.text("--where"), options.text("--what"), Path.of(options.text("--marks")));
    plan.at("declare", 0);
    Codec<Long> codec = Codec.LONG.as(n -> plan.at("codec", n), n -> plan.at("codec", n));
    var sums = tables.objects("sums", Codec.LONG, codec, (a, b) -> plan.at("merge", a + b));
    var idle = tables.kernel("idle", _ -> {});
    var hostile =
        tables.kernel(
            "hostile",
            partition -> {
              partition.of(sums).update(0L, plan.at("kernel", 1));
              partition.of(sums).update(0L, 1L);
            });
    return controller -> {
      controller.round(idle);
      plan.at("program", 0);
      controller.round(hostile);
    };
  }

  private static void mark(Path marks) {
    try {
      Files.writeString(marks.resolve(String.valueOf(ProcessHandle.current().pid())), "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static void misbehave(String what) {
    List<long[]> hoard = new ArrayList<>();
    while (true) {
      switch (what) {
        case "exit" -> System.exit(0);
        case "halt" -> Runtime.getRuntime().halt(3);
        case "crash" -> MemorySegment.ofAddress(8).reinterpret(8).set(ValueLayout.JAVA_LONG, 0, 1);
        case "hoard" -> hoard.add(new long[100]);
        default -> Thread.onSpinWait();
      }
    }
  }
}
