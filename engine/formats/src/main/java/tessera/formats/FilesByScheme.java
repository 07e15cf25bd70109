package tessera.formats;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.FileStore;
import tessera.core.spi.PeerHosts;
import tessera.formats.generate.GeneratedVectors;
import tessera.formats.generate.Recipes;
import tessera.formats.local.LocalFileStore;
import tessera.formats.optional.OptionalLibraries;
import tessera.formats.remote.InterruptibleCall;
import tessera.formats.remote.Parallel;
import tessera.formats.remote.StoreUri;
import tessera.internal.volume.Mounts;

/**
 * Passes each call to the store that its location's scheme names. A {@code viewfs://} location
 * under a mount point goes to the store that is mounted there, so it has that store's guarantees,
 * locality and handling of silent machines.
 */
final class FilesByScheme implements FileStore {
  private static final int PARALLEL_QUESTIONS = 32;

  private final FileStore local = new LocalFileStore();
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
  public void loadLibrariesFor(String location) {
    if (usedHdfs == null && scheme(location).equals("hdfs")) {
      var _ = Storage.warmUpHdfs();
    }
  }

  /** Where the mount table puts a location. Any other location is its own. */
  private static String unmounted(String location) throws IOException {
    String target = scheme(location).equals("viewfs") ? hadoop().resolveLinks(location) : location;
    return target.equals(location) ? location : unmounted(target);
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    String target = unmounted(location);
    return storeOf(target)
        .describe(target)
        .map(entry -> target.equals(location) ? entry : renamed(entry, location));
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    String target = unmounted(directory);
    return storeOf(target).list(target).stream()
        .map(child -> renamed(child, StoreUri.child(directory, child.name())))
        .toList();
  }

  private static Entry renamed(Entry entry, String location) {
    return new Entry(location, entry.directory(), entry.bytes(), entry.version());
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    String target = unmounted(location);
    Map<String, List<Block>> blocks = new LinkedHashMap<>();
    for (Map.Entry<String, List<Block>> file : storeOf(target).blocks(target).entrySet()) {
      String name = file.getKey().substring(file.getKey().lastIndexOf('/') + 1);
      String child = StoreUri.child(location, name);
      blocks.put(file.getKey().equals(target) ? location : child, file.getValue());
    }
    return blocks;
  }

  @Override
  public boolean liesIn(String location, String directory) throws IOException {
    return anyLiesIn(List.of(location), directory);
  }

  @Override
  public boolean anyLiesIn(List<String> locations, String directory) throws IOException {
    String outer = unmounted(directory);
    List<String> inOneStore = new ArrayList<>();
    for (String location : locations) {
      String inner = unmounted(location);
      if (FileStore.super.liesIn(location, directory) || FileStore.super.liesIn(inner, outer)) {
        return true;
      }
      if (scheme(inner).equals(scheme(outer)) && !Recipes.isRecipe(inner)) {
        inOneStore.add(inner);
      }
    }
    return !inOneStore.isEmpty() && storeOf(outer).anyLiesIn(inOneStore, outer);
  }

  @Override
  public String resolveLinks(String location) throws IOException {
    String target = unmounted(location);
    return storeOf(target).resolveLinks(target);
  }

  @Override
  public Identity identityOf(Entry file) throws IOException {
    String target = unmounted(file.location());
    Identity identity = storeOf(target).identityOf(renamed(file, target));
    if (scheme(target).equals("viewfs") && !scheme(identity.key()).equals("viewfs")) {
      // It lies behind a fallback or a pattern of the mount table, and the key says where.
      return identityOf(
          describe(identity.key()).orElseThrow(() -> new NoSuchFileException(file.location())));
    }
    return identity;
  }

  @Override
  public Mounts mounts() throws IOException {
    return local.mounts();
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    String target = unmounted(directory);
    storeOf(target).makeDirectory(target);
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    String target = unmounted(directory);
    storeOf(target).makePrivate(target);
  }

  @Override
  public Writer create(String location) throws IOException {
    String target = unmounted(location);
    return storeOf(target).create(target);
  }

  @Override
  public Writer createUncached(String location) throws IOException {
    String target = unmounted(location);
    return storeOf(target).createUncached(target);
  }

  @Override
  public Writer createIrreplaceable(String location) throws IOException {
    String target = unmounted(location);
    return storeOf(target).createIrreplaceable(target);
  }

  @Override
  public Reader open(String location) throws IOException {
    String target = unmounted(location);
    return storeOf(target).open(target);
  }

  @Override
  public Optional<OpenVersion> openVersion(String location, String version, long from, long to)
      throws IOException {
    String target = unmounted(location);
    return storeOf(target).openVersion(target, version, from, to);
  }

  @Override
  public void expectVersion(String location, String version, long from, long to) {
    storeOf(location).expectVersion(location, version, from, to);
  }

  @Override
  public <T, A> List<A> askEach(List<T> items, Question<T, A> question) throws IOException {
    if (items.size() < 2) {
      return FileStore.super.askEach(items, question);
    }
    Map<Integer, A> answers = new ConcurrentSkipListMap<>();
    Parallel.forEach(
        IntStream.range(0, items.size()).boxed().toList(),
        PARALLEL_QUESTIONS,
        index -> answers.put(index, question.ask(items.get(index))));
    return List.copyOf(answers.values());
  }

  @Override
  public void makeBin(String bin) throws IOException {
    String target = unmounted(bin);
    storeOf(target).makeBin(target);
  }

  @Override
  public Optional<String> whyDiscardIsUnsafe(String bin) throws IOException {
    String target = unmounted(bin);
    return storeOf(target).whyDiscardIsUnsafe(target);
  }

  @Override
  public void link(String existing, String location) throws IOException {
    String target = unmounted(location);
    storeOf(target).link(unmounted(existing), target);
  }

  @Override
  public void delete(String location) throws IOException {
    String target = unmounted(location);
    storeOf(target).delete(target);
  }

  @Override
  public void discard(String directory, List<String> names, String bin) throws IOException {
    String target = unmounted(directory);
    storeOf(target).discard(target, names, unmounted(bin));
  }

  @Override
  public void clearAfterDiscard(String directory, Set<String> skipped, String bin)
      throws IOException {
    String target = unmounted(directory);
    storeOf(target).clearAfterDiscard(target, skipped, unmounted(bin));
  }

  @Override
  public boolean isMovedFrom(Entry file, String version) throws IOException {
    String target = unmounted(file.location());
    return storeOf(target).isMovedFrom(renamed(file, target), version);
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    Map<String, String> moves = new LinkedHashMap<>();
    String first = null;
    for (Map.Entry<String, String> move : targets.entrySet()) {
      String source = unmounted(move.getKey());
      String target = unmounted(move.getValue());
      first = first == null ? source : first;
      if (!scheme(source).equals(scheme(first)) || !scheme(target).equals(scheme(first))) {
        throw new IllegalArgumentException("a move spans two stores: " + source + ", " + target);
      }
      moves.put(source, target);
    }
    if (first != null) {
      storeOf(first).move(moves);
    }
  }
}
