package tessera.formats.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.core.job.Glob;
import tessera.core.spi.FileStore;
import tessera.formats.remote.StoreUri;
import tessera.internal.volume.MountTable;
import tessera.internal.volume.Mounts;

/** Files at plain paths and {@code file:} URIs. A name is durable once its directory is synced. */
public final class LocalFileStore implements FileStore {
  /** The JDK copies through a native buffer as large as the call, which each thread then keeps. */
  private static final int MOST_BYTES_A_CALL = 1 << 18;

  private static final int DELETE_ATTEMPTS = 8;
  private static final int STICKY = 01000;

  private static final Path NULL_DEVICE = Path.of("/dev/null");
  private static final Pattern OF_THIS_PROCESS =
      Pattern.compile("/dev/std(in|out|err)|(/dev|/proc/(thread-)?self)/fd/\\d+");

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    Path path = path(location);
    BasicFileAttributes attributes;
    try {
      attributes =
          PathErrors.reading(path, () -> Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (FileSystemException e) {
      if (Files.isRegularFile(parent(path))) {
        return Optional.empty();
      }
      throw e;
    }
    // Each process has files of its own under such names, whatever they are in this one.
    if ((attributes.isOther() && !path.equals(NULL_DEVICE))
        || OF_THIS_PROCESS.matcher(path.toString()).matches()) {
      return Optional.of(
          Entry.unreadable(
              location,
              attributes.isDirectory(),
              "this is a pipe, a device or a stream, which workers cannot read again; save it to a file"));
    }
    // Not the change time, which chmod, chown and a new hard link advance too.
    String version =
        attributes.size() + "-" + attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
    boolean directory = attributes.isDirectory();
    return Optional.of(new Entry(location, directory, directory ? 0 : attributes.size(), version));
  }

  @Override
  public List<Entry> list(String directory) throws IOException {

    List<Entry> entries = new ArrayList<>();
    for (Path child : children(path(directory))) {
      String location = StoreUri.child(directory, child.getFileName().toString());
      if (!names(location, child)) {
        String reason =
            "the name is not valid %s; rename it".formatted(System.getProperty("native.encoding"));
        entries.add(Entry.unreadable(location, Files.isDirectory(child), reason));
        continue;
      }
      Optional<Entry> entry = describe(location);
      if (entry.isPresent()) {
        entries.add(entry.get());
      } else if (Files.isSymbolicLink(child)) {
        // Leaving out a link to nowhere would silently drop a part of an input.
        entries.add(Entry.brokenLink(location));
      }
    }
    entries.sort(Comparator.comparing(Entry::location));
    return entries;
  }

  /** A name on disk is any bytes, and not all of those survive the way through a string. */
  private static boolean names(String location, Path file) {
    try {
      return path(location).equals(file);
    } catch (InvalidPathException _) {
      return false;
    }
  }

  @Override
  public boolean liesIn(String location, String directory) throws IOException {
    return anyLiesIn(List.of(location), directory);
  }

  @Override
  public boolean anyLiesIn(List<String> locations, String directory) throws IOException {
    for (String location : locations) {
      if (FileStore.super.liesIn(location, directory)) {
        return true;
      }
    }
    Path outer = path(directory);
    if (!Files.isDirectory(outer)) {
      return false;
    }
    // A file that is mounted elsewhere is the same file. One with a second hard link outlives this.
    Set<Object> emptied = new HashSet<>(Set.of(identity(outer)));
    for (Path child : children(outer)) {
      try {
        if (Files.isRegularFile(child, LinkOption.NOFOLLOW_LINKS)
            && Files.getAttribute(child, "unix:nlink").equals(1)) {
          emptied.add(identity(child));
        }
      } catch (NoSuchFileException _) {
        // Removed since the listing.
      }
    }
    for (String location : locations) {
      if (leadsInto(path(location), emptied, new HashSet<>())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a path, or what readers find at any depth below it, is one of these files and
   * directories or lies in one. A loop, or what may not be read, is for whoever reads the input to
   * report.
   */
  private static boolean leadsInto(Path path, Set<Object> emptied, Set<Object> searched)
      throws IOException {
    if (!Files.exists(path)) {
      return false;
    }
    if (searched.isEmpty() || Files.isSymbolicLink(path)) {
      for (Path above = path.toRealPath(); above != null; above = above.getParent()) {
        if (emptied.contains(identity(above))) {
          return true;
        }
      }
    }
    Object identity = identity(path);
    if (emptied.contains(identity)) {
      return true;
    }
    if (Files.isDirectory(path) && Files.isReadable(path) && searched.add(identity)) {
      for (Path child : children(path)) {
        if (!Glob.isHidden(String.valueOf(child.getFileName()))
            && leadsInto(child, emptied, searched)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The same under every name and mount of a file: its device and inode. */
  private static Object identity(Path path) throws IOException {
    Object key = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    return key == null ? path.toRealPath() : key;
  }

  @Override
  public String resolveLinks(String location) throws IOException {
    try {
      return path(location).toRealPath().toString();
    } catch (NoSuchFileException _) {
      return location;
    }
  }

  /** A directory is the same under each of its mounts. A hard link is a file of its own. */
  @Override
  public Identity identityOf(Entry file) throws IOException {
    Path real = Path.of(resolveLinks(path(file.location()).toString()));
    Object directory = Files.readAttributes(parent(real), BasicFileAttributes.class).fileKey();
    String key =
        Objects.requireNonNullElse(directory, parent(real))
            + "/"
            + real.getFileName()
            + "/"
            + file.version();
    long nanos = file.isBrokenLink() ? 0 : Long.parseLong(file.version().replaceFirst("\\d+-", ""));
    return new Identity(
        key,
        "file " + Files.getAttribute(parent(real), "unix:dev"),
        TimeUnit.NANOSECONDS.toMillis(nanos));
  }

  @Override
  public Mounts mounts() throws IOException {
    return MountTable.read();
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    Path path = path(directory);
    Path existing = parent(path);
    while (!Files.exists(existing)) {
      existing = parent(existing);
    }
    var _ = PathErrors.creating(path, () -> Files.createDirectories(path));
    for (Path made = path; !made.equals(existing); made = parent(made)) {
      if (Files.isReadable(parent(made))) {
        sync(parent(made));
      }
    }
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    int mode = (Integer) Files.getAttribute(path(directory), "unix:mode");
    if ((mode & STICKY) != 0) {
      throw new IOException(directory + " is for all users, as /tmp is");
    }
    Files.setPosixFilePermissions(path(directory), PosixFilePermissions.fromString("rwx------"));
  }

  @Override
  public Writer create(String location) throws IOException {
    Path path = path(location);
    FileChannel channel = openToWrite(path);
    return new Writer() {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
          int count = Math.min(length - done, MOST_BYTES_A_CALL);
          done += channel.write(ByteBuffer.wrap(bytes, offset + done, count));
        }
      }

      @Override
      public void commit() throws IOException {
        try (channel) {
          channel.force(true);
        }
        sync(parent(path));
      }

      @Override
      public void close() throws IOException {
        channel.close();
      }
    };
  }

  @Override
  public Writer createUncached(String location) throws IOException {
    Path path = path(location);
    return new DirectWriter(path, openToWrite(path));
  }

  private static FileChannel openToWrite(Path path) throws IOException {
    return PathErrors.creating(
        path, () -> FileChannel.open(path, CREATE, WRITE, TRUNCATE_EXISTING));
  }

  @Override
  public Reader open(String location) throws IOException {
    Path path = path(location);
    FileChannel channel = PathErrors.reading(path, () -> FileChannel.open(path, READ));
    return new Reader() {
      @Override
      public int read(long position, byte[] into, int offset, int length) throws IOException {
        int done = 0;
        while (done < length) {
          int wanted = Math.min(length - done, MOST_BYTES_A_CALL);
          int count = channel.read(ByteBuffer.wrap(into, offset + done, wanted), position + done);
          if (count < 0) {
            break;
          }
          done += count;
        }
        return done;
      }

      @Override
      public void close() throws IOException {
        channel.close();
      }
    };
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    Set<Path> changed = new LinkedHashSet<>();
    for (Map.Entry<String, String> move : targets.entrySet()) {
      Path source = path(move.getKey());
      Path target = path(move.getValue());
      try {
        var _ =
            PathErrors.creating(
                target, () -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
      } catch (NoSuchFileException e) {
        if (!Files.exists(target)) {
          throw e;
        }
      }
      changed.add(parent(target));
      changed.add(parent(source));
    }
    for (Path directory : changed) {
      syncIfPresent(directory);
    }
  }

  @Override
  public void link(String existing, String location) throws IOException {
    Path link = Files.createLink(path(location), path(existing));
    syncIfPresent(parent(link));
  }

  @Override
  public void delete(String location) throws IOException {
    Path path = path(location);
    if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      deleteTree(path);
      syncIfPresent(parent(path));
    }
  }

  private static void deleteTree(Path path) throws IOException {
    for (int attempt = 1; ; attempt++) {
      if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
        for (Path child : children(path)) {
          deleteTree(child);
        }
      }
      try {
        Files.deleteIfExists(path);
        return;
      } catch (DirectoryNotEmptyException e) {
        // A stale writer made a file after the listing.
        if (attempt == DELETE_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private static List<Path> children(Path directory) throws IOException {
    try (Stream<Path> children = PathErrors.reading(directory, () -> Files.list(directory))) {
      return children.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private static void syncIfPresent(Path directory) throws IOException {
    try {
      sync(directory);
    } catch (NoSuchFileException _) {
      // Removed since, with all that was in it.
    }
  }

  static Path parent(Path path) {
    return Objects.requireNonNullElse(path.getParent(), path);
  }

  private static Path path(String location) {
    return Path.of(location.startsWith("file:/") ? location.substring("file:".length()) : location)
        .toAbsolutePath();
  }
}
