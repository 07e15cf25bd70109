package tessera.internal.volume;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * This machine's mounts, from Linux's {@code /proc/self/mountinfo}, and the file systems that
 * {@code /etc/fstab} says it should have. Without those files, all is one file system.
 */
public final class MountTable implements Mounts {
  /**
   * The types that do not show a cluster's shared files. Any other counts as shared, so that an
   * unknown one is missed where it is not mounted.
   */
  private static final Pattern PRIVATE =
      Pattern.compile(
          "ext[234]|xfs|btrfs|zfs|f2fs|jfs|bcachefs|reiserfs|v?fat|exfat|msdos|ntfs3?|fuseblk"
              + "|(dev)?tmpfs|ramfs|rootfs|overlay|aufs|squashfs|erofs|iso9660|udf|ecryptfs|autofs"
              + "|proc|sysfs|cgroup2?|9p|virtiofs|drvfs"
              + "|fuse\\.(fuse-overlayfs|sshfs|gocryptfs|encfs|cryfs|mergerfs|grpcfuse)|");

  private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  private record Mount(int id, int parent, String point, String type, String source) {}

  private final String host;

  /** Those that are not covered by another, by their mount points. */
  private final Map<String, Mount> mounts = new TreeMap<>();

  /** What should be mounted, and is not, by its mount point. */
  private final Map<String, String> missing = new TreeMap<>();

  /** Reads the table as it is now. */
  public static MountTable read() throws IOException {
    return new MountTable(
        String.join("", linesOf("/proc/sys/kernel/hostname")),
        linesOf("/proc/self/mountinfo"),
        linesOf("/etc/fstab"));
  }

  /** Takes the lines of the two files, as proc(5) and fstab(5) describe them. */
  public MountTable(String host, List<String> mountinfo, List<String> fstab) throws IOException {
    this.host = host;
    Map<Integer, Mount> all = new HashMap<>();
    Map<String, Mount> byParentAndPoint = new HashMap<>();
    for (String line : mountinfo) {
      Mount mount = parse(line);
      all.put(mount.id, mount);
      if (mount.id != mount.parent) {
        byParentAndPoint.put(mount.parent + mount.point, mount);
      }
    }
    for (Mount mount : all.values()) {
      if (!byParentAndPoint.containsKey(mount.id + mount.point)
          && isReachable(mount, all, byParentAndPoint)) {
        mounts.put(mount.point, mount);
      }
    }
    for (String line : fstab) {
      String[] fields = line.strip().split("\\s+", -1);
      if (fields.length >= 4 && !fields[0].startsWith("#") && fields[1].startsWith("/")) {
        String point = unescape(fields[1]).replaceFirst("(?<=.)/+$", "");
        if (!mounts.containsKey(point)) {
          realPath(point)
              .filter(real -> !mounts.containsKey(real))
              .ifPresent(real -> missing.put(real, unescape(fields[0])));
        }
      }
    }
  }

  @Override
  public String host() {
    return host;
  }

  @Override
  public Optional<Volume> volumeOf(String directory) throws IOException {
    Optional<Volume> volume = lookUp(directory);
    // The look has just made an automounter mount it.
    return volume.isPresent() && volume.get().fileSystem().startsWith("autofs ")
        ? read().lookUp(directory)
        : volume;
  }

  @Override
  public List<String> mountPointsIn(String directory) throws IOException {
    List<String> points = new ArrayList<>();
    for (String real : realPath(directory).stream().toList()) {
      String prefix = withSlash(real);
      Stream.concat(mounts.keySet().stream(), missing.keySet().stream())
          .filter(point -> point.startsWith(prefix) && !point.equals(real))
          .forEach(point -> points.add(withSlash(directory) + point.substring(prefix.length())));
    }
    return points;
  }

  @Override
  public long changeTimeOf(String path) {
    try {
      Path file = Path.of(path);
      return Files.isDirectory(file) && isEmpty(path)
          ? 0
          : ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.MICROSECONDS);
    } catch (IOException | InvalidPathException e) {
      return 0;
    }
  }

  @Override
  public boolean isEmpty(String directory) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(Path.of(directory))) {
      return !entries.iterator().hasNext();
    }
  }

  private Optional<Volume> lookUp(String directory) throws IOException {
    Optional<String> real = realPath(directory);
    if (real.isEmpty()) {
      return Optional.empty();
    }
    long inode = (Long) Files.getAttribute(Path.of(real.get()), "unix:ino");
    int depth = 0;
    for (String point = real.get(); ; point = parentOf(point), depth++) {
      Mount mount = mounts.get(point);
      if (missing.containsKey(point)) {
        throw new IOException(
            "%s has not mounted %s at %s, which its /etc/fstab names; mount it there, or remove that line"
                .formatted(host, missing.get(point), point));
      } else if (mount != null) {
        boolean shared = !PRIVATE.matcher(mount.type).matches();
        return Optional.of(new Volume(host, mount.type + " " + mount.source, shared, depth, inode));
      } else if (point.equals("/")) {
        return Optional.of(new Volume(host, "a disk", /* shared= */ false, depth, inode));
      }
    }
  }

  /** Of a directory. The final dot makes an automounter mount it. */
  private static Optional<String> realPath(String directory) throws IOException {
    try {
      Path path = Path.of(directory);
      return Files.isDirectory(path.resolve(".")) || Files.isDirectory(path)
          ? Optional.of(path.toRealPath().toString())
          : Optional.empty();
    } catch (InvalidPathException e) {
      // This process's locale cannot name it.
      return Optional.empty();
    }
  }

  /** A mount stays in the table when another is put over a directory above it. */
  private static boolean isReachable(
      Mount mount, Map<Integer, Mount> all, Map<String, Mount> byParentAndPoint) {
    Mount parent = all.get(mount.parent);
    if (parent == null || parent.id == mount.id) {
      return true;
    }
    for (String above = mount.point; above.length() > parent.point.length(); ) {
      above = parentOf(above);
      if (byParentAndPoint.containsKey(parent.id + above)) {
        return false;
      }
    }
    return isReachable(parent, all, byParentAndPoint);
  }

  private static Mount parse(String line) {
    List<String> fields = List.of(line.split(" ", -1));
    int separator = fields.indexOf("-");
    String root = unescape(fields.get(3));
    return new Mount(
        Integer.parseInt(fields.get(0)),
        Integer.parseInt(fields.get(1)),
        unescape(fields.get(4)),
        fields.get(separator + 1),
        unescape(fields.get(separator + 2)) + (root.equals("/") ? "" : "[" + root + "]"));
  }

  private static String unescape(String field) {
    return ESCAPE
        .matcher(field)
        .replaceAll(
            octal ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(octal.group(1), 8))));
  }

  private static String parentOf(String path) {
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }

  private static String withSlash(String directory) {
    return directory.endsWith("/") ? directory : directory + "/";
  }

  /** A name in them may be any bytes, which a strict decoder would refuse. */
  private static List<String> linesOf(String file) throws IOException {
    Path path = Path.of(file);
    return Files.isReadable(path)
        ? new String(Files.readAllBytes(path), StandardCharsets.UTF_8).lines().toList()
        : List.of();
  }
}
