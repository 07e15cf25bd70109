package org.example;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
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
 * A job that does {@code --what} when it gets to {@code --where}, in its third round. Each process
 * that gets there first makes the file {@code --mark}, with its pid added.
 */
public final class Rogue implements Job {
  /** Each kind of code that a job supplies. */
  public enum Where {
    DECLARE,
    PROGRAM,
    KERNEL,
    MERGE,
    CODEC
  }

  /** What no JVM can be protected from. */
  public enum What {
    EXIT,
    HALT,
    CRASH,
    FILL_HEAP,
    FILL_NATIVE_MEMORY,
    SPIN,
    PRINT,
    /** Returns, and leaves a thread and a process running. */
    LEAVE_RUNNING,
    /** Starts a process, then makes a second mark, and never returns. */
    START_PROCESS,
    /** Returns, and leaves memory in a {@link ThreadLocal}. */
    KEEP_FOR_THREAD,
    /** Returns, and leaves memory where the JDK holds it. */
    KEEP_FOR_EVER,
    NOTHING
  }

  private static final List<Object> HOARD = new ArrayList<>();
  private static final ThreadLocal<Rogue> SCRATCH = new ThreadLocal<>();
  private static final String TRIGGER = "now";

  private Where where = Where.DECLARE;
  private What what = What.NOTHING;
  private String mark = "";

  @Override
  public Program declare(Tables tables, Options options) {
    where = Where.valueOf(options.text("--where"));
    what = What.valueOf(options.text("--what"));
    mark = options.text("--mark");
    reach(Where.DECLARE);
    Codec<String> codec =
        Codec.of(
            (text, out) -> {
              reach(Where.CODEC);
              Codec.STRING.write(text, out);
            },
            Codec.STRING::read);
    var words =
        tables.objects(
            "words",
            Codec.LONG,
            codec,
            (one, _) -> {
              reach(Where.MERGE);
              return one;
            });
    var idle = tables.kernel("idle", _ -> {});
    var third =
        tables.kernel(
            "third",
            partition -> {
              partition.of(words).update(7L, TRIGGER);
              reach(Where.KERNEL);
            });
    return controller -> {
      controller.round(idle);
      controller.round(idle);
      reach(Where.PROGRAM);
      controller.round(third);
    };
  }

  private void reach(Where here) {
    if (here == where) {
      try {
        Files.write(Path.of(mark + "." + ProcessHandle.current().pid()), new byte[0]);
        misbehave();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @SuppressWarnings("restricted")
  private void misbehave() throws IOException {
    switch (what) {
      case EXIT -> System.exit(0);
      case HALT -> Runtime.getRuntime().halt(7);
      case CRASH -> MemorySegment.ofAddress(8).reinterpret(8).set(ValueLayout.JAVA_LONG, 0, 1);
      case FILL_HEAP -> {
        while (HOARD.add(new long[4096])) {}
      }
      case FILL_NATIVE_MEMORY -> {
        while (HOARD.add(Arena.global().allocate(1 << 20))) {}
      }
      case SPIN -> spin();
      case PRINT -> {
        while (true) {
          System.out.println("once more");
        }
      }
      case LEAVE_RUNNING -> {
        Thread.ofPlatform().daemon().start(Rogue::spin);
        new ProcessBuilder("bash", "-c", "sleep 600; true", mark).start();
      }
      case START_PROCESS -> {
        new ProcessBuilder("bash", "-c", "sleep 600; true", mark).start();
        Files.write(Path.of(mark + ".started"), new byte[0]);
        spin();
      }
      case KEEP_FOR_THREAD -> {
        SCRATCH.set(this);
        keepModel();
      }
      case KEEP_FOR_EVER -> {
        Runtime.getRuntime().addShutdownHook(new Thread(HOARD::clear));
        keepModel();
      }
      case NOTHING -> {}
    }
  }

  /** 150 MiB, once in each process. */
  private static synchronized void keepModel() {
    if (HOARD.isEmpty()) {
      HOARD.add(new byte[600][256 << 10]);
    }
  }

  private static void spin() {
    while (true) {
      Thread.onSpinWait();
    }
  }
}
