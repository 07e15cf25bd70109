package tessera.formats.vectors;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Points;
import tessera.api.StratifiedSample;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.kernel.InputEstimate;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits;
import tessera.core.stage.OwnedSplits.Layout;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A table of input vectors, in the driver or on a worker. The vectors are cut into as many equal
 * runs as there are partitions. Each run goes to a partition whose owner stores most of it. It is
 * one split, or in a streamed table, one for each of its parts.
 *
 * <p>Loading a streamed part keeps only its share of the sample. If that is empty, the reading is
 * left to kernels, except that a first load takes the checksum of local files, since an edit may
 * keep their versions.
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
    long held = points.held(all.count()).size();
    return new InputEstimate(
        all.counts(),
        held * all.heldBy(points).bytesEach(),
        0,
        held * PointCache.STATE_BYTES_A_POINT);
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
    return found.in(files);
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
    if (points.use().streamed().isEmpty()) {
      return run -> view(run.partition(), run.thread());
    }
    PointFiles input = Wire.decode(PointFiles.class, runs.description());
    return run ->
        new StreamedView(
            input,
            runs.of(run.partition()),
            () -> new PartitionReader(store, points, input, run.thread()),
            run);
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
      List<Split> all = partsOf(input.runs(points.location(), count, List.of()));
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
    List<Split> whole = input.runs(points.location(), count, blocks);
    int[] owners =
        Scan.list(_ -> List.of(whole), steps.placement()).matchToPartitions(steps.placement());
    List<Split> all = partsOf(whole);
    int[] partitions = new int[all.size()];
    Arrays.setAll(partitions, part -> owners[part / (all.size() / count)]);
    Scan scan =
        Scan.list(Scan.Source.watching(blocks, store, _ -> List.of(all)), steps.placement());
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

  /** Cuts each run into the same number of even parts. */
  private List<Split> partsOf(List<Split> whole) {
    int parts = points.parts(whole.getLast().end(), whole.size());
    List<Split> all = new ArrayList<>();
    for (Split run : whole) {
      long size = run.end() - run.start();
      for (int part = 0; part < parts; part++) {
        long start = run.start() + size * part / parts;
        long end = run.start() + size * (part + 1) / parts;
        all.add(new Split(run.location(), start, end, run.bytes() / parts, "", run.hosts()));
      }
    }
    return all;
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
      StratifiedSample held = points.held(input.count());
      PointFiles shape = input.heldBy(points);
      PointCache.Room room = cache.reserve(placement, worker, held.size(), shape, bytes());
      boolean isLocal =
          input.files().stream().anyMatch(file -> PointFile.wholeOf(file.entry()).isLocal());
      return (task, thread) -> {
        Split split = task.split();
        PointPartition run =
            new PointPartition(
                shape, held.countBelow(split.start()), held.countBelow(split.end()), room);
        if (held.size() == 0 && !(isLocal && task.isFirstRead())) {
          return OwnedSplits.Read.deferred(run, task);
        }
        VectorSink sink = held.size() == held.count() ? run : sampling(held, split.start(), run);
        SplitRead.Outcome read =
            new PartitionReader(store, points, input, thread).readRun(split, sink);
        run.finish();
        return new OwnedSplits.Read<>(run, read);
      };
    }

    /** Takes the input's vectors from a number on. */
    private static VectorSink sampling(StratifiedSample held, long start, PointPartition run) {
      return new VectorSink() {
        private long number = start;
        private long index = run.first;
        private long wanted = held.member(index);

        @Override
        public void add(float[] vector, long inFile, @Nullable RecordBatch ids, int record) {
          if (number++ == wanted) {
            run.add(vector, inFile, ids, record);
            wanted = held.member(++index);
          }
        }
      };
    }

    @Override
    public void clear() {
      cache.clear();
    }
  }
}
