package tessera.formats.vectors;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Points;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.kernel.InputEstimate;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits;
import tessera.core.stage.OwnedSplits.Layout;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.formats.records.RecordFiles;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A table of input vectors, in the driver or on a worker. The vectors are cut into as many equal
 * runs as there are partitions. Each run is one split, and goes to a partition whose owner stores
 * most of it.
 */
public final class PointTable implements KernelInput {
  private static final int MAX_POINTS_IN_PARTITION = Integer.MAX_VALUE - 8;

  // The first bytes of the commands.
  private static final byte COUNT = 0;
  private static final byte FILL = 1;
  private static final byte RESERVE = 2;

  private final Points points;
  private final FileStore store;
  private final List<Input<?>> otherInputs;

  // On a worker.
  private final OwnedSplits<PointPartition> runs;
  private final OwnedSplits<Long> pieces;
  private final PointCache cache;

  public PointTable(Points points, FileStore store, LocalFiles localFiles) {
    this(points, List.of(), store, localFiles);
  }

  /** It leaves room for what any of the job's inputs reserve. */
  public PointTable(
      Points points, List<Input<?>> allInputs, FileStore store, LocalFiles localFiles) {
    otherInputs = allInputs.stream().filter(input -> input.index() != points.index()).toList();
    this.points = points;
    this.store = store;
    cache = new PointCache(localFiles);
    runs = new OwnedSplits<>(localFiles, new Cached());
    pieces = new OwnedSplits<>(localFiles, new PointCounter(store, points));
  }

  /** From the files' headers and footers. */
  public static InputEstimate estimate(Points points, FileStore store) throws IOException {
    PointFiles all = survey(points, store);
    return new InputEstimate(all.counts(), all.count() * all.bytesEach(), 0, 0);
  }

  static PointFiles survey(Points points, FileStore store) throws IOException {
    List<Split> blocks = PointFiles.blocks(store, points);
    return withEstimatedCounts(
        points, new PointSurvey(store, points, _ -> {}).describe(blocks), store);
  }

  static PointFiles withEstimatedCounts(Points points, PointFiles found, FileStore store)
      throws IOException {
    List<PointFile> files = new ArrayList<>();
    for (PointFile file : found.files()) {
      long count =
          file.count() == PointSurvey.UNCOUNTED
              ? new RecordFiles(store)
                  .estimateRecords(List.of(file.splitIn(points.files())), _ -> Optional.empty())
              : file.count();
      files.add(new PointFile(file.entry(), file.encoding(), count, 0, List.of()));
    }
    return new PointFiles(found.dimensions(), found.idType(), files);
  }

  /** A partition that this worker owns, for a kernel that runs on the thread. */
  public Points.View view(int partition, TaskThread thread) {
    return runOf(partition).view(thread);
  }

  PointPartition runOf(int partition) {
    return runs.of(partition).getFirst().contents();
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
      Layout layout = Layout.decode(recorded.get().layout());
      PointFiles input = Wire.decode(PointFiles.class, layout.description());
      if (!store.rules().isFirst()) {
        input.requireSameFiles(store, points);
      }
      reserve(steps, input, /* mayRefuse= */ false);
      List<Split> all = input.runs(points.location(), count, List.of());
      OwnedSplits.reload(steps.tagged(FILL), _ -> List.of(all), layout, points.location());
      return recorded.get();
    }
    List<Split> blocks = PointFiles.blocks(store, points);
    List<Points> earlier =
        otherInputs.stream()
            .filter(input -> input instanceof Points && input.index() < points.index())
            .map(Points.class::cast)
            .toList();
    long changeTimes = Scan.changeTimesOfAll(blocks, store);
    PointFiles described = new PointSurvey(store, points, earlier, steps::note).describe(blocks);
    reserve(steps, described, /* mayRefuse= */ true);
    PointCounter.Counted counted = PointCounter.count(steps.tagged(COUNT), points, described);
    PointFiles input = counted.input();
    if (Math.ceilDiv(input.count(), count) > MAX_POINTS_IN_PARTITION) {
      throw new BadInputException(
          "%s: %d vectors are too many for %d partitions; raise --partitions"
              .formatted(points.location(), input.count(), count));
    }
    List<Split> all = input.runs(points.location(), count, blocks);
    Scan scan =
        Scan.list(Scan.Source.watching(blocks, store, _ -> List.of(all)), steps.placement());
    int[] partitions = scan.matchToPartitions(steps.placement());
    byte[] description = Wire.encode(PointFiles.class, input);
    OwnedSplits.Settled read = OwnedSplits.load(steps.tagged(FILL), scan, partitions, description);
    // The checksums do not cover the headers.
    if (Scan.changeTimesOfAll(blocks, store) != changeTimes
        && !new PointSurvey(store, points, earlier, _ -> {}).describe(blocks).equals(described)) {
      throw Scan.changed(points.location());
    }
    for (byte[] flaw : read.reports()) {
      if (flaw.length > 0) {
        throw new BadInputException(new String(flaw, StandardCharsets.UTF_8));
      }
    }
    Map<String, Long> counts = input.counts();
    if (points.files().maxBadRecords() > 0) {
      counts.put("bad_records", counted.badRecords());
    }
    return new Loaded(counts, read.layout().encode());
  }

  /** Tells the workers what to leave free. A recovery is not refused, since that is an estimate. */
  private void reserve(Steps steps, PointFiles own, boolean mayRefuse) throws IOException {
    Reserved reserved = Reserved.by(otherInputs, store).and(points, own, store);
    if (!reserved.parts().isEmpty()) {
      if (mayRefuse) {
        reserved.requireRoom(steps.placement());
      }
      steps.tagged(RESERVE).run(Wire.encode(Reserved.class, reserved), Map.of());
    }
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    byte[] command = Arrays.copyOfRange(common, 1, common.length);
    if (common[0] == RESERVE) {
      cache.leaveFree(Wire.decode(Reserved.class, command).bytesOn(placement, worker));
      return Step.reporting(Boolean.class, true, Boolean::logicalAnd);
    }
    OwnedSplits<?> splits = common[0] == COUNT ? pieces : runs;
    return splits.step(placement, worker, command, own);
  }

  private final class Cached implements OwnedSplits.Table<PointPartition> {
    @Override
    public OwnedSplits.Reader<PointPartition> reader(
        byte[] description, Placement placement, int worker) {
      PointFiles input = Wire.decode(PointFiles.class, description);
      PointCache.Room room = cache.reserve(placement, worker, input.count(), input, bytes());
      return (task, thread) -> {
        PointPartition run =
            new PointPartition(input, task.split(), room.file(), room.fitsOnHeap());
        return new OwnedSplits.Read<>(
            run, new PartitionReader(store, points, input, thread).fill(run));
      };
    }

    @Override
    public void clear() {
      cache.clear();
    }
  }
}
