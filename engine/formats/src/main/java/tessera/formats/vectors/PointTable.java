package tessera.formats.vectors;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Points;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.FileStore;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.OwnedTables;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** A table of input vectors, in the driver or on a worker. Every load is one step. */
public final class PointTable implements KernelInput {
  /** The rest of a worker's heap is for the job's other tables, its buffers and the collector. */
  private static final double HEAP_SHARE = 0.85;

  private static final int MAX_POINTS_IN_PARTITION = Integer.MAX_VALUE - 8;

  private final Points points;
  private final FileStore store;
  private final Map<Integer, Held> held = new ConcurrentHashMap<>();

  /** A partition that was read whole, what it was read from, and the checksum of those bytes. */
  private record Held(PointPartition partition, PointFiles input, int checksum) {}

  /**
   * What a load settles, and what workers are told.
   *
   * @param checksums of each partition's bytes; empty until a load has been recorded
   */
  public record Layout(PointFiles input, Map<Integer, Integer> checksums) {
    /** Rules out what a load that was never recorded left behind. */
    private boolean describes(int partition, Held held) {
      return input.equals(held.input) && Objects.equals(checksums.get(partition), held.checksum);
    }
  }

  /** What workers read, by partition. */
  public record Report(Map<Integer, Integer> checksums, Map<Integer, String> flaws) {}

  public PointTable(Points points, FileStore store) {
    this.points = points;
    this.store = store;
  }

  /** A partition that this worker owns, for a kernel that runs on the thread. */
  public Points.View view(int partition, TaskThread thread) {
    return Objects.requireNonNull(held.get(partition)).partition().view(thread);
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
    return held.values().stream().mapToLong(each -> each.partition().bytes()).sum();
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    Layout layout =
        recorded.isPresent()
            ? Wire.decode(Layout.class, recorded.get().layout())
            : new Layout(PointFiles.list(store, points), Map.of());
    PointFiles input = layout.input();
    refuseIfTooLarge(input, steps.placement());
    Report report =
        Wire.decode(Report.class, steps.run(Wire.encode(Layout.class, layout), Map.of()));
    if (!report.flaws().isEmpty()) {
      throw new BadInputException(new TreeMap<>(report.flaws()).firstEntry().getValue());
    }
    if (recorded.isPresent()) {
      return recorded.get();
    }
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("vectors", input.count());
    counts.put("dimensions", (long) input.dimensions());
    return new Loaded(counts, Wire.encode(Layout.class, new Layout(input, report.checksums())));
  }

  private void refuseIfTooLarge(PointFiles input, Placement placement) {
    long perPartition = Math.ceilDiv(input.count(), placement.partitions());
    for (int worker = 0; worker < placement.workers(); worker++) {
      Placement.Machine machine = placement.machines().get(worker);
      double needed =
          (double) perPartition * placement.partitionsOf(worker).length * input.bytesEach();
      double room = machine.heapBytes() * HEAP_SHARE;
      if (needed > room || perPartition > MAX_POINTS_IN_PARTITION) {
        throw new BadInputException(
            ("%s: %d vectors of %d dimensions do not fit in memory: a worker on %s would hold %d"
                    + " MiB of them and has room for %d; use more workers, or more memory in each")
                .formatted(
                    points.location(),
                    input.count(),
                    input.dimensions(),
                    machine.host(),
                    (long) needed >> 20,
                    (long) room >> 20));
      }
    }
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    Layout layout = Wire.decode(Layout.class, common);
    held.entrySet()
        .removeIf(
            entry ->
                !layout.describes(entry.getKey(), entry.getValue())
                    || placement.ownerOf(entry.getKey()) != worker);
    int[] missing =
        IntStream.of(placement.partitionsOf(worker)).filter(p -> !held.containsKey(p)).toArray();
    return new Reading(layout, placement.partitions(), missing);
  }

  /** One worker's reading of the partitions that it lacks. */
  private final class Reading implements Step {
    private final Layout layout;
    private final int partitions;
    private final int[] missing;
    private final Report report =
        new Report(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());

    Reading(Layout layout, int partitions, int[] missing) {
      this.layout = layout;
      this.partitions = partitions;
      this.missing = missing;
    }

    @Override
    public void send(TaskThreads threads) throws IOException {
      threads.forEach(missing.length, (thread, item) -> read(thread, missing[item]));
    }

    private void read(TaskThread thread, int index) throws IOException {
      PointFiles input = layout.input();
      long first = input.firstOf(index, partitions);
      int size = Math.toIntExact(input.firstOf(index + 1, partitions) - first);
      PointPartition partition = new PointPartition(input, first, size);
      PartitionReader reader = new PartitionReader(store, input, partition);
      Optional<String> flaw = reader.read(thread);
      if (layout.checksums().getOrDefault(index, reader.checksum()) != reader.checksum()) {
        throw PartitionReader.changed(points.location());
      }
      if (flaw.isPresent()) {
        report.flaws().put(index, flaw.get());
        return;
      }
      report.checksums().put(index, reader.checksum());
      held.put(index, new Held(partition, input, reader.checksum()));
    }

    @Override
    public byte[] finish(TaskThreads threads) {
      return Wire.encode(Report.class, report);
    }

    @Override
    public byte[] combine(byte[] one, byte[] other) {
      Report both = new Report(new TreeMap<>(), new TreeMap<>());
      for (byte[] encoded : List.of(one, other)) {
        Report part = Wire.decode(Report.class, encoded);
        both.checksums().putAll(part.checksums());
        both.flaws().putAll(part.flaws());
      }
      return Wire.encode(Report.class, both);
    }
  }
}
