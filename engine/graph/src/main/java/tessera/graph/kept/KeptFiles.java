package tessera.graph.kept;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.FileStore;
import tessera.graph.GraphInput;
import tessera.graph.load.Subgraph;
import tessera.graph.saved.PartFiles;
import tessera.internal.volume.Mounts;
import tessera.protocol.KeptInfo;

/**
 * A job's store, in which one more directory is a kept graph. Changes and the like are in the
 * others.
 */
final class KeptFiles extends PartFiles implements Subgraph.Store {
  /** Present if the job has a condition on the vertices. */
  final Optional<VertexSelection> selection;

  private final FileStore others;
  private volatile @Nullable KeptGraph graph;

  KeptFiles(GraphInput input, FileStore others) {
    super(input.location());
    selection = input.vertexCondition().map(each -> new VertexSelection(each, this, input));
    this.others = others;
  }

  /** Called in every epoch, before the load. */
  void show(KeptGraph opened) {
    graph = opened;
  }

  KeptGraph shown() {
    return Objects.requireNonNull(graph, "the kept graph has not been opened");
  }

  @Override
  public Subgraph subgraph() {
    return selection.isPresent() ? selection.get() : Subgraph.WHOLE;
  }

  @Override
  protected Map<String, Long> counts() {
    return shown().piece(KeptInfo.BASE).counts();
  }

  @Override
  protected Whole whole() {
    Map<String, Long> counts = counts();
    return new Whole(
        counts.getOrDefault("vertices", 0L),
        counts.getOrDefault("edges", 0L),
        shown().summaries.stream().map(KeptGraph.Summary::files).toList());
  }

  @Override
  protected List<String> hostsOf(int partition) {
    return shown().base.get(partition).hosts();
  }

  @Override
  protected InputStream readPart(int partition, long start, long end) {
    return shown().open(partition, start);
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    return isKept(location) ? super.describe(location) : others.describe(location);
  }

  @Override
  public List<Entry> list(String location) throws IOException {
    return isKept(location) ? super.list(location) : others.list(location);
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    return isKept(location) ? super.blocks(location) : others.blocks(location);
  }

  @Override
  public Reader open(String location) throws IOException {
    return isKept(location) ? super.open(location) : others.open(location);
  }

  @Override
  public Optional<OpenVersion> openVersion(String location, String version, long from, long to)
      throws IOException {
    return isKept(location)
        ? super.openVersion(location, version, from, to)
        : others.openVersion(location, version, from, to);
  }

  @Override
  public void expectVersion(String location, String version, long from, long to) {
    if (!isKept(location)) {
      others.expectVersion(location, version, from, to);
    }
  }

  @Override
  public String resolveLinks(String location) throws IOException {
    return isKept(location) ? super.resolveLinks(location) : others.resolveLinks(location);
  }

  @Override
  public Identity identityOf(Entry file) throws IOException {
    return isKept(file.location()) ? super.identityOf(file) : others.identityOf(file);
  }

  @Override
  public Optional<byte[]> pinOf(String table) {
    return others.pinOf(table);
  }

  @Override
  public String bindingOf(String files, Question<String, String> binder) throws IOException {
    return others.bindingOf(files, binder);
  }

  @Override
  public Mounts mounts() throws IOException {
    return others.mounts();
  }

  @Override
  public <T, A> List<A> askEach(List<T> items, Question<T, A> question) throws IOException {
    return others.askEach(items, question);
  }

  private boolean isKept(String location) {
    return location.startsWith(directory);
  }
}
