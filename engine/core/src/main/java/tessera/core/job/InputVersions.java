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
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Input;
import tessera.api.Partitioner;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.core.spi.InputRules;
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

  /** Of the hashes that stand for a file's name and content. They guard against accidents only. */
  private static final int HASH_BYTES = 8;

  /** The controllers keep the record, and it travels in one message with the inputs' layouts. */
  private static final int MAX_RECORD_BYTES = 32 << 20;

  /** So many digests or aliases fit in a message with room to spare. */
  private static final int MAX_PER_STEP = 100_000;

  private static final int DEEPEST_DIRECTORY = 64;

  /** The location in {@link Digested#namesOf}. No hash of a location is so short. */
  private static final String NAMES = "names";

  /**
   * One version of a file, and a digest of its content. So that very many fit in the record, short
   * hashes stand for both the location and the digest.
   */
  public record Digested(Entry file, String digest) {
    private static Digested of(Entry file, String digest) {
      return new Digested(
          new Entry(hashOf(file.location()), false, file.bytes(), file.version()), hashOf(digest));
    }

    /**
     * Stands for no file. A record that has it is not empty, and shows which rules its job keeps.
     */
    private static Digested placeholder(InputRules rules) {
      String mark =
          switch (rules) {
            case FORMAT_5 -> "";
            case FORMAT_8 -> "4";
            case CURRENT -> "9";
          };
      return new Digested(new Entry("", false, 0, ""), mark);
    }

    /** Stands for the names of files that are too many to be digested. */
    private static Digested namesOf(List<Entry> all) {
      long hash = 0;
      for (Entry each : all) {
        hash = Partitioner.mix(hash + Codec.STRING.hash(each.location()));
      }
      return new Digested(new Entry(NAMES, false, 0, ""), Long.toHexString(hash));
    }
  }

  /** The versions under which files were first read, by the {@link #keyOf} what they are now. */
  private record Aliases(Map<String, String> versions, InputRules rules, boolean sameNames) {}

  private record Piece(int number, Entry file, long start) {}

  private record Pieces(List<Piece> all) {}

  /** By the number of the piece. One that could not be read as it was listed has none. */
  private record Digests(Map<Integer, String> byPiece) {}

  private final FileStore files;
  private final Map<String, String> aliases = new ConcurrentHashMap<>();
  private final boolean listsAgain;
  private volatile InputRules rules = InputRules.CURRENT;

  /** In the driver; see {@link FileStore#goesByChecksums}. */
  private volatile boolean byChecksums;

  /** See {@link FileStore#hasSameNames}. */
  private volatile boolean sameNames;

  /**
   * @param listsAgain whether the input was loaded before. On a worker it is always so, since the
   *     driver lists first
   */
  public InputVersions(FileStore files, boolean listsAgain) {
    this.files = files;
    this.listsAgain = listsAgain;
  }

  /**
   * The environment for a job's input tables.
   *
   * @param staging the name of the job's staging directory, which no other has
   */
  public Environment applyTo(Environment environment, String staging) {
    // A proxy, so that no default method of the interface can hide the store's own.
    InvocationHandler handler =
        (_, method, arguments) -> {
          try {
            return switch (method.getName()) {
              case "rules" -> rules;
              case "goesByChecksums" -> byChecksums;
              case "hasSameNames" -> sameNames;
              default -> asRecorded(method.invoke(files, arguments));
            };
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] types = {FileStore.class};
    return environment.withFiles(
        (FileStore) Proxy.newProxyInstance(FileStore.class.getClassLoader(), types, handler));
  }

  /** What another job has begun to write since the first load is not part of the input. */
  private boolean wasListed(Object listed) {
    return !(listsAgain
        && listed instanceof Entry entry
        && entry.name().matches("_staging-.*|_temporary"));
  }

  private @Nullable Object asRecorded(@Nullable Object result) {
    return switch (result) {
      case Entry entry when !aliases.isEmpty() -> {
        String version = aliases.getOrDefault(keyOf(entry), entry.version());
        yield new Entry(entry.location(), entry.directory(), entry.bytes(), version);
      }
      case Optional<?> one -> one.map(this::asRecorded);
      case List<?> all -> all.stream().filter(this::wasListed).map(this::asRecorded).toList();
      case null, default -> result;
    };
  }

  /**
   * In the driver, once the inputs are loaded: what is to be recorded, in place of what was.
   * Nothing for a batch job.
   */
  public List<Digested> digestInputs(Declarations job, List<Digested> recorded, Steps steps)
      throws IOException {
    if (recorded.equals(List.of(Digested.placeholder(rules)))) {
      // An earlier release recorded no more than this of too many files.
      return List.of(Digested.namesOf(filesOf(job)), Digested.placeholder(rules));
    } else if (!recorded.isEmpty() || !servesFromFiles(job)) {
      return recorded;
    }
    List<Digested> record = new ArrayList<>(List.of(Digested.placeholder(rules)));
    List<Entry> found = filesOf(job);
    long bytes =
        found.stream()
            .mapToLong(file -> Wire.encode(Digested.class, Digested.of(file, "")).length)
            .sum();
    if (bytes > MAX_RECORD_BYTES) {
      steps.note(
          "the input has too many files to record their digests, so they should keep their times for as long as this job or a backup of it is needed");
      record.addFirst(Digested.namesOf(found));
    } else {
      record.addAll(0, digest(found, steps).values());
    }
    return record;
  }

  private static boolean servesFromFiles(Declarations job) {
    return !job.allServices().isEmpty()
        && job.allInputs().stream()
            .flatMap(input -> input.locations().stream())
            .anyMatch(location -> !location.startsWith("generated:"));
  }

  private List<Entry> filesOf(Declarations job) throws IOException {
    Map<String, Entry> found = new TreeMap<>();
    for (Input<?> input : job.allInputs()) {
      for (String location : input.locations()) {
        try {
          if (!location.startsWith("generated:")) {
            addFiles(Glob.expand(files, location), 0, found);
          }
        } catch (BadInputException | AccessDeniedException _) {
          // That matters only if a table needs it, and then the table says so.
        }
      }
    }
    return List.copyOf(found.values());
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
        try {
          addFiles(files.list(entry.location()), depth + 1, found);
        } catch (AccessDeniedException _) {
          // Not every table reads the directories below its own.
        }
      }
    }
  }

  /** In the driver, before the inputs are loaded again. */
  public void recognise(
      Declarations job, List<Digested> recorded, boolean keepsFirstRules, Steps steps)
      throws IOException {
    rules = keepsFirstRules ? InputRules.FORMAT_5 : rulesOf(job, recorded);
    // An earlier release's job may have got its digests only after its files' versions had changed.
    byChecksums =
        keepsFirstRules
            || recorded.equals(List.of(Digested.placeholder(rules)))
            || recorded.stream().anyMatch(each -> each.file.location().equals(NAMES));
    Map<String, Digested> byName = new TreeMap<>();
    recorded.forEach(each -> byName.put(each.file.location(), each));
    List<Entry> present = recorded.isEmpty() && !byChecksums ? List.of() : filesOf(job);
    sameNames = byChecksums && haveSameNames(job, present, byName);
    List<Entry> suspects = new ArrayList<>();
    for (Entry now : present) {
      Digested then = byName.get(hashOf(now.location()));
      if (then != null
          && then.file.bytes() == now.bytes()
          && !then.file.version().equals(now.version())) {
        suspects.add(now);
      }
    }
    Map<String, String> found = new TreeMap<>();
    for (Map.Entry<Entry, Digested> now : digest(suspects, steps).entrySet()) {
      Digested then = byName.get(now.getValue().file.location());
      if (then != null && then.digest.equals(now.getValue().digest)) {
        found.put(keyOf(now.getKey()), then.file.version());
      }
      if (found.size() == MAX_PER_STEP) {
        announce(found, steps);
        found.clear();
      }
    }
    if (!found.isEmpty() || byChecksums || rules.isEarlier()) {
      announce(found, steps);
    }
  }

  private InputRules rulesOf(Declarations job, List<Digested> recorded) {
    if (recorded.contains(Digested.placeholder(InputRules.FORMAT_8))) {
      return InputRules.FORMAT_8;
    } else if (recorded.contains(Digested.placeholder(InputRules.CURRENT))
        || !listsAgain
        || !servesFromFiles(job)) {
      return InputRules.CURRENT;
    }
    throw new BadInputException(
        "this job began under a development build (of format 6 or 7), whose rules for input this release lacks; its saved state is unchanged");
  }

  /** A file that the job's options name cannot have had another name. */
  private static boolean haveSameNames(
      Declarations job, List<Entry> present, Map<String, Digested> recorded) {
    Set<String> named =
        job.allInputs().stream()
            .flatMap(input -> input.locations().stream())
            .collect(Collectors.toSet());
    return Digested.namesOf(present).equals(recorded.get(NAMES))
        || present.stream()
            .map(Entry::location)
            .allMatch(file -> named.contains(file) || recorded.containsKey(hashOf(file)));
  }

  private void announce(Map<String, String> versions, Steps steps) {
    aliases.putAll(versions);
    steps.run(Wire.encode(Aliases.class, new Aliases(versions, rules, sameNames)), Map.of());
  }

  /** In the order given. Leaves out the files that have changed or gone meanwhile. */
  private Map<Entry, Digested> digest(List<Entry> wanted, Steps steps) {
    Map<Entry, Digested> digested = new LinkedHashMap<>();
    for (int from = 0; from < wanted.size(); from += MAX_PER_STEP) {
      digestInOneStep(
          wanted.subList(from, Math.min(wanted.size(), from + MAX_PER_STEP)), steps, digested);
    }
    return digested;
  }

  private void digestInOneStep(List<Entry> wanted, Steps steps, Map<Entry, Digested> digested) {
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
    byte[] common = Wire.encode(Aliases.class, new Aliases(Map.of(), rules, sameNames));
    Map<Integer, String> byPiece =
        own.isEmpty() ? Map.of() : Wire.decode(Digests.class, steps.run(common, own)).byPiece;

    number = 0;
    for (Entry file : wanted) {
      List<@Nullable String> pieces = new ArrayList<>();
      for (long start = 0; start < file.bytes(); start += PIECE_BYTES) {
        pieces.add(byPiece.get(number++));
      }
      if (!pieces.contains(null)) {
        digested.put(file, Digested.of(file, digestOf(String.join("", pieces))));
      }
    }
  }

  /** A worker's part: it takes note of the aliases, and digests its pieces. */
  public Step step(byte[] common, byte[] own) {
    Aliases told = Wire.decode(Aliases.class, common);
    rules = told.rules;
    sameNames = told.sameNames;
    aliases.putAll(told.versions);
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

  private static String keyOf(Entry file) {
    return hashOf(file.location()) + file.version();
  }

  private static String hashOf(String text) {
    String digest = Bytes.sha256(text.getBytes(StandardCharsets.UTF_8));
    byte[] start = HexFormat.of().parseHex(digest, 0, 2 * HASH_BYTES);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(start);
  }

  private static String digestOf(String digests) {
    return Bytes.sha256(digests.getBytes(StandardCharsets.US_ASCII));
  }
}
