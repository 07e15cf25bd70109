package tessera.protocol;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import tessera.api.BadInputException;
import tessera.internal.volume.Mounts;
import tessera.internal.volume.Volume;

/**
 * The recorded identities of the directories that a job uses, and of those above them. A mount
 * point with nothing mounted looks like any directory, so a machine must compare what it finds with
 * these before it lists or creates anything, and before it believes that something is gone. What it
 * does find under a job's unique names needs no such check. URIs have no identities, and pass.
 *
 * <pre>
 * the client    records what it sees at each path among the job's options
 * the admission waits until the leader has that too, and then records what the leader sees
 * the listing   adds the mounts and links within the input, once no worker has one more
 * </pre>
 *
 * @param changeTimes only in a client's record: its {@link Mounts#changeTimeOf} each path
 */
public record Volumes(Map<String, Volume> byDirectory, Map<String, Long> changeTimes) {
  public static final Volumes NONE = new Volumes(Map.of());

  /** Of the record that a client sends. Further paths are checked by the workers alone. */
  public static final int MOST_SUBMITTED_BYTES = 128 << 10;

  /**
   * Linux's {@code PATH_MAX}. Looking at a path takes time and memory by the square of its length.
   */
  private static final int LONGEST_PATH = 4096;

  /** This machine lacks a recorded file system. That is an outage, and never an answer. */
  public static final class MissingException extends IOException {
    private static final long serialVersionUID = 1;

    public MissingException(String message) {
      super(message);
    }

    /** Events and {@code status} show this, and the message says all. */
    @Override
    @SuppressWarnings("OverrideThrowableToString")
    public String toString() {
      return String.valueOf(getMessage());
    }
  }

  public Volumes(Map<String, Volume> byDirectory) {
    this(byDirectory, Map.of());
  }

  /** What this machine sees on the way to each of the locations. */
  public static Volumes above(Collection<String> locations, Mounts mounts) throws IOException {
    Set<String> directories = new LinkedHashSet<>();
    locations.forEach(location -> directories.addAll(upFrom(location)));
    return at(directories, mounts);
  }

  /** What this machine sees at those of the paths that are directories. */
  public static Volumes at(Collection<String> directories, Mounts mounts) throws IOException {
    Map<String, Volume> found = new TreeMap<>();
    for (String directory : directories) {
      volumeOf(directory, mounts).ifPresent(volume -> found.put(directory, volume));
    }
    return new Volumes(found);
  }

  /**
   * What a client sees on the way to a job's paths, and mounted within them. Only the job's code
   * knows which options are paths, so each is taken for one.
   */
  public static Volumes seenByClient(JobSpec job, Mounts mounts) {
    Map<String, Volume> found = new TreeMap<>();
    Map<String, Long> allTimes = new TreeMap<>();
    int room = MOST_SUBMITTED_BYTES;
    for (String path : pathsIn(job)) {
      Map<String, Volume> its = new TreeMap<>(seenAt(path, mounts).byDirectory);
      its.keySet().removeIf(found::containsKey);
      Map<String, Long> times = new TreeMap<>();
      upFrom(beforeGlob(path)).stream()
          .filter(each -> !allTimes.containsKey(each))
          .forEach(each -> times.put(each, mounts.changeTimeOf(each)));
      int bytes = Wire.encode(Volumes.class, new Volumes(its, times)).length;
      if (bytes <= room) {
        found.putAll(its);
        allTimes.putAll(times);
        room -= bytes;
      }
    }
    return new Volumes(found, allTimes);
  }

  /**
   * The part of a client's record that says what this machine should have mounted. That leaves out
   * a share through which the client saw this machine's very files, whatever their inode numbers.
   * And it leaves out the own disks of a container, which may have this machine's name, but has
   * another root or lacks an input that is here.
   */
  public Volumes expectedOf(Mounts mounts, Collection<String> inputs) throws IOException {
    Volume root = byDirectory.get("/");
    boolean isElsewhere =
        (root != null
                && mounts.volumeOf("/").filter(own -> own.inode() != root.inode()).isPresent())
            || inputs.stream()
                .map(Volumes::beforeGlob)
                .anyMatch(
                    in -> changeTimes.getOrDefault(in, 1L) == 0 && mounts.changeTimeOf(in) != 0);
    Set<String> sameFiles = new HashSet<>();
    byDirectory.forEach(
        (directory, volume) -> {
          long time = changeTimes.getOrDefault(directory, 0L);
          if (volume.shared() && time != 0 && time == mounts.changeTimeOf(directory)) {
            sameFiles.add(mountOf(directory, volume));
          }
        });
    Map<String, Volume> expected = new TreeMap<>(byDirectory);
    expected
        .entrySet()
        .removeIf(
            each ->
                each.getValue().shared()
                    ? sameFiles.contains(mountOf(each.getKey(), each.getValue()))
                    : isElsewhere && each.getValue().binds(mounts.host()));
    return new Volumes(expected);
  }

  /** Equal for the directories that one mount shows. */
  private static String mountOf(String directory, Volume volume) {
    return (upFrom(directory).size() - volume.depth()) + " " + volume.fileSystem();
  }

  private static String beforeGlob(String path) {
    return path.replaceFirst("(?s)/[^/]*[*?\\[{].*|/$", "");
  }

  /** What a client sees on the way to one path, and mounted within it. */
  public static Volumes seenAt(String path, Mounts mounts) {
    try {
      String base = beforeGlob(path);
      List<String> deepest = new ArrayList<>(List.of(path));
      if (base.length() > 1) {
        deepest.addAll(mounts.mountPointsIn(base));
      }
      return above(deepest, mounts);
    } catch (IOException e) {
      // A client need not be able to use the cluster's files.
      return NONE;
    }
  }

  /**
   * The job's {@code --checkpoints} and {@code --store}, and each of its options that could be a
   * path, as one.
   */
  public static List<String> pathsIn(JobSpec job) {
    List<String> words = new ArrayList<>(List.of(job.checkpoints(), job.store()));
    job.arguments().forEach(word -> words.add(word.replaceFirst("^--[^=]*=?", "")));
    return words.stream()
        .flatMap(word -> asPath(word, job.directory()).stream())
        .map(path -> path.length() > LONGEST_PATH ? beforeGlob(path) : path)
        .filter(path -> !path.isEmpty() && path.length() <= LONGEST_PATH)
        .toList();
  }

  private static Optional<String> asPath(String word, String directory) {
    try {
      return word.isEmpty() || Locations.isUri(word)
          ? Optional.empty()
          : Optional.of(
              Path.of(directory).resolve(Locations.withoutScheme(word)).normalize().toString());
    } catch (BadInputException | InvalidPathException e) {
      return Optional.empty();
    }
  }

  /** The paths from a location up to the root, the deepest first; none for a URI. */
  public static List<String> upFrom(String location) {
    List<String> paths = new ArrayList<>();
    if (location.startsWith("/")) {
      for (String path = location.replaceFirst("/+$", ""); !path.isEmpty(); ) {
        paths.add(path);
        path = path.substring(0, path.lastIndexOf('/'));
      }
      paths.add("/");
    }
    return paths;
  }

  /** These and the others, which go first where both have a directory. */
  public Volumes with(Volumes others) {
    Map<String, Volume> both = new TreeMap<>(byDirectory);
    both.putAll(others.byDirectory);
    return new Volumes(both);
  }

  /** Those of some directories. */
  public Volumes only(Predicate<String> directories) {
    Map<String, Volume> some = new TreeMap<>(byDirectory);
    some.keySet().removeIf(directories.negate());
    return new Volumes(some);
  }

  /** Before listing or creating at a location: throws if this machine lacks its file system. */
  public void requireMounted(String location, Mounts mounts) throws IOException {
    require(location, mounts, /* needsProof= */ false);
  }

  /** The same for every recorded directory. */
  public void requireAllMounted(Mounts mounts) throws IOException {
    for (String directory : new TreeMap<>(byDirectory).keySet()) {
      requireMounted(directory, mounts);
    }
  }

  /**
   * Before believing that something at a location is gone: throws unless this machine is known to
   * see the directory that it was in, or one above it from which that was removed.
   */
  public void requireSame(String location, Mounts mounts) throws IOException {
    require(location, mounts, /* needsProof= */ true);
  }

  /** The deepest recorded directory that this machine finds decides. */
  private void require(String location, Mounts mounts, boolean needsProof) throws IOException {
    List<String> paths = upFrom(location);
    for (int up = 0; up < paths.size(); up++) {
      String directory = paths.get(up);
      // This throws if the machine knows of a missing mount itself, whatever is recorded.
      Volume found = volumeOf(directory, mounts).orElse(null);
      Volume recorded = byDirectory.get(directory);
      if (recorded == null) {
        continue;
      }
      if (found != null) {
        // An empty directory in the place of one above the location is as a bare mount point is.
        boolean proven =
            needsProof
                && recorded.isOnSameMountAs(found)
                && (up == 0 || recorded.isSameDirectoryAs(found) || !mounts.isEmpty(directory));
        if (needsProof ? !proven : recorded.isLackedBy(found)) {
          throw missing(directory, recorded, mounts, describe(recorded, found));
        }
        return;
      }
      Volume parent = up + 1 < paths.size() ? byDirectory.get(paths.get(up + 1)) : null;
      if ((parent == null || !recorded.isPlainChildOf(parent))
          && (needsProof || recorded.binds(mounts.host()))) {
        throw missing(directory, recorded, mounts, "nothing");
      }
    }
  }

  private static Optional<Volume> volumeOf(String directory, Mounts mounts)
      throws MissingException {
    try {
      return mounts.volumeOf(directory);
    } catch (IOException e) {
      throw new MissingException(String.valueOf(e.getMessage()));
    }
  }

  private static String describe(Volume recorded, Volume found) {
    return found.fileSystem().equals(recorded.fileSystem())
        ? "another directory"
        : found.fileSystem();
  }

  private static MissingException missing(
      String directory, Volume recorded, Mounts mounts, String found) {
    return new MissingException(
        "%s was on %s as %s saw it, but the leading controller on %s finds %s; mount it there"
            .formatted(directory, recorded.fileSystem(), recorded.host(), mounts.host(), found));
  }
}
