package tessera.core.listing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import tessera.api.Partitioner;
import tessera.core.job.Glob;
import tessera.core.spi.FileStore;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.internal.volume.Mounts;
import tessera.internal.volume.Volume;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * The file systems that an input lies on. Only the driver lists, and it would take a mount point
 * with nothing mounted for a directory without data. So it must have each file system that the
 * job's client had there, and each that a worker has, since a client may see none of them. Where a
 * worker's identity leaves that open, one such worker lists the input too, and must agree.
 */
public final class InputVolumes {
  /** So many identities fit in a message with room to spare. */
  private static final int MOST_A_STEP = 10_000;

  /** What the driver asks the workers. */
  sealed interface Question {}

  /**
   * Asks for other identities.
   *
   * @param directories where the driver entered a file system or followed a link
   * @param own its identities of those that it finds
   */
  record Seen(List<String> directories, Volumes own) implements Question {}

  /** Asks the workers that reported these for a hash of their own listings. */
  record Relist(List<Other> doubts, List<Lister.Source> sources) implements Question {}

  /** For each doubt that a worker has settled, whether by agreeing or not. */
  private record Hashes(Map<Integer, Long> byDoubt) {
    Hashes with(Hashes more) {
      Map<Integer, Long> both = new TreeMap<>(byDoubt);
      more.byDoubt.forEach((doubt, hash) -> both.merge(doubt, hash, Math::max));
      return new Hashes(both);
    }
  }

  /** One directory, as some worker sees it. */
  record Other(String directory, Volume volume) {}

  private record Others(List<Other> all) {
    /** Workers that mount one file system alike say the same. */
    Others with(Others more) {
      Map<String, Other> distinct = new TreeMap<>();
      for (Other each : Stream.concat(all.stream(), more.all.stream()).toList()) {
        String key = each.directory + '\n' + each.volume.fileSystem() + each.volume.depth();
        distinct.merge(key, each, (a, b) -> a.toString().compareTo(b.toString()) <= 0 ? a : b);
      }
      return new Others(List.copyOf(distinct.values()));
    }
  }

  private InputVolumes() {}

  /** Those of the identities that lie within an input's location, and not on the way to it. */
  public static Volumes within(Volumes recorded, String location) {
    List<String> above = Volumes.upFrom(location);
    return recorded.only(
        directory -> Glob.reaches(location, directory) && !above.contains(directory));
  }

  /** Throws if this machine lacks a recorded file system at an input's location, or within it. */
  public static void requireMounted(Volumes recorded, String location, Mounts mounts)
      throws IOException {
    recorded.requireMounted(location, mounts);
    within(recorded, location).requireAllMounted(mounts);
  }

  /** Before what was found is believed: a mount may have gone since it was last checked. */
  public static void requireStillMounted(Volumes ofJob, List<String> locations, FileStore files)
      throws IOException {
    for (String location : locations) {
      if (location.startsWith("/")) {
        requireMounted(ofJob, location, files.mounts());
      }
    }
  }

  /**
   * In the driver: throws if a worker has a file system within the input that this machine lacks.
   * Returns the directories that were compared.
   *
   * @param entrances where the listing began, or followed a link
   */
  static Collection<String> compareWithWorkers(
      List<Lister.Source> sources,
      Lister listed,
      Collection<String> entrances,
      Mounts mounts,
      Steps steps)
      throws IOException {
    List<String> locations = sources.stream().map(Lister.Source::location).toList();
    List<Other> doubts = new ArrayList<>();
    List<String> directories = List.copyOf(withMountPoints(locations, entrances, mounts));
    TreeSet<String> compared = new TreeSet<>(directories);
    for (int from = 0; from < directories.size(); from += MOST_A_STEP) {
      List<String> some =
          directories.subList(from, Math.min(directories.size(), from + MOST_A_STEP));
      Seen seen = new Seen(some, Volumes.at(some, mounts));
      byte[] report = steps.run(Wire.encode(Question.class, seen), Map.of());
      for (Other other : Wire.decode(Others.class, report).all) {
        if (isReached(locations, other.directory)) {
          Volume own =
              Volumes.at(List.of(other.directory), mounts).byDirectory().get(other.directory);
          if (own == null || other.volume.mayBeLackedBy(own)) {
            doubts.add(other);
          }
          compared.add(other.directory);
        }
      }
    }
    if (!doubts.isEmpty()) {
      settle(doubts.reversed(), sources, hashOf(sources, listed), steps);
    }
    return compared;
  }

  private static void settle(List<Other> doubts, List<Lister.Source> sources, long own, Steps steps)
      throws IOException {
    byte[] report = steps.run(Wire.encode(Question.class, new Relist(doubts, sources)), Map.of());
    Map<Integer, Long> hashes = Wire.decode(Hashes.class, report).byDoubt;
    for (int doubt = 0; doubt < doubts.size(); doubt++) {
      Other other = doubts.get(doubt);
      if (!Long.valueOf(own).equals(hashes.get(doubt))) {
        throw new Volumes.MissingException(
            "%s has %s on %s, and sees other input files than the leading controller does; mount it there"
                .formatted(other.volume.host(), other.directory, other.volume.fileSystem()));
      }
    }
  }

  private static long hashOf(List<Lister.Source> sources, Lister lister) throws IOException {
    long hash = 0;
    for (Lister.Source source : sources) {
      hash =
          Partitioner.mix(hash + ListingSummary.Hashed.of(source, lister.filesOf(source)).hash());
      // What was listed before a refusal may be all that a machine without the mount has.
      hash += lister.wasCutShort(source) ? 1 : 0;
    }
    return hash;
  }

  /** Some directories of an input, and the mount points that it has below them. */
  static Set<String> withMountPoints(
      List<String> locations, Collection<String> directories, Mounts mounts) throws IOException {
    TreeSet<String> all = new TreeSet<>(directories);
    for (String directory : directories) {
      mounts.mountPointsIn(directory).stream()
          .filter(point -> isReached(locations, point))
          .forEach(all::add);
    }
    return all;
  }

  private static boolean isReached(List<String> locations, String directory) {
    return locations.stream().anyMatch(location -> Glob.reaches(location, directory));
  }

  /** A worker's part, on a task. */
  public static Step step(FileStore store, byte[] common) throws IOException {
    return switch (Wire.decode(Question.class, common)) {
      case Seen seen -> otherVolumes(seen, store.mounts());
      case Relist relist -> ownHashes(relist, store);
    };
  }

  private static Step ownHashes(Relist relist, FileStore store) throws IOException {
    Mounts mounts = store.mounts();
    Lister lister = new Lister(store, /* ownStaging= */ "");
    Map<Integer, Long> hashes = new TreeMap<>();
    OptionalLong hash = OptionalLong.empty();
    for (int doubt = 0; doubt < relist.doubts.size(); doubt++) {
      Other other = relist.doubts.get(doubt);
      if (other.volume.host().equals(mounts.host())
          && mounts.volumeOf(other.directory).equals(Optional.of(other.volume))) {
        hash = hash.isPresent() ? hash : OptionalLong.of(hashOf(relist.sources, lister));
        hashes.put(doubt, hash.getAsLong());
      }
    }
    return Step.reporting(Hashes.class, new Hashes(hashes), Hashes::with);
  }

  /** The identities that this worker has, and the driver may lack. */
  private static Step otherVolumes(Seen seen, Mounts mounts) throws IOException {
    TreeSet<String> directories = new TreeSet<>(seen.directories);
    for (String directory : seen.directories) {
      directories.addAll(mounts.mountPointsIn(directory));
    }
    List<Other> others = new ArrayList<>();
    for (String directory : directories) {
      otherVolumeAt(directory, seen, mounts)
          .ifPresent(volume -> others.add(new Other(directory, volume)));
    }
    return Step.reporting(Others.class, new Others(others), Others::with);
  }

  private static Optional<Volume> otherVolumeAt(String directory, Seen seen, Mounts mounts) {
    try {
      Volume own = mounts.volumeOf(directory).orElse(null);
      Volume drivers = seen.own.byDirectory().get(directory);
      boolean differs = own != null && (drivers == null || own.mayBeLackedBy(drivers));
      // Where this worker has nothing, it is the one that lacks a mount.
      return differs && !mounts.isEmpty(directory) ? Optional.ofNullable(own) : Optional.empty();
    } catch (IOException _) {
      // It will fail when it reads a file there.
      return Optional.empty();
    }
  }
}
