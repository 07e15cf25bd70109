package org.example;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Another job with a trap in one of its kernels, so that a fault comes at a known point. It springs
 * once that kernel has run {@code --after} times for partition 1, when its updates or lines are out
 * but its round is not over, and only while the file {@code --bait} exists. With {@code --kernel
 * declare} it is in the declarations instead.
 */
public final class Trapped implements Job {
  /** What the trap does. */
  public enum Trap {
    THROW,
    EXHAUST_MEMORY,
    /**
     * Writes its worker's pid to the bait, and holds the round up until that is emptied or removed.
     */
    WAIT
  }

  @Override
  public Program declare(Tables tables, Options options) {
    Trap trap = Trap.valueOf(options.text("--trap"));
    String kernel = options.text("--kernel");
    Path bait = Path.of(options.location("--bait"));
    long after = options.integer("--after", 1, 1000);
    if (kernel.equals("declare")) {
      spring(trap, bait, after);
    }
    InvocationHandler trapping =
        (proxy, method, arguments) -> {
          if (method.isDefault()) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          if (method.getName().equals("kernel") && arguments[0].equals(kernel)) {
            arguments[2] = trapped((Kernel.Body<?>) arguments[2], () -> spring(trap, bait, after));
          }
          return method.invoke(tables, arguments);
        };
    Object trappingTables =
        Proxy.newProxyInstance(
            Tables.class.getClassLoader(), new Class<?>[] {Tables.class}, trapping);
    try {
      Class<?> inner = Class.forName(options.text("--job"));
      return ((Job) inner.getConstructor().newInstance()).declare((Tables) trappingTables, options);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static <A> Kernel.Body<A> trapped(Kernel.Body<A> body, Runnable trap) {
    return (partition, argument) -> {
      body.run(partition, argument);
      if (partition.index() == 1) {
        trap.run();
      }
    };
  }

  /** Counts beside the bait, since partition 1 may be moved off a slow worker at any barrier. */
  private static long countRun(Path bait) throws IOException {
    Path runs = bait.resolveSibling(bait.getFileName() + ".runs");
    Files.write(runs, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    return Files.size(runs);
  }

  private static void spring(Trap trap, Path bait, long after) {
    if (!Files.exists(bait)) {
      return;
    }
    try {
      if (countRun(bait) < after) {
        return;
      }
      switch (trap) {
        case THROW -> throw new IllegalStateException("the trap has sprung");
        case EXHAUST_MEMORY -> {
          List<long[]> hoard = new ArrayList<>();
          while (hoard.add(new long[4096])) {}
        }
        case WAIT -> {
          System.out.println("held in the trap");
          Files.writeString(
              bait,
              "" + ProcessHandle.current().parent().orElseThrow().pid(),
              StandardOpenOption.WRITE);
          while (Files.size(bait) > 0) {
            LockSupport.parkNanos(5_000_000);
          }
        }
      }
    } catch (NoSuchFileException _) {
      // The bait has just gone.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
