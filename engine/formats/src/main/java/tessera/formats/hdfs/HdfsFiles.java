package tessera.formats.hdfs;

import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.util.functional.BiFunctionRaisingIOE;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.core.spi.PeerHosts;
import tessera.formats.remote.InterruptibleCall;
import tessera.formats.remote.Parallel;
import tessera.formats.remote.StoreUri;
import tessera.protocol.Fault;

/**
 * Files at {@code hdfs://} locations. The NameNode logs each change of a name before it answers.
 */
public final class HdfsFiles implements FileStore {
  private static final int PARALLEL_MOVES = 32;
  private static final int PARALLEL_RANGES = 8;

  /** A NameNode's usual page, which has a third as many files if it says where three copies are. */
  private static final int FILES_A_RANGE = 1000;

  /** Before the first child, and after the last. */
  private static final byte[] NO_NAME = HdfsFileStatus.EMPTY_NAME;

  private static final Duration OUT_OF_REACH = Duration.ofSeconds(20);
  private static final Duration BETWEEN_GIVING_UP = Duration.ofMinutes(15);

  /**
   * Names that cut a directory into ranges, whose blocks can be asked for side by side. The ranges
   * cover all names, however the directory has changed since.
   */
  private record LongListing(String directory, List<byte[]> bounds) {}

  private volatile LongListing lastLong = new LongListing("", List.of());
  private final Map<String, HdfsConnection> connections = new HashMap<>();
  private volatile PeerHosts peerHosts = PeerHosts.Workers.NONE;
  private volatile List<String> slowHosts = List.of();
  private volatile long mayGiveUpAtNanos = System.nanoTime();

  @Override
  public void preferHosts(PeerHosts peerHosts) {
    this.peerHosts = peerHosts;
  }

  @Override
  public void avoid(List<String> hosts) {
    slowHosts = hosts;
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    return status(location, path(location)).map(status -> entry(location, status));
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    List<HdfsFileStatus> children = children(directory, false, NO_NAME, NO_NAME);
    if (children.size() > FILES_A_RANGE) {
      lastLong = new LongListing(directory, boundsOf(children));
    }
    return children.stream()
        .filter(status -> !status.isEmptyLocalName())
        .map(status -> entry(StoreUri.child(directory, status.getLocalName()), status))
        .sorted(Comparator.comparing(Entry::location))
        .toList();
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    Map<String, List<Block>> blocks = new ConcurrentHashMap<>();
    LongListing known = lastLong;
    if (known.directory.equals(location)) {
      Parallel.forEach(
          IntStream.range(1, known.bounds.size()).boxed().toList(),
          PARALLEL_RANGES,
          end -> addBlocks(location, known.bounds.get(end - 1), known.bounds.get(end), blocks));
    } else {
      addBlocks(location, NO_NAME, NO_NAME, blocks);
    }
    return blocks;
  }

  private static List<byte[]> boundsOf(List<HdfsFileStatus> children) {
    List<byte[]> bounds = new ArrayList<>(List.of(NO_NAME));
    for (int end = FILES_A_RANGE; end < children.size(); end += FILES_A_RANGE) {
      bounds.add(children.get(end - 1).getLocalNameInBytes());
    }
    bounds.add(NO_NAME);
    return bounds;
  }

  private void addBlocks(
      String location, byte[] after, byte[] last, Map<String, List<Block>> blocks)
      throws IOException {
    for (HdfsFileStatus status : children(location, true, after, last)) {
      if (status instanceof HdfsLocatedFileStatus file && file.getLocatedBlocks() != null) {
        blocks.put(
            file.isEmptyLocalName() ? location : StoreUri.child(location, file.getLocalName()),
            file.getLocatedBlocks().isUnderConstruction()
                ? List.of(Block.UNCLOSED)
                : file.getLocatedBlocks().getLocatedBlocks().stream()
                    .map(HdfsFiles::block)
                    .toList());
      }
    }
  }

  /** A NameNode has many names, so both are asked for the number of the directory. */
  @Override
  public boolean liesIn(String location, String directory) throws IOException {
    String path = path(directory);
    if (!FileStore.super.liesIn(path(location), path)) {
      return false;
    }
    Optional<Long> own = status(directory, path).map(HdfsFileStatus::getFileId);
    return own.isPresent() && own.equals(status(location, path).map(HdfsFileStatus::getFileId));
  }

  /** The version has the file's number, which no name of it or of its NameNode changes. */
  @Override
  public Identity identityOf(Entry file) {
    long modifiedMillis =
        Long.parseLong(file.version().substring(file.version().lastIndexOf('-') + 1));
    return new Identity("hdfs:" + file.version() + "/" + file.name(), "hdfs", modifiedMillis);
  }

  /** Asks the NameNode that a location names about a path. */
  private Optional<HdfsFileStatus> status(String location, String path) throws IOException {
    return at(location, (hdfs, _) -> Optional.ofNullable(hdfs.client.getFileInfo(path)));
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    at(directory, (hdfs, path) -> hdfs.client.mkdirs(path, null, true));
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    at(
        directory,
        (hdfs, path) -> {
          hdfs.client.setPermission(path, new FsPermission("700"));
          return true;
        });
  }

  @Override
  public Writer create(String location) throws IOException {
    return at(location, (hdfs, path) -> new HdfsWriter(hdfs, path, /* irreplaceable= */ false));
  }

  @Override
  public Writer createIrreplaceable(String location) throws IOException {
    return at(location, (hdfs, path) -> new HdfsWriter(hdfs, path, /* irreplaceable= */ true));
  }

  @Override
  public Reader open(String location) throws IOException {
    return at(location, HdfsReader::open);
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    Parallel.forEach(
        targets.entrySet(), PARALLEL_MOVES, move -> move(move.getKey(), move.getValue()));
  }

  @Override
  public void delete(String location) throws IOException {
    at(location, (hdfs, path) -> hdfs.client.delete(path, true));
  }

  private void move(String source, String target) throws IOException {
    try {
      at(
          source,
          (hdfs, path) -> {
            hdfs.client.rename(path, path(target), Options.Rename.OVERWRITE);
            return true;
          });
    } catch (NoSuchFileException e) {
      if (describe(target).isEmpty()) {
        throw e;
      }
    }
  }

  /**
   * The children after one name, up to another at least. A file is listed as its own child, with an
   * empty name.
   */
  private List<HdfsFileStatus> children(
      String location, boolean withBlocks, byte[] first, byte[] last) throws IOException {
    List<HdfsFileStatus> children = new ArrayList<>();
    for (DirectoryListing page = null; page == null || goesOn(page, last); ) {
      byte[] after = page == null ? first : page.getLastName();
      page = at(location, (hdfs, path) -> hdfs.client.listPaths(path, after, withBlocks));
      if (page == null) {
        return List.of();
      }
      children.addAll(List.of(page.getPartialListing()));
    }
    return children;
  }

  /** It relies on no order of names. If the last one has gone, the listing goes on to its end. */
  private static boolean goesOn(DirectoryListing page, byte[] last) {
    return page.hasMore()
        && Stream.of(page.getPartialListing())
            .noneMatch(child -> Arrays.equals(child.getLocalNameInBytes(), last));
  }

  /** Runs an operation, interruptibly, and fails as a file system would. */
  private <T> T at(String location, BiFunctionRaisingIOE<HdfsConnection, String, T> operation)
      throws IOException {
    String authority = StoreUri.of(location).authority();
    AtomicLong startNanos = new AtomicLong(System.nanoTime());
    try {
      return InterruptibleCall.await(
          () -> {
            HdfsConnection hdfs = connection(authority);
            // A fresh JVM has spent the time so far on loading Hadoop's classes.
            startNanos.set(System.nanoTime());
            return operation.apply(hdfs, path(location));
          },
          () -> checkNameNode(startNanos.get()));
    } catch (IOException e) {
      throw HadoopFiles.translate(location, e);
    }
  }

  /**
   * Hadoop tries a silent NameNode for a quarter of an hour, which one worker among many must not
   * make all wait for. It gives up only once, so a NameNode that is silent to all is waited for.
   */
  private void checkNameNode(long startNanos) throws IOException {
    long now = System.nanoTime();
    if (Patience.hasRunOut(startNanos, OUT_OF_REACH)
        && now - mayGiveUpAtNanos >= 0
        && peerHosts.hasOneToSpare()) {
      mayGiveUpAtNanos = now + BETWEEN_GIVING_UP.toNanos();
      throw new IOException("the NameNode does not answer");
    }
  }

  private synchronized HdfsConnection connection(String authority) throws IOException {
    HdfsConnection connection = connections.get(authority);
    if (connection == null) {
      connection = connect(authority, HadoopSettings.load(/* onlyForHdfs= */ true));
      connections.put(authority, connection);
    }
    connection.preferHosts(peerHosts);
    return connection;
  }

  /** The authority is a NameNode or a name service, or empty for {@code fs.defaultFS}. */
  private HdfsConnection connect(String authority, Configuration settings) throws IOException {
    String name = authority.isEmpty() ? settings.get("fs.defaultFS", "") : "hdfs://" + authority;
    if (!name.startsWith("hdfs://")) {
      throw new Fault.UnknownStore("hdfs:///")
          .tag(
              new BadInputException(
                  "hdfs:///: name the NameNode, as in hdfs://host:8020/, or set HADOOP_CONF_DIR"));
    }
    try {
      return new HdfsConnection(URI.create(name), settings, () -> slowHosts);
    } catch (IllegalArgumentException e) {
      throw new Fault.UnknownStore(name)
          .tag(new BadInputException(name + ": not a known NameNode: " + e.getMessage()));
    }
  }

  private static String path(String location) {
    return "/" + StoreUri.of(location).path();
  }

  private static Entry entry(String location, HdfsFileStatus status) {
    String version =
        status.getFileId() + "-" + status.getLen() + "-" + status.getModificationTime();
    return new Entry(location, status.isDirectory(), status.getLen(), version);
  }

  private static Block block(LocatedBlock block) {
    List<String> hosts =
        Stream.of(block.getLocations())
            .flatMap(node -> Stream.of(node.getHostName(), node.getIpAddr()))
            .distinct()
            .toList();
    return new Block(block.getStartOffset() + block.getBlockSize(), hosts);
  }
}
