package tessera.graph.layout;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.stage.StageRunner;
import tessera.core.table.mail.MailStorage;
import tessera.core.task.Scope;
import tessera.graph.Graph;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;

/**
 * What a worker holds of a graph under one partitioning, from epoch to epoch. No call that changes
 * it can be aborted, so it is whole wherever an epoch ends.
 */
public final class LocalGraph {
  /** For the totals that wait to be merged. */
  private static final int DEFERRED_BYTES_PER_VERTEX = 2;

  /** Until the keys have arrived, only the sources are known. This is a crawl's usual ratio. */
  private static final double GUESSED_VERTICES_PER_SOURCE = 1.6;

  private static final int GUESSED_BYTES_PER_VERTEX = 10;

  private final Partitioning partitioning;
  private final Ranges ranges;
  private final LocalFiles files;

  /** The results of the load's tasks, which keep the heap that nothing else wants. */
  private final StageRunner results;

  private final long heapBytes;
  private final Graph.Reservation reservation;
  private final long tableBytesPerVertex;
  private final CsrEdges.@Nullable Cached[] edgeCache;
  private final @Nullable EdgePartition[] byPartition;
  private final List<PartitionGroup> groups = new ArrayList<>();
  private final List<LocalFile> roundFiles = new ArrayList<>();
  private final List<LocalFile> nextRoundFiles = new ArrayList<>();
  private @Nullable LocalFile derivedFile;

  private volatile boolean besideRounds;
  private volatile long bytes;
  private volatile List<PopularTarget> popular = List.of();

  /** Empty, for a worker with so much heap and a job whose tables take so much for each vertex. */
  public LocalGraph(
      Partitioning partitioning,
      int partitions,
      LocalFiles files,
      StageRunner results,
      long heapBytes,
      Graph.Reservation reservation,
      long tableBytesPerVertex) {
    this.reservation = reservation;
    edgeCache = CsrEdges.newCache(heapBytes);
    this.files = files;
    this.results = results;
    this.partitioning = partitioning;
    this.heapBytes = heapBytes;
    this.tableBytesPerVertex = tableBytesPerVertex;
    ranges = partitioning.ranges();
    byPartition = new EdgePartition[partitions];
  }

  public Partitioning partitioning() {
    return partitioning;
  }

  public Ranges ranges() {
    return ranges;
  }

  public LocalFiles files() {
    return files;
  }

  /**
   * Runs a part of a load while rounds may be reading the groups. Meanwhile no block leaves the
   * heap, and the work gets only memory that the rounds have no claim to: half of it for new
   * blocks, and a quarter each for sorting and for temporary files.
   */
  public void besideRounds(Scope.Body work) throws IOException {
    besideRounds = true;
    try {
      work.run();
    } finally {
      besideRounds = false;
    }
  }

  public boolean isBesideRounds() {
    return besideRounds;
  }

  /** What all threads of a load may hold for sorting. */
  public long sortingBytes() {
    return isInUse() ? bytesBesideRounds() / 4 : heapBytes / 4;
  }

  /** A file for a stage of a load, which must close it. */
  public LocalFile createTemporaryFile() {
    long usual = MemoryBudget.temporaryBytes(heapBytes, bytes + results.heapBytes());
    return files.createTemporary(isInUse() ? Math.min(usual, bytesBesideRounds() / 4) : usual);
  }

  private boolean isInUse() {
    return besideRounds && !groups.isEmpty();
  }

  /** A round may hold two values of each source. If nothing is left, a little of the reserve. */
  private long bytesBesideRounds() {
    MemoryBudget budget = budget();
    long ofRounds = 2L * Long.BYTES * budget.sources() + budget.binBytes();
    return Math.max(heapBytes / 16, unusedBytes() - ofRounds);
  }

  /** An empty partition's edges, to be appended to the file. */
  public CsrEdges createCsrEdges(int partition, LocalFile file, boolean weighted) {
    return new CsrEdges(
        file,
        Bits.toHold(partitioning.most()) > Integer.SIZE,
        weighted,
        edgeCache,
        partition,
        new MailStorage(files, heapBytes, MemoryBudget.loadingThreads(heapBytes)));
  }

  /**
   * The file for what kernels derive from the edges. It is deleted at the start of the next epoch.
   */
  public synchronized LocalFile derivedFile() {
    derivedFile = Objects.requireNonNullElseGet(derivedFile, () -> files.create(unusedBytes() / 2));
    return derivedFile;
  }

  /** Once all derived values have been dropped. */
  public synchronized void deleteDerivedFile() {
    Optional.ofNullable(derivedFile).ifPresent(LocalFile::close);
    derivedFile = null;
  }

  /** What the budget has left beside the layout, or else a little of its reserve. */
  public long unusedBytes() {
    return Math.max(heapBytes / 16, budget().spareBytes() - residentBytes() - results.heapBytes());
  }

  /** What a partition needs on the heap, apart from the tables of numbers on its vertices. */
  public long requiredBytes(EdgePartition partition) {
    return partition.bytes()
        + (DEFERRED_BYTES_PER_VERTEX + reservation.bytesPerVertex()) * partition.vertices().count()
        + reservation.bytesPerEdge() * partition.edges()
        + hubBytes(partition);
  }

  /** What the job reserves for a partition's vertex with the most edges. */
  public long hubBytes(EdgePartition partition) {
    return reservation.bytesPerEdgeOfHub() * partition.vertices().greatestDegree();
  }

  /** A file that is deleted by the end of the round, or else at the start of the next epoch. */
  public synchronized LocalFile createRoundFile() {
    roundFiles.add(files.create());
    return roundFiles.getLast();
  }

  /** The same, but the next round can still read it. */
  public synchronized LocalFile createFileForNextRound() {
    nextRoundFiles.add(files.create());
    return nextRoundFiles.getLast();
  }

  public synchronized void deleteRoundFiles() {
    roundFiles.forEach(LocalFile::close);
    roundFiles.clear();
    roundFiles.addAll(nextRoundFiles);
    nextRoundFiles.clear();
  }

  public List<PartitionGroup> groups() {
    return groups;
  }

  public List<EdgePartition> partitions() {
    return groups.stream().flatMap(group -> group.members().stream()).toList();
  }

  public boolean holds(int partition) {
    return byPartition[partition] != null;
  }

  /** The same ranges may come with more partitions, if a tiny graph leaves most of them empty. */
  public boolean isCutAs(Partitioning other, int partitionCount) {
    return partitioning.sameAs(other) && byPartition.length == partitionCount;
  }

  public EdgePartition partition(int partition) {
    return Objects.requireNonNull(byPartition[partition], "the partition is on another worker");
  }

  public PartitionGroup groupOf(int partition) {
    return groups.stream()
        .filter(group -> group.members().stream().anyMatch(each -> each.partition() == partition))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the partition is on another worker"));
  }

  /** Drops the other partitions, and deletes the files of groups that are not worth keeping. */
  public void keepOnly(IntPredicate partitions) {
    // Those of the last round, and those that it left for the next.
    deleteRoundFiles();
    deleteRoundFiles();
    deleteDerivedFile();
    Arrays.fill(edgeCache, null);
    groups.replaceAll(group -> group.keeping(partitions));
    groups.stream().filter(each -> !each.isWorthKeeping()).forEach(each -> each.files().close());
    groups.removeIf(each -> !each.isWorthKeeping());
    refresh();
  }

  /** Takes in groups that are complete. */
  public void add(List<PartitionGroup> added) {
    groups.addAll(added);
    results.makeWay(makeRoom(0));
    refresh();
  }

  public MemoryBudget budget() {
    return budget(0);
  }

  /**
   * Moves blocks from the heap to the disk as the budget demands, given so many more sources.
   * Returns how many bytes of new blocks may then stay on the heap. {@link #besideRounds} it moves
   * none.
   */
  public long makeRoom(long newSources) {
    long left = budget(newSources).layoutBytes();
    if (isInUse()) {
      return Math.clamp(left - residentBytes(), 0, bytesBesideRounds() / 2);
    }
    for (int priority = 0; priority < 3; priority++) {
      for (PartitionGroup group : groups) {
        LocalFile file = group.files().all().get(priority);
        file.limitHeap(left);
        left -= file.heapBytes();
      }
    }
    return left;
  }

  /** The bytes of the blocks that are on the heap. */
  public long residentBytes() {
    return groups.stream()
        .flatMap(group -> group.files().all().stream())
        .mapToLong(LocalFile::heapBytes)
        .sum();
  }

  /** All that it holds on the heap. Callable from any thread. */
  public long bytes() {
    return bytes;
  }

  /** Callable from any thread. */
  public List<PopularTarget> popular() {
    return popular;
  }

  private MemoryBudget budget(long newSources) {
    long perVertex = tableBytesPerVertex + reservation.bytesPerVertex() + GUESSED_BYTES_PER_VERTEX;
    long vertexBytes = (long) (GUESSED_VERTICES_PER_SOURCE * newSources) * perVertex;
    long sources = newSources;
    for (EdgePartition each : partitions()) {
      vertexBytes += requiredBytes(each) + tableBytesPerVertex * each.vertices().count();
      sources += each.sources();
    }
    return MemoryBudget.of(heapBytes, vertexBytes, sources);
  }

  private void refresh() {
    if (besideRounds) {
      throw new Violation("the groups that rounds read were changed beside them");
    }
    popular = groups.stream().flatMap(group -> group.external().popular().stream()).toList();
    Arrays.fill(byPartition, null);
    partitions().forEach(each -> byPartition[each.partition()] = each);
    bytes = residentBytes() + partitions().stream().mapToLong(EdgePartition::bytes).sum();
  }
}
