package tessera.core.listing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import tessera.core.job.Glob;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.internal.volume.Mounts;
import tessera.internal.volume.Volume;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * The file systems that an input lies on. Only the driver lists, and it would take a mount point
 * with nothing mounted for a directory without data. So it must have each file system that the
 * job's client had there, and each that a worker has, since a client may see none of them.
 */
public final class InputVolumes {
  /** So many identities fit in a message with room to spare. */
  private static final int MOST_A_STEP = 10_000;

  /**
   * What the driver tells the workers.
   *
   * @param directories where it entered a file system or followed a link
   * @param own its identities of those that it finds
   */
  private record Seen(String host, List<String> directories, Volumes own) {}

  /** One directory, as some worker sees it. */
  private record Other(String directory, Volume volume) {}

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

  /**
   * In the driver: throws if a worker has a file system within the input that this machine lacks.
   * Returns the directories that were compared.
   *
   * @param entrances where the listing began, or followed a link
   */
  static Collection<String> compareWithWorkers(
      List<String> locations, Collection<String> entrances, Mounts mounts, Steps steps)
      throws IOException {
    List<String> directories = List.copyOf(withMountPoints(locations, entrances, mounts));
    TreeSet<String> compared = new TreeSet<>(directories);
    for (int from = 0; from < directories.size(); from += MOST_A_STEP) {
      List<String> some =
          directories.subList(from, Math.min(directories.size(), from + MOST_A_STEP));
      Seen seen = new Seen(mounts.host(), some, Volumes.at(some, mounts));
      byte[] report = steps.run(Wire.encode(Seen.class, seen), Map.of());
      for (Other other : Wire.decode(Others.class, report).all) {
        if (isReached(locations, other.directory)) {
          new Volumes(Map.of(other.directory, other.volume)).requireAllMounted(mounts);
          compared.add(other.directory);
        }
      }
    }
    return compared;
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

  /** A worker's part, on a task: the identities that it has, and the driver may lack. */
  public static Step step(Mounts mounts, byte[] common) throws IOException {
    Seen seen = Wire.decode(Seen.class, common);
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
      boolean differs =
          own != null && own.binds(seen.host) && (drivers == null || own.isLackedBy(drivers));
      // Where this worker has nothing, it is the one that lacks a mount.
      return differs && !mounts.isEmpty(directory) ? Optional.ofNullable(own) : Optional.empty();
    } catch (IOException _) {
      // It will fail when it reads a file there.
      return Optional.empty();
    }
  }
}
