package tessera.yarn;

import com.google.gson.Gson;
import java.io.BufferedOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.yarn.api.records.LocalResource;
import org.apache.hadoop.yarn.api.records.LocalResourceType;
import org.apache.hadoop.yarn.api.records.LocalResourceVisibility;
import org.apache.hadoop.yarn.api.records.URL;

/**
 * One application's directory on HDFS, which only its owner can enter.
 *
 * <pre>
 * archives/NAME.zip   unpacked by YARN as NAME/ in every container
 * spec.json           the {@link ClusterSpec}, written by "yarn up"
 * state.json          the {@link MasterState}, written by the application master
 * options.json        the {@link ClusterOptions}, for the application that follows this one
 * store/              the cluster's store, which later applications go on using
 * stop                written by "yarn down"
 * </pre>
 */
final class StagingDirectory {
  private static final String ARCHIVES = "archives";
  private static final String SPEC = "spec.json";
  private static final String STATE = "state.json";
  private static final String STOP = "stop";
  private static final String OPTIONS = "options.json";
  static final String STORE = "store";

  static final Gson JSON = new Gson();

  private final FileSystem files;
  private final FileContext renames;
  private final Path path;

  /** All access is as the Hadoop user who calls this constructor. */
  StagingDirectory(String location, Configuration settings) throws IOException {
    files = new Path(location).getFileSystem(settings);
    path = files.makeQualified(new Path(location));
    // FileSystem has no rename that replaces its target atomically.
    renames = FileContext.getFileContext(path.toUri(), settings);
  }

  String location() {
    return path.toString();
  }

  void create() throws IOException {
    FsPermission ownerOnly = new FsPermission("700");
    files.mkdirs(path, ownerOnly);
    // Again, since a default ACL of the parent can widen what mkdirs was asked for.
    files.setPermission(path, ownerOnly);
  }

  /**
   * Where a store would be. Empty unless this is on HDFS: the nodes may lack the means or the
   * credentials to write elsewhere.
   */
  Optional<String> store() {
    URI uri = new Path(path, STORE).toUri();
    if (!List.of("hdfs", "viewfs").contains(uri.getScheme())) {
      return Optional.empty();
    }
    String authority = Objects.requireNonNullElse(uri.getAuthority(), "");
    return Optional.of(uri.getScheme() + "://" + authority + uri.getPath());
  }

  void createStore() throws IOException {
    files.mkdirs(new Path(path, STORE));
  }

  boolean hasStore() throws IOException {
    return store().isPresent() && files.exists(new Path(path, STORE));
  }

  void delete() throws IOException {
    files.delete(path, true);
  }

  /** Deletes what only its own application needed, such as the nodes' credentials. */
  void deleteAllButStore() throws IOException {
    if (hasStore()) {
      files.delete(new Path(path, ARCHIVES), true);
    } else {
      delete();
    }
  }

  Optional<ClusterOptions> options() throws IOException {
    return read(OPTIONS, ClusterOptions.class);
  }

  void save(ClusterOptions options) throws IOException {
    write(OPTIONS, options);
  }

  /**
   * Uploads the readable files under some local directories as one archive. A later directory's
   * file replaces an earlier one's. Start-up caches are left out: they fit only where they were
   * made.
   */
  void addArchive(String name, List<java.nio.file.Path> directories) throws IOException {
    Map<String, java.nio.file.Path> entries = new TreeMap<>();
    for (java.nio.file.Path directory : directories) {
      try (Stream<java.nio.file.Path> tree = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
        tree.filter(file -> Files.isRegularFile(file) && Files.isReadable(file))
            .filter(file -> !file.toString().endsWith(".aot"))
            .forEach(file -> entries.put(directory.relativize(file).toString(), file));
      }
    }
    OutputStream upload = files.create(new Path(path, ARCHIVES + "/" + name + ".zip"));
    try (ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(upload, 1 << 16))) {
      // Most of the bytes are jars, which are compressed already.
      zip.setLevel(Deflater.NO_COMPRESSION);
      for (Map.Entry<String, java.nio.file.Path> entry : entries.entrySet()) {
        zip.putNextEntry(new ZipEntry(entry.getKey()));
        Files.copy(entry.getValue(), zip);
      }
    }
  }

  /** The archives, visible to this application's containers alone. */
  Map<String, LocalResource> archives() throws IOException {
    Map<String, LocalResource> resources = new HashMap<>();
    for (FileStatus archive : files.listStatus(new Path(path, ARCHIVES))) {
      resources.put(
          archive.getPath().getName().replaceFirst("\\.zip$", ""),
          LocalResource.newInstance(
              URL.fromPath(archive.getPath()),
              LocalResourceType.ARCHIVE,
              LocalResourceVisibility.APPLICATION,
              archive.getLen(),
              archive.getModificationTime()));
    }
    return resources;
  }

  /** Adds the delegation tokens with which a NodeManager can download the archives. */
  void addTokens(String renewer, Credentials credentials) throws IOException {
    files.addDelegationTokens(renewer, credentials);
  }

  ClusterSpec spec() throws IOException {
    return read(SPEC, ClusterSpec.class)
        .orElseThrow(() -> new FileNotFoundException(path + " has been deleted"));
  }

  void save(ClusterSpec spec) throws IOException {
    write(SPEC, spec);
  }

  MasterState state() throws IOException {
    return read(STATE, MasterState.class).orElse(MasterState.INITIAL);
  }

  void save(MasterState state) throws IOException {
    write(STATE, state);
  }

  /** Whether the directory is there, and no application master has ever started a node from it. */
  boolean isUnused() throws IOException {
    return files.exists(path) && state().hosts().isEmpty();
  }

  void requestStop() throws IOException {
    // An empty file needs no DataNode, so a dead one cannot delay it.
    files.create(new Path(path, STOP), true).close();
  }

  boolean stopRequested() throws IOException {
    return files.exists(new Path(path, STOP));
  }

  private <T> Optional<T> read(String name, Class<T> type) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try (InputStream in = files.open(new Path(path, name))) {
        return Optional.of(
            JSON.fromJson(new String(in.readAllBytes(), StandardCharsets.UTF_8), type));
      } catch (FileNotFoundException _) {
        return Optional.empty();
      } catch (IOException e) {
        // A file that is replaced while it is open loses its blocks.
        if (attempt == 3) {
          throw e;
        }
      }
    }
  }

  private void write(String name, Object content) throws IOException {
    Path draft = new Path(path, name + ".draft");
    try (OutputStream out = files.create(draft, true)) {
      out.write(JSON.toJson(content).getBytes(StandardCharsets.UTF_8));
    }
    renames.rename(draft, new Path(path, name), Options.Rename.OVERWRITE);
  }
}
