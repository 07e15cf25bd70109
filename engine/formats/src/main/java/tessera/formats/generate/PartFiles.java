package tessera.formats.generate;

import static tessera.formats.generate.Recipes.require;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.core.job.Glob;
import tessera.core.output.OutputFiles;
import tessera.core.spi.FileStore;
import tessera.core.spi.PeerHosts;
import tessera.formats.remote.Parallel;
import tessera.protocol.Volumes;

/**
 * The files of one part of some generated data, which appear only once all are written. Whole data
 * needs an empty directory, unless it may overwrite, and gets {@code _SUCCESS}. Parts may share a
 * directory; each replaces only itself.
 */
record PartFiles(FileStore store, String location, int part, int parts) {
  /** The most parts, and files in a part, whose names still sort as their numbers do. */
  static final int MOST = 100_000;

  private static final String SUCCESS = "_SUCCESS";
  private static final int SWAP_ATTEMPTS = 10;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** The thread that holds up the end of the process during a swap. */
  static final String SHUTDOWN_HOOK = "finish-swap";

  /** What the files hold. They are numbered from 0 within the part. */
  interface Content {
    void writeTo(OutputStream out, int file) throws IOException;
  }

  /** A request to the store that can be repeated. */
  private interface Change {
    void make() throws IOException;
  }

  static void check(int part, int parts) {
    boolean valid = part >= 0 && part < parts && parts <= MOST;
    require(valid, "part", "I/N with 0 <= I < N <= " + MOST, part + "/" + parts);
  }

  /** Where one of some even parts of a count begins. */
  static long start(long count, int part, int parts) {
    return count / parts * part + Math.min(part, count % parts);
  }

  /**
   * Has hidden files filled, on all cores, and then gives them their names. Once that has begun, a
   * signal waits for it.
   */
  void write(int files, String suffix, boolean overwrite, Content content) throws IOException {
    String directory = location.replaceFirst("(?<=[^/])/+$", "");
    String prefix = parts == 1 ? "part-" : "part-" + padded(part) + "-";
    Volumes.NONE.requireMounted(directory, store.mounts());
    List<FileStore.Entry> replaced = replacedFiles(directory, prefix, suffix, overwrite);
    store.makeDirectory(directory);
    if (parts > 1) {
      store.preferHosts(new PeerHosts.Writers(part, parts));
    }
    Map<String, String> finalNames = new LinkedHashMap<>();
    for (int file = 0; file < files; file++) {
      String name = prefix + padded(file) + suffix;
      finalNames.put(directory + "/." + name, directory + "/" + name);
    }
    fill(List.copyOf(finalNames.keySet()), content);
    CountDownLatch swapped = new CountDownLatch(1);
    Thread hook = new Thread(() -> await(swapped), SHUTDOWN_HOOK);
    // Throws if the process is ending already, and then the old files stay.
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      swap(directory, replaced, finalNames);
    } finally {
      swapped.countDown();
      try {
        Runtime.getRuntime().removeShutdownHook(hook);
      } catch (IllegalStateException _) {
        // The process is ending, and has waited for the swap.
      }
    }
  }

  private static void await(CountDownLatch latch) {
    try {
      latch.await();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void swap(
      String directory, List<FileStore.Entry> replaced, Map<String, String> finalNames)
      throws IOException {
    if (parts == 1) {
      patiently(() -> store.delete(directory + "/" + SUCCESS));
    }
    for (FileStore.Entry old : replaced) {
      if (!finalNames.containsKey(old.location())) {
        patiently(() -> store.delete(old.location()));
      }
    }
    patiently(() -> store.move(finalNames));
    if (parts == 1) {
      patiently(() -> store.write(directory + "/" + SUCCESS, new byte[0]));
    }
  }

  /** Waits about 20 s for a store that fails, as a job's commit does. */
  private void patiently(Change change) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        change.make();
        return;
      } catch (IOException | UncheckedIOException e) {
        if (attempt == SWAP_ATTEMPTS) {
          throw new IOException(
              "cannot move the new files into %s (%s); repeat the command with --overwrite"
                  .formatted(location, e),
              e);
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private void fill(List<String> locations, Content content) throws IOException {
    Parallel.forEach(
        IntStream.range(0, locations.size()).boxed().toList(),
        Runtime.getRuntime().availableProcessors(),
        file -> {
          try (FileStore.Writer out = store.create(locations.get(file))) {
            content.writeTo(out, file);
            out.commit();
          }
        });
  }

  private List<FileStore.Entry> replacedFiles(
      String directory, String prefix, String suffix, boolean overwrite) throws IOException {
    if (store.describe(directory).filter(existing -> !existing.directory()).isPresent()) {
      throw new BadInputException(directory + ": the output is a file, not a directory");
    }
    List<FileStore.Entry> content = store.list(directory);
    if (parts > 1) {
      if (content.stream().anyMatch(entry -> entry.name().equals(SUCCESS))) {
        throw new BadInputException(directory + ": the output is not empty: it has whole data");
      }
      Pattern ofAnyPart = Pattern.compile("part-\\d{5}-\\d{5}" + Pattern.quote(suffix));
      List<FileStore.Entry> foreign =
          content.stream()
              .filter(entry -> !Glob.isHidden(entry.name()))
              .filter(entry -> !ofAnyPart.matcher(entry.name()).matches())
              .toList();
      OutputFiles.requireReplaceable(store, directory, overwrite, foreign);
      content = content.stream().filter(entry -> entry.name().startsWith(prefix)).toList();
    }
    OutputFiles.requireReplaceable(store, directory, overwrite || parts > 1, content);
    return content;
  }

  private static String padded(int number) {
    return String.format(Locale.ROOT, "%05d", number);
  }
}
