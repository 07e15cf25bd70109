package tessera.formats.hdfs;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.EtagSource;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.UnsupportedFileSystemException;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.fs.viewfs.ViewFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.web.WebHdfsFileSystem;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.functional.BiFunctionRaisingIOE;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.formats.optional.OptionalLibraries;
import tessera.formats.remote.InterruptibleCall;
import tessera.formats.remote.Parallel;
import tessera.formats.remote.ReadAhead;
import tessera.formats.remote.StoreUri;
import tessera.protocol.Fault;

/**
 * Files in any file system that Hadoop's client has a connector for, such as {@code gs://}, {@code
 * abfs://} and {@code webhdfs://}. Each step is as atomic and as durable as the connector makes it.
 */
public final class HadoopFiles implements FileStore {
  private static final int PARALLEL_MOVES = 16;
  private static final int FETCH_BYTES = 480 << 10;
  private static final int WRITE_BYTES = 256 << 10;
  private static final Duration TRANSFER_LIMIT = Duration.ofMinutes(5);
  private static final long LONGEST_PAUSE_MILLIS = 5000;

  /** By scheme and authority. */
  private final Map<String, FileSystem> fileSystems = new HashMap<>();

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    try {
      return Optional.of(entry(location, at(location, FileSystem::getFileStatus)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (FileStatus child : children(directory)) {
      String location = StoreUri.child(directory, child.getPath().getName());
      entries.add(
          entry(location, child.isSymlink() ? at(location, FileSystem::getFileStatus) : child));
    }
    entries.sort(Comparator.comparing(Entry::location));
    return entries;
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    return at(location, (files, path) -> blocksAt(files, path, location));
  }

  private Map<String, List<Block>> blocksAt(FileSystem files, Path path, String location)
      throws IOException {
    boolean directory = files.getFileStatus(path).isDirectory();
    Map<String, List<Block>> blocks = new HashMap<>();
    for (var listing = files.listLocatedStatus(path); listing.hasNext(); ) {
      LocatedFileStatus file = listing.next();
      if (file.isFile()) {
        String name = directory ? StoreUri.child(location, file.getPath().getName()) : location;
        blocks.put(name, blocksOf(files, file, name));
      }
    }
    return blocks;
  }

  private List<Block> blocksOf(FileSystem files, LocatedFileStatus file, String location)
      throws IOException {
    String behind = behindView(files, location);
    if (!behind.equals(location) && !behind.startsWith("/")) {
      // A view hides whether the file is closed.
      return blocksAt(fileSystem(behind), path(behind), behind).getOrDefault(behind, List.of());
    }
    if (file instanceof HdfsLocatedFileStatus inHdfs
        && inHdfs.getLocatedBlocks() != null
        && inHdfs.getLocatedBlocks().isUnderConstruction()) {
      return List.of(Block.UNCLOSED);
    }
    List<Block> blocks = blocksOf(file.getBlockLocations());
    if (files instanceof WebHdfsFileSystem web) {
      // After the others, since serving jobs of earlier releases still cut the file at its blocks.
      WebHdfsLeases.doubtAbout(web, file.getPath()).ifPresent(blocks::add);
    }
    return blocks;
  }

  /** For a file in viewfs, the key is its location in the store behind that. */
  @Override
  public Identity identityOf(Entry file) throws IOException {
    String location = at(file.location(), (files, _) -> behindView(files, file.location()));
    if (!location.equals(file.location())) {
      return Identity.of(location);
    }
    StoreUri address = StoreUri.of(location);
    String store = scheme(location) + "://" + address.authority();
    long modifiedMillis = Long.parseLong(file.version().replaceFirst("(?s)\\d+-(-?\\d+).*", "$1"));
    return new Identity(store + "/" + address.path(), store, modifiedMillis);
  }

  /** Where an existing file lies, if it is in viewfs. */
  private static String behindView(FileSystem files, String location) throws IOException {
    return files instanceof ViewFileSystem view
        ? view.resolvePath(path(location)).toString().replaceFirst("^file:", "")
        : location;
  }

  private static List<Block> blocksOf(BlockLocation[] locations) throws IOException {
    List<Block> blocks = new ArrayList<>();
    for (BlockLocation block : locations) {
      // Connectors to object stores make up blocks, and say that they are on localhost.
      List<String> hosts =
          List.of(block.getHosts()).stream().filter(host -> !host.equals("localhost")).toList();
      blocks.add(new Block(block.getOffset() + block.getLength(), hosts));
    }
    return blocks;
  }

  /** For viewfs, where the mount table puts the location, whether or not anything is there. */
  @Override
  public String resolveLinks(String location) throws IOException {
    if (!(InterruptibleCall.await(() -> fileSystem(location)) instanceof ViewFileSystem view)) {
      return location;
    }
    String path = "/" + StoreUri.of(location).path();
    String resolved = location;
    int longest = 0;
    for (ViewFileSystem.MountPoint mount : view.getMountPoints()) {
      String prefix = mount.getMountedOnPath().toUri().getPath().replaceFirst("/$", "");
      if ((path + "/").startsWith(prefix + "/")
          && prefix.length() >= longest
          && mount.getTargetFileSystemPaths().length == 1) {
        longest = prefix.length();
        String target = new Path(mount.getTargetFileSystemURIs()[0]).toString();
        resolved = target.replaceFirst("/$", "") + path.substring(prefix.length());
      }
    }
    return resolved.replaceFirst("^file:", "");
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    if (!at(directory, FileSystem::mkdirs)) {
      throw new IOException(directory + ": could not be made");
    }
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    run(directory, (files, path) -> files.setPermission(path, new FsPermission("700")));
  }

  @Override
  public Writer create(String location) throws IOException {
    FSDataOutputStream file = at(location, HadoopFiles::createInExistingDirectory);
    return new Writer() {
      private boolean committed;

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; done += WRITE_BYTES) {
          // A copy, as a write that was given up may go on after the caller has reused its array.
          byte[] part = new byte[Math.min(WRITE_BYTES, length - done)];
          System.arraycopy(bytes, offset + done, part, 0, part.length);
          transfer(location, (_, _) -> file.write(part));
        }
      }

      @Override
      public void commit() throws IOException {
        if (file.hasCapability(StreamCapabilities.HSYNC)) {
          run(location, (_, _) -> file.hsync());
        }
        run(location, (_, _) -> file.close());
        committed = true;
      }

      @Override
      public void close() {
        if (!committed) {
          InterruptibleCall.detach(file);
        }
      }
    };
  }

  @Override
  public Writer createIrreplaceable(String location) throws IOException {
    Writer file = create(location);
    return new Writer() {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        file.write(bytes, offset, length);
      }

      @Override
      public void commit() throws IOException {
        file.commit();
        run(location, HadoopFiles::requireCopies);
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  /** DataNodes report their copies a little after they have them. */
  private static void requireCopies(FileSystem files, Path path) throws IOException {
    FileStatus status = files.getFileStatus(path);
    for (long pauseMillis = 2;
        status.getReplication() > 1
            && SavedCopies.hasShortBlock(
                files.getFileBlockLocations(path, 0, status.getLen()), status.getReplication());
        pauseMillis *= 2) {
      if (pauseMillis > LONGEST_PAUSE_MILLIS) {
        throw new IOException("it " + SavedCopies.TOO_FEW);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
    }
  }

  /** Not all connectors can refuse to make a missing directory, so it is looked for first. */
  private static FSDataOutputStream createInExistingDirectory(FileSystem files, Path path)
      throws IOException {
    files.getFileStatus(path.getParent());
    return files.create(path, /* overwrite= */ true);
  }

  @Override
  public Reader open(String location) throws IOException {
    long bytes = at(location, FileSystem::getFileStatus).getLen();
    FSDataInputStream file = at(location, FileSystem::open);
    return new ReadAhead(bytes, FETCH_BYTES) {
      @Override
      protected byte[] fetch(long position, int length, byte[] spare) throws IOException {
        run(location, (_, _) -> file.seek(position));
        run(location, (_, _) -> file.readFully(spare, 0, length));
        return spare;
      }

      @Override
      public void close() {
        InterruptibleCall.detach(file);
      }
    };
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    Parallel.forEach(
        targets.entrySet(), PARALLEL_MOVES, move -> move(move.getKey(), move.getValue()));
  }

  private void move(String source, String target) throws IOException {
    try {
      run(
          source,
          (files, path) -> FileUtil.rename(files, path, path(target), Options.Rename.OVERWRITE));
    } catch (NoSuchFileException e) {
      if (describe(target).isEmpty()) {
        throw e;
      }
    }
  }

  @Override
  public void delete(String location) throws IOException {
    if (!at(location, (files, path) -> files.delete(path, true) || !files.exists(path))) {
      throw new IOException(location + ": could not be deleted");
    }
  }

  private List<FileStatus> children(String directory) throws IOException {
    try {
      boolean isDirectory = at(directory, FileSystem::getFileStatus).isDirectory();
      return isDirectory ? List.of(at(directory, FileSystem::listStatus)) : List.of();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private interface Action {
    void run(FileSystem files, Path path) throws IOException;
  }

  private void run(String location, Action action) throws IOException {
    at(
        location,
        (files, path) -> {
          action.run(files, path);
          return true;
        });
  }

  /** WebHDFS has no limit on a write. Other steps may move a whole file, so they get none here. */
  private void transfer(String location, Action action) throws IOException {
    InterruptibleCall.awaitWithin(
        TRANSFER_LIMIT,
        () -> {
          run(location, action);
          return true;
        });
  }

  /** Runs an operation, interruptibly, and fails as a file system would. */
  private <T> T at(String location, BiFunctionRaisingIOE<FileSystem, Path, T> operation)
      throws IOException {
    try {
      return InterruptibleCall.await(() -> operation.apply(fileSystem(location), path(location)));
    } catch (IOException e) {
      // WebHDFS misses a class only when it reads its first answer.
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof ClassNotFoundException) {
          throw noConnector(location, cause);
        }
      }
      throw translate(location, e);
    }
  }

  private synchronized FileSystem fileSystem(String location) throws IOException {
    String root = scheme(location) + "://" + StoreUri.of(location).authority();
    FileSystem files = fileSystems.get(root);
    if (files == null) {
      files = connect(location);
      fileSystems.put(root, files);
    }
    return files;
  }

  private static FileSystem connect(String location) throws IOException {
    Configuration settings = HadoopSettings.load(/* onlyForHdfs= */ false);
    try {
      return FileSystem.newInstance(path(location).toUri(), settings);
    } catch (UnsupportedFileSystemException | NoClassDefFoundError e) {
      throw noConnector(location, e);
    } catch (RuntimeException e) {
      // Hadoop reports a missing class in this way, and connectors their missing settings.
      throw e.getCause() instanceof ClassNotFoundException
          ? noConnector(location, e.getCause())
          : new BadInputException(location + ": " + firstLine(e));
    }
  }

  private static BadInputException noConnector(String location, Throwable cause) {
    return new BadInputException(
        ("%s: expected a path, hdfs://..., s3://... or a file system that Hadoop has a connector"
                + " for (%s); name the connector's jars in %s%s")
            .formatted(
                location,
                firstLine(cause),
                OptionalLibraries.CLASS_PATH_VARIABLE,
                scheme(location).endsWith("webhdfs")
                    ? ". WebHDFS needs hadoop-client-minicluster"
                    : ""));
  }

  private static String scheme(String location) {
    return location.substring(0, location.indexOf(':'));
  }

  private static Path path(String location) {
    StoreUri address = StoreUri.of(location);
    String authority = address.authority().isEmpty() ? null : address.authority();
    return new Path(scheme(location), authority, "/" + address.path());
  }

  private static Entry entry(String location, FileStatus status) {
    if (status.getLen() < 0) {
      throw new BadInputException(
          location + ": this file system does not tell a file's size; copy the file to another");
    }
    String tag = status instanceof EtagSource tagged ? "-" + tagged.getEtag() : "";
    String version = status.getLen() + "-" + status.getModificationTime() + tag;
    return status.isDirectory()
        ? new Entry(location, true, 0, "")
        : new Entry(location, false, status.getLen(), version);
  }

  /** Turns Hadoop's exceptions into those that a local file system would throw. */
  static IOException translate(String location, IOException failure) {
    return switch (failure) {
      case FileNotFoundException _ -> new NoSuchFileException(location, null, firstLine(failure));
      case AccessControlException _, AccessDeniedException _ ->
          new AccessDeniedException(location, null, firstLine(failure));
      case InterruptedIOException _ -> failure;
      case ParentNotDirectoryException _,
          FileAlreadyExistsException _,
          UnsupportedFileSystemException _ ->
          new Fault.Refused().tag(new IOException(location + ": " + firstLine(failure), failure));
      default -> new IOException(location + ": " + firstLine(failure), failure);
    };
  }

  /** Without the server's stack trace. */
  private static String firstLine(Throwable failure) {
    return String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
  }
}
