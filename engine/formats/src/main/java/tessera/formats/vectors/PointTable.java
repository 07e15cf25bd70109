package tessera.formats.vectors;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Points;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.input.MemoryCheck;
import tessera.core.input.OwnedSplits;
import tessera.core.input.OwnedSplits.Layout;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.kernel.InputEstimate;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A table of input vectors, in the driver or on a worker. The vectors are cut into as many equal
 * runs as there are partitions. Each run is one split, and goes to a partition whose owner stores
 * most of it.
 */
public final class PointTable implements KernelInput {
  /** Points stay on the heap while they and the job's state for them take less of it. */
  private static final double HEAP_SHARE = 0.75;

  /** What a job may be expected to keep for each point, as k-means does for its bounds. */
  private static final int STATE_BYTES_A_POINT = 48;

  private static final int MAX_POINTS_IN_PARTITION = Integer.MAX_VALUE - 8;

  private final Points points;
  private final FileStore store;
  private final LocalFiles localFiles;

  // On a worker.
  private final OwnedSplits<PointPartition> runs = new OwnedSplits<>();
  private volatile @Nullable LocalFile cache;

  public PointTable(Points points, FileStore store, LocalFiles localFiles) {
    this.points = points;
    this.store = store;
    this.localFiles = localFiles;
  }

  /** From the files' headers and footers. */
  public static InputEstimate estimate(Points points, FileStore store) throws IOException {
    PointFiles all = PointFiles.describe(store, points, PointFiles.blocks(store, points));
    return new InputEstimate(all.counts(), all.count() * all.bytesEach(), 0, 0);
  }

  /** A partition that this worker owns, for a kernel that runs on the thread. */
  public Points.View view(int partition, TaskThread thread) {
    return runs.of(partition).getFirst().contents().view(thread);
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return run -> view(run.partition(), run.thread());
  }

  @Override
  public String name() {
    return points.name();
  }

  @Override
  public long bytes() {
    return runs.contents().mapToLong(run -> run.bytes).sum();
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    int count = steps.placement().partitions();
    if (recorded.isPresent()) {
      // The files are recorded, since describing them again would open each.
      byte[] bytes = recorded.get().layout();
      Layout layout = Layout.decode(bytes).orElseGet(() -> upgrade(bytes, count));
      PointFiles input = Wire.decode(PointFiles.class, layout.description());
      if (store.goesByChecksums()) {
        input = input.withPresentVersions(store);
        byte[] description = Wire.encode(PointFiles.class, input);
        layout = new Layout(layout.fingerprint(), layout.partitions(), description);
      }
      if (store.rules() != InputRules.FORMAT_5) {
        input.requireSameFiles(store, points);
      }
      List<Split> all = input.runs(points.location(), count, List.of());
      OwnedSplits.reload(steps, _ -> List.of(all), layout, points.location());
      return recorded.get();
    }
    List<Split> blocks = PointFiles.blocks(store, points);
    PointFiles input = PointFiles.describe(store, points, blocks);
    if (Math.ceilDiv(input.count(), count) > MAX_POINTS_IN_PARTITION) {
      throw new BadInputException(
          "%s: %d vectors are too many for %d partitions; raise --partitions"
              .formatted(points.location(), input.count(), count));
    }
    List<Split> all = input.runs(points.location(), count, blocks);
    Scan scan = Scan.list(_ -> List.of(all), steps.placement());
    int[] partitions = scan.matchToPartitions(steps.placement());
    byte[] description = Wire.encode(PointFiles.class, input);
    for (Scan.SplitResult run : OwnedSplits.load(steps, scan, partitions, description).splits()) {
      if (run.report().length > 0) {
        throw new BadInputException(new String(run.report(), StandardCharsets.UTF_8));
      }
    }
    return new Loaded(
        input.counts(), new Layout(scan.fingerprint(), partitions, description).encode());
  }

  /** What release 0.1.0 recorded. A serving job may still have one. */
  record OldLayout(PointFiles input, Map<Integer, Integer> checksums) {}

  private Layout upgrade(byte[] recorded, int partitions) {
    OldLayout old = Wire.decode(OldLayout.class, recorded);
    long hash = Scan.hashOfFiles(old.input.runs(points.location(), partitions, List.of()));
    long[] checksums =
        new TreeMap<>(old.checksums).values().stream().mapToLong(sum -> sum).toArray();
    return new Layout(
        new Scan.Fingerprint(0, hash, checksums),
        IntStream.range(0, partitions).toArray(),
        Wire.encode(PointFiles.class, old.input));
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    PointFiles input = Wire.decode(PointFiles.class, OwnedSplits.descriptionIn(common));
    long owned =
        Math.ceilDiv(input.count(), placement.partitions()) * placement.partitionsOf(worker).length;
    long heapBytes = placement.machines().get(worker).heapBytes();
    long stateBytes = owned * STATE_BYTES_A_POINT;

    long room =
        (long) Math.min(HEAP_SHARE * heapBytes, MemoryCheck.room(heapBytes, 1)) - stateBytes;
    LocalFile file = cache != null ? cache : localFiles.create(room - localFiles.heapBytes());
    cache = file;
    localFiles.requireRoom(owned * input.bytesEach() - Math.max(room, bytes()));
    MemoryCheck.require(placement, worker, stateBytes);
    boolean fits = owned * input.bytesEach() <= room;
    return runs.step(
        worker,
        common,
        own,
        (task, thread) -> {
          PointPartition run = new PointPartition(input, task.split(), file, fits);
          return new OwnedSplits.Read<>(run, new PartitionReader(store, input, run, thread).read());
        });
  }
}
