package tessera.protocol;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Finds the {@link Fault} of an exception, in the process that threw it. It looks at tags, at types
 * and at which class threw, and never at a message.
 */
final class Faults {
  /** Causes may form a circle. */
  private static final int MAX_CAUSES = 64;

  private static final List<Class<?>> REFUSALS =
      List.of(
          NoSuchFileException.class,
          FileNotFoundException.class,
          AccessDeniedException.class,
          NotDirectoryException.class,
          FileSystemLoopException.class);

  /** These report a library that they cannot unpack with errors of several types. */
  private static final List<String> NATIVE_LOADERS =
      List.of("com.github.luben.zstd.util.Native", "org.xerial.snappy.SnappyLoader");

  private static final List<String> JDK = List.of("java.", "jdk.", "sun.", "javax.");
  private static final List<String> STORES =
      List.of("tessera.formats.hdfs.", "tessera.formats.s3.");
  private static final List<String> ENGINE =
      Stream.of("core", "formats", "graph", "net", "protocol", "server", "testkit")
          .map(module -> "tessera." + module + ".")
          .toList();

  /** Carries a fault among an exception's suppressed ones. */
  static final class Tag extends Exception {
    private static final long serialVersionUID = 1;

    private final transient Fault fault;

    Tag(Fault fault) {
      super(fault.toString(), null, false, false);
      this.fault = fault;
    }
  }

  private Faults() {}

  static Fault of(Throwable thrown) {
    List<Throwable> chain = new ArrayList<>();
    for (Throwable each = thrown; each != null && chain.size() < MAX_CAUSES; ) {
      chain.add(each);
      each = each.getCause();
    }
    return chain.stream()
        .flatMap(each -> Arrays.stream(each.getSuppressed()))
        .filter(Tag.class::isInstance)
        .map(tag -> ((Tag) tag).fault)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> byType(chain.stream().dropWhile(Faults::onlyWraps).toList()));
  }

  private static boolean onlyWraps(Throwable thrown) {
    return thrown.getCause() != null
        && (thrown instanceof CompletionException || thrown instanceof Failure.At);
  }

  private static Fault byType(List<Throwable> chain) {
    Throwable thrown = chain.get(0);
    if (thrown instanceof OutOfMemoryError || thrown instanceof Failure.TooLarge) {
      return new Fault.NoRoom(thrown instanceof Failure.TooLarge);
    }
    if (thrown instanceof IOException || thrown instanceof UncheckedIOException) {
      boolean refused =
          chain.stream().anyMatch(each -> REFUSALS.stream().anyMatch(is -> is.isInstance(each)));
      return isThrownByTheJob(chain)
          ? new Fault.OfJobIo()
          : refused ? new Fault.Refused() : new Fault.Outage();
    }
    boolean lacksLibrary =
        chain.stream().anyMatch(UnsatisfiedLinkError.class::isInstance)
            || classes(chain).anyMatch(NATIVE_LOADERS::contains);
    return lacksLibrary ? new Fault.OfMachine() : new Fault.OfJob();
  }

  /** A store's client library throws from its own classes, but is called by the store. */
  private static boolean isThrownByTheJob(List<Throwable> chain) {
    return classes(chain).noneMatch(name -> isIn(STORES, name))
        && classes(chain)
            .filter(name -> !isIn(JDK, name))
            .findFirst()
            .filter(name -> !isIn(ENGINE, name))
            .isPresent();
  }

  /** The classes on the stacks, from the innermost frame of the first cause. */
  private static Stream<String> classes(List<Throwable> chain) {
    return Stream.iterate(chain.size() - 1, index -> index >= 0, index -> index - 1)
        .flatMap(index -> Arrays.stream(chain.get(index).getStackTrace()))
        .map(StackTraceElement::getClassName);
  }

  private static boolean isIn(List<String> packages, String className) {
    return packages.stream().anyMatch(className::startsWith);
  }
}
