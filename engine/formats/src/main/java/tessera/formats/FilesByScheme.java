package tessera.formats;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.FileStore;
import tessera.core.spi.PeerHosts;
import tessera.formats.generate.GeneratedVectors;
import tessera.formats.generate.Recipes;
import tessera.formats.local.LocalFiles;
import tessera.formats.optional.OptionalLibraries;
import tessera.formats.remote.InterruptibleCall;

/** Passes each call to the store that its location's scheme names. */
final class FilesByScheme implements FileStore {
  private final FileStore local = new LocalFiles();
  private final FileStore generated = new GeneratedVectors();
  private volatile PeerHosts peerHosts = PeerHosts.Workers.NONE;
  private volatile List<String> slowHosts = List.of();
  private volatile @Nullable FileStore usedHdfs;

  private static String scheme(String location) {
    int colon = location.startsWith("/") ? -1 : location.indexOf(":/");
    return colon < 0 ? "file" : location.substring(0, colon);
  }

  private FileStore storeOf(String location) {
    if (Recipes.isRecipe(location)) {
      return generated;
    }
    return switch (scheme(location)) {
      case "file" -> local;
      case "hdfs" -> hdfs();
      case "s3", "s3a" -> OptionalLibraries.instance(FileStore.class, "tessera.formats.s3.S3Files");
      case "viewfs" -> new MountedFiles(hadoop(), this);
      default -> hadoop();
    };
  }

  private static FileStore hadoop() {
    return OptionalLibraries.instance(FileStore.class, "tessera.formats.hdfs.HadoopFiles");
  }

  /**
   * A store is told the peer hosts only when it is first used, because its libraries load slowly.
   */
  private FileStore hdfs() {
    FileStore hdfs = OptionalLibraries.instance(FileStore.class, "tessera.formats.hdfs.HdfsFiles");
    usedHdfs = hdfs;
    hdfs.preferHosts(peerHosts);
    hdfs.avoid(slowHosts);
    return hdfs;
  }

  @Override
  public void preferHosts(PeerHosts peerHosts) {
    this.peerHosts = peerHosts;
  }

  @Override
  public void avoid(List<String> hosts) {
    slowHosts = hosts;
    FileStore hdfs = usedHdfs;
    if (hdfs != null) {
      hdfs.avoid(hosts);
    }
  }

  @Override
  public void prepare(String location) {
    if (usedHdfs == null && scheme(location).equals("hdfs")) {
      InterruptibleCall.detach(() -> describe(location));
    }
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    return storeOf(location).describe(location);
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    return storeOf(directory).list(directory);
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    return storeOf(location).blocks(location);
  }

  @Override
  public boolean liesIn(String location, String directory) throws IOException {
    return FileStore.super.liesIn(location, directory)
        || liesInUnmounted(unmounted(location), unmounted(directory));
  }

  private static String unmounted(String location) throws IOException {
    return scheme(location).equals("viewfs") ? hadoop().resolveLinks(location) : location;
  }

  private boolean liesInUnmounted(String location, String directory) throws IOException {
    boolean oneStore = scheme(location).equals(scheme(directory)) && !Recipes.isRecipe(location);
    return oneStore
        ? storeOf(location).liesIn(location, directory)
        : FileStore.super.liesIn(location, directory);
  }

  @Override
  public String resolveLinks(String location) throws IOException {
    return storeOf(location).resolveLinks(location);
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    storeOf(directory).makeDirectory(directory);
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    storeOf(directory).makePrivate(directory);
  }

  @Override
  public Writer create(String location) throws IOException {
    return storeOf(location).create(location);
  }

  @Override
  public Writer createUncached(String location) throws IOException {
    return storeOf(location).createUncached(location);
  }

  @Override
  public Reader open(String location) throws IOException {
    return storeOf(location).open(location);
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    if (targets.isEmpty()) {
      return;
    }
    String first = targets.keySet().iterator().next();
    targets.forEach(
        (source, target) -> {
          if (!scheme(source).equals(scheme(first)) || !scheme(target).equals(scheme(first))) {
            throw new IllegalArgumentException(
                "a move spans two stores: " + source + ", " + target);
          }
        });
    storeOf(first).move(targets);
  }

  @Override
  public void makeBin(String bin) throws IOException {
    storeOf(bin).makeBin(bin);
  }

  @Override
  public void discard(String directory, List<String> names, String bin) throws IOException {
    storeOf(directory).discard(directory, names, bin);
  }

  @Override
  public void delete(String location) throws IOException {
    storeOf(location).delete(location);
  }
}
