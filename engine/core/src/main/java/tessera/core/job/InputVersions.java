package tessera.core.job;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Wire;
import tessera.protocol.encoding.Bytes;

/**
 * Lets a serving job recognise its input files by their content. Input tables go by a file's
 * version, such as its time, which a copy or a restored file system changes. A batch job can then
 * be run again, but a serving job's updates would be out of reach for good.
 *
 * <pre>
 * the first load:  workers digest every file, and the digests are recorded with the versions
 * a later epoch:   workers digest the files whose version has changed. Where the content has not,
 *                  the driver and the workers show their input tables the recorded version
 * </pre>
 *
 * <p>The driver and each executor have one of these. Safe to use from any thread.
 */
public final class InputVersions {
  /**
   * A file is digested in pieces, by any workers, and these in reads. Recorded digests depend on
   * both.
   */
  private static final int PIECE_BYTES = 64 << 20;

  private static final int READ_BYTES = 1 << 20;
  private static final int DIGEST_BYTES = 64;

  /** The controllers keep the record, and one step must hold each of its entries twice. */
  private static final int MAX_RECORD_BYTES = 16 << 20;

  private static final int DEEPEST_DIRECTORY = 64;

  /** One version of a file, and a digest of its content. */
  public record Digested(Entry file, String digest) {}

  /** A file as it is now, and as it was when the job first read the same content. */
  private record Alias(Entry now, Entry recorded) {}

  private record Aliases(List<Alias> all, boolean firstRules) {}

  private record Piece(int number, Entry file, long start) {}

  private record Pieces(List<Piece> all) {}

  /** By the number of the piece. One that could not be read as it was listed has none. */
  private record Digests(Map<Integer, String> byPiece) {}

  private final FileStore files;
  private final Map<Entry, Entry> aliases = new ConcurrentHashMap<>();
  private volatile boolean firstRules;

  public InputVersions(FileStore files) {
    this.files = files;
  }

  /** The environment for a job's input tables. */
  public Environment applyTo(Environment environment, Declarations job) {
    if (job.allServices().isEmpty()) {
      return environment;
    }
    // A proxy, so that no default method of the interface can hide the store's own.
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("keepsFirstRules")) {
            return firstRules;
          }
          try {
            return asRecorded(method.invoke(files, arguments));
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] types = {FileStore.class};
    return environment.withFiles(
        (FileStore) Proxy.newProxyInstance(FileStore.class.getClassLoader(), types, handler));
  }

  private @Nullable Object asRecorded(@Nullable Object result) {
    return switch (result) {
      case Entry entry -> aliases.getOrDefault(entry, entry);
      case Optional<?> one -> one.map(this::asRecorded);
      case List<?> all -> all.stream().map(this::asRecorded).toList();
      case null, default -> result;
    };
  }

  /** In the driver, once the inputs are loaded: what is to be recorded. Nothing for a batch job. */
  public List<Digested> digestInputs(Declarations job, Steps steps) throws IOException {
    Map<String, Entry> found = new TreeMap<>();
    for (Input<?> input : job.allServices().isEmpty() ? List.<Input<?>>of() : job.allInputs()) {
      for (String location : input.locations()) {
        try {
          if (!location.startsWith("generated:")) {
            addFiles(Glob.expand(files, location), 0, found);
          }
        } catch (BadInputException _) {
          // It has gone since it was loaded. That matters only if it is needed again.
        }
      }
    }
    long bytes =
        found.values().stream()
            .mapToLong(file -> Wire.encode(Entry.class, file).length + DIGEST_BYTES)
            .sum();
    if (bytes > MAX_RECORD_BYTES) {
      steps.note(
          "the input has too many files to record their digests, so they must keep their times for as long as this job or a backup of it is needed");
      return List.of();
    }
    return digest(List.copyOf(found.values()), steps);
  }

  private void addFiles(List<Entry> entries, int depth, Map<String, Entry> found)
      throws IOException {
    for (Entry entry : entries) {
      if (depth > 0 && Glob.isHidden(entry.name())) {
        continue;
      }
      if (!entry.directory()) {
        found.put(entry.location(), entry);
      } else if (depth <= DEEPEST_DIRECTORY) {
        addFiles(files.list(entry.location()), depth + 1, found);
      }
    }
  }

  /** In the driver, before the inputs are loaded again. */
  public void recognise(List<Digested> recorded, boolean keepsFirstRules, Steps steps)
      throws IOException {
    firstRules = keepsFirstRules;
    Map<String, Digested> byLocation = new TreeMap<>();
    List<Entry> suspects = new ArrayList<>();
    for (Digested earlier : recorded) {
      Entry then = earlier.file;
      byLocation.put(then.location(), earlier);
      files
          .describe(then.location())
          .filter(now -> !now.equals(then) && !now.directory() && now.bytes() == then.bytes())
          .ifPresent(suspects::add);
    }
    List<Alias> found = new ArrayList<>();
    for (Digested now : digest(suspects, steps)) {
      Digested earlier = byLocation.get(now.file.location());
      if (earlier != null && earlier.digest.equals(now.digest)) {
        found.add(new Alias(now.file, earlier.file));
        aliases.put(now.file, earlier.file);
      }
    }
    if (!found.isEmpty() || firstRules) {
      steps.run(Wire.encode(Aliases.class, new Aliases(found, firstRules)), Map.of());
    }
  }

  /** Leaves out the files that have changed or gone meanwhile. */
  private List<Digested> digest(List<Entry> wanted, Steps steps) {
    Map<Integer, List<Piece>> byWorker = new TreeMap<>();
    int number = 0;
    for (Entry file : wanted) {
      for (long start = 0; start < file.bytes(); start += PIECE_BYTES, number++) {
        byWorker
            .computeIfAbsent(number % steps.placement().workers(), _ -> new ArrayList<>())
            .add(new Piece(number, file, start));
      }
    }
    Map<Integer, byte[]> own = new TreeMap<>();
    byWorker.forEach((worker, all) -> own.put(worker, Wire.encode(Pieces.class, new Pieces(all))));
    byte[] common = Wire.encode(Aliases.class, new Aliases(List.of(), firstRules));
    Map<Integer, String> byPiece =
        own.isEmpty() ? Map.of() : Wire.decode(Digests.class, steps.run(common, own)).byPiece;

    List<Digested> digested = new ArrayList<>();
    number = 0;
    for (Entry file : wanted) {
      List<@Nullable String> pieces = new ArrayList<>();
      for (long start = 0; start < file.bytes(); start += PIECE_BYTES) {
        pieces.add(byPiece.get(number++));
      }
      if (!pieces.contains(null)) {
        digested.add(new Digested(file, digestOf(String.join("", pieces))));
      }
    }
    return digested;
  }

  /** A worker's part: it takes note of the aliases, and digests its pieces. */
  public Step step(byte[] common, byte[] own) {
    Aliases told = Wire.decode(Aliases.class, common);
    firstRules = told.firstRules;
    told.all.forEach(each -> aliases.put(each.now, each.recorded));
    List<Piece> pieces = own.length == 0 ? List.of() : Wire.decode(Pieces.class, own).all;
    Map<Integer, String> digests = new ConcurrentSkipListMap<>();
    return new Step() {
      @Override
      public void run(TaskThreads threads) throws IOException {
        threads.forEach(
            pieces.size(),
            (thread, item) ->
                read(pieces.get(item), thread)
                    .ifPresent(digest -> digests.put(pieces.get(item).number, digest)));
      }

      @Override
      public byte[] finish(TaskThreads threads) {
        return Wire.encode(Digests.class, new Digests(digests));
      }

      @Override
      public byte[] combine(byte[] report, byte[] other) {
        Map<Integer, String> both = new TreeMap<>(Wire.decode(Digests.class, report).byPiece);
        both.putAll(Wire.decode(Digests.class, other).byPiece);
        return Wire.encode(Digests.class, new Digests(both));
      }
    };
  }

  private Optional<String> read(Piece piece, TaskThread thread) throws IOException {
    StringBuilder digests = new StringBuilder();
    long end = Math.min(piece.file.bytes(), piece.start + PIECE_BYTES);
    byte[] buffer = new byte[(int) Math.min(READ_BYTES, end - piece.start)];
    try (FileStore.Reader reader = files.open(piece.file.location())) {
      for (long at = piece.start; at < end; at += READ_BYTES) {
        thread.checkAborted();
        int length = reader.read(at, buffer, 0, (int) Math.min(READ_BYTES, end - at));
        digests.append(
            Bytes.sha256(length < buffer.length ? Arrays.copyOf(buffer, length) : buffer));
      }
    } catch (NoSuchFileException | AccessDeniedException _) {
      return Optional.empty();
    }
    // Checked last, so that a change during the read is seen too.
    return files
        .describe(piece.file.location())
        .filter(piece.file::equals)
        .map(_ -> digestOf(digests.toString()));
  }

  private static String digestOf(String digests) {
    return Bytes.sha256(digests.getBytes(StandardCharsets.US_ASCII));
  }
}
