package tessera.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces this JVM by a fresh one with the same pid and arguments, on Linux. To the cluster that
 * is a crash and a restart, which needs no supervisor and trusts nothing that was in memory.
 *
 * <p>Everything is prepared in advance, so that it works while the heap is full to the last byte.
 */
final class Restart {
  private static final Logger LOG = LoggerFactory.getLogger(Restart.class);
  private static final Path COMMAND_LINE = Path.of("/proc/self/cmdline");

  /** Sockets and the lock on the state directory would otherwise outlive the old JVM. */
  private static final String SCRIPT =
      """
      for file in /proc/self/fd/*; do
        number=${file##*/}
        ((number > 2)) && exec {number}>&-
      done
      echo "tessera: this process ran out of memory, and starts afresh" >&2
      TESSERA_RESTARTED=yes exec "$@"
      """;

  private static volatile @Nullable Restart prepared;

  private final MethodHandle execute;
  private final MemorySegment shell = text("/bin/bash");
  private final MemorySegment arguments;

  @SuppressWarnings("restricted")
  private Restart(List<String> command) {
    Linker linker = Linker.nativeLinker();
    execute =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("execv"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    List<String> words = new ArrayList<>(List.of("bash", "-c", SCRIPT, "tessera"));
    words.addAll(command);
    arguments = Arena.global().allocate(ADDRESS, words.size() + 1L);
    for (int i = 0; i < words.size(); i++) {
      arguments.setAtIndex(ADDRESS, i, text(words.get(i)));
    }
    // Linking a call needs memory too. No program has an empty name, so this one returns.
    execute(text(""));
  }

  /** Whether this JVM is the replacement of one that ran out of memory. */
  static boolean happened() {
    return System.getenv("TESSERA_RESTARTED") != null;
  }

  static void prepare() {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          ifOutOfMemory(failure);
          LOG.error("the thread {} failed", thread.getName(), failure);
        });
    try {
      String[] words = Files.readString(COMMAND_LINE, StandardCharsets.ISO_8859_1).split("\0", -1);
      prepared = new Restart(List.of(words).subList(0, words.length - 1));
      // Resolving a class needs memory too.
      ifOutOfMemory(new IOException());
    } catch (IOException e) {
      LOG.debug("this process cannot restart itself: {}", e.toString());
    }
  }

  /** Returns only if the failure has another cause, or the process cannot be replaced. */
  static void ifOutOfMemory(Throwable failure) {
    Restart restart = prepared;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof OutOfMemoryError && restart != null) {
        restart.execute(restart.shell);
      }
    }
  }

  private void execute(MemorySegment program) {
    try {
      var _ = (int) execute.invokeExact(program, arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call execv", e);
    }
  }

  /** One byte a character, as it was read, so that arguments in any encoding come through. */
  private static MemorySegment text(String text) {
    return Arena.global().allocateFrom(text, StandardCharsets.ISO_8859_1);
  }
}
