package tessera.core.upgrade;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Partitioner;
import tessera.core.input.Scan;
import tessera.core.job.Declarations;
import tessera.core.job.Glob;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.core.spi.InputRules;
import tessera.core.step.Steps;
import tessera.core.upgrade.EarlierInput.Digested;

/**
 * A job's input files as they are now, beside the digests that format 8 recorded of them. It
 * recorded one for every file at or below the job's locations, or if those were too many, a hash of
 * their names. Format 5 recorded neither. Used on the driver's task.
 */
public final class DigestedFiles {
  /** In place of a location, for the hash of the names. No hash of a location is so short. */
  private static final String NAMES = "names";

  private static final int DEEPEST_DIRECTORY = 64;

  private final Steps steps;
  private final EarlierInput earlier;
  private final InputRules rules;
  private final Set<String> locations;

  /** By the hash of the location. */
  private final Map<String, Digested> recorded = new HashMap<>();

  private final Map<String, Entry> present = new TreeMap<>();
  private final Set<String> verified = new HashSet<>();

  /** The inputs whose files may have had other names. */
  private final Set<String> doubtful = new TreeSet<>();

  /** In the steps, workers must run {@link FileDigests#step}. */
  public DigestedFiles(EarlierInput earlier, Declarations job, FileStore store, Steps steps)
      throws IOException {
    this.earlier = earlier;
    this.steps = steps;
    rules = earlier.rules(!locationsOf(job).isEmpty());
    FileStore files = EarlierStore.under(rules, store);
    earlier.files().forEach(each -> recorded.put(each.file().location(), each));
    recorded.remove("");
    locations = Set.copyOf(locationsOf(job));
    for (String location : recorded.isEmpty() ? List.<String>of() : locationsOf(job)) {
      try {
        addFiles(files, Glob.expand(files, location), 0);
      } catch (BadInputException | AccessDeniedException _) {
        // The table that needs the location says so.
      }
    }
  }

  /** The load of one of the job's input tables, which is to be repeated. */
  public EarlierLoad loadOf(int input) {
    return new EarlierLoad(earlier.loaded().get(input), rules, this);
  }

  /**
   * Once every input has been read and found to have its old content: stops the job, if only the
   * user can know that the files have their old names.
   *
   * @param record is first given what to keep in place of the {@link EarlierInput}
   */
  public void requireKnownNames(Consumer<byte[]> record) {
    if (!doubtful.isEmpty() && earlier.names() != EarlierInput.Names.CONFIRMED) {
      record.accept(earlier.with(EarlierInput.Names.ASKED).encode());
      throw new BadInputException(
          String.join(", ", doubtful)
              + ": the files have the content that the job began with, but new times or names, and the release that began it cannot tell which. A name can change how a file is parsed. Put back any name that has changed, and then resume the job");
    }
  }

  private static List<String> locationsOf(Declarations job) {
    return job.allInputs().stream()
        .flatMap(input -> input.locations().stream())
        .filter(location -> !location.startsWith("generated:"))
        .toList();
  }

  private void addFiles(FileStore files, List<Entry> entries, int depth) throws IOException {
    for (Entry entry : entries) {
      if (depth > 0 && Glob.isHidden(entry.name())) {
        continue;
      }
      if (!entry.directory()) {
        present.put(entry.location(), entry);
      } else if (depth <= DEEPEST_DIRECTORY) {
        try {
          addFiles(files, files.list(entry.location()), depth + 1);
        } catch (AccessDeniedException _) {
          // Not every table reads the directories below its own.
        }
      }
    }
  }

  /** Throws if any of these files has a recorded digest, and other content. */
  void verify(Collection<String> files) {
    List<Entry> unread =
        files.stream()
            .filter(file -> present.containsKey(file) && hasDigest(file) && verified.add(file))
            .map(present::get)
            .toList();
    List<String> digests = FileDigests.of(unread, steps);
    for (int i = 0; i < unread.size(); i++) {
      String location = unread.get(i).location();
      if (!digests.get(i).equals(recordOf(location).digest())) {
        throw Scan.changed(location);
      }
    }
  }

  /** The version under which a {@linkplain #verify verified} file was first read. */
  String firstVersion(String file, String version) {
    Entry now = present.get(file);
    // A split of a saved graph has a version of its own.
    return now != null && verified.contains(file) && now.version().equals(version)
        ? recordOf(file).file().version()
        : version;
  }

  /**
   * Whether files with unknown versions may be the first ones, should their checksums be. Format 5
   * recorded no digests, and a job that it began may have got them only after a copy.
   */
  boolean mayGoByChecksums(Collection<String> files, String input, boolean namesMatter) {
    Digested names = recorded.get(NAMES);
    if (names != null) {
      long hash = 0;
      for (String file : present.keySet()) {
        hash = Partitioner.mix(hash + Codec.STRING.hash(file));
      }
      return names.digest().equals(Long.toHexString(hash));
    } else if (!recorded.isEmpty()) {
      return earlier.format5() && files.stream().allMatch(this::hasDigest);
    }
    // A file that the job's options name cannot have had another name.
    if (namesMatter && !locations.containsAll(files)) {
      doubtful.add(input);
    }
    return true;
  }

  private boolean hasDigest(String file) {
    return recorded.containsKey(FileDigests.hashOf(file));
  }

  private Digested recordOf(String file) {
    return Objects.requireNonNull(recorded.get(FileDigests.hashOf(file)));
  }
}
