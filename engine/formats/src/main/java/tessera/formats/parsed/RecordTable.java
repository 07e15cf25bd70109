package tessera.formats.parsed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Partitioner;
import tessera.api.Records;
import tessera.core.input.BadRecords;
import tessera.core.input.Split;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.spi.FileStore;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.OwnedTables;
import tessera.formats.records.RecordFiles;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A table of parsed records, in the driver or on a worker. Every load is one step, which tells each
 * worker the splits of its partitions. What the worker does then depends on the table:
 *
 * <ul>
 *   <li>Cached: it parses and holds the partitions that it lacks.
 *   <li>Scanned, with bad records allowed: the first load parses everything and holds nothing,
 *       since the limit is on the whole input.
 *   <li>Scanned otherwise: nothing. The first bad record fails the kernel that meets it.
 * </ul>
 */
public final class RecordTable<T> implements KernelInput {
  static final long LARGEST_SPLIT_BYTES = 32 << 20;

  private static final long SMALLEST_SPLIT_BYTES = 1 << 10;

  /** Enough for partitions to come out even, whatever the sizes of the files. */
  private static final int SPLITS_PER_PARTITION = 8;

  private final Records<T> records;
  private final RecordFiles files;

  // On a worker, by partition.
  private final Map<Integer, List<Split>> splitsOf = new ConcurrentHashMap<>();
  private final Map<Integer, Long> checksums = new ConcurrentHashMap<>();
  private final Map<Integer, EncodedRecords<T>> cached = new ConcurrentHashMap<>();

  /** On a worker, once the table is loaded. */
  private volatile Listing listing = new Listing(0, 0);

  /** What every worker is told, so that it can list all the splits itself and check the list. */
  public record Listing(long splitBytes, long hash) {}

  /**
   * What a load settles. The splits themselves are too many to record, so each epoch lists them.
   *
   * @param listing a hash of the splits and the versions of their files
   * @param partitions each split's partition
   * @param checksums of each partition's bytes, if the load read them
   */
  public record Layout(
      long splitBytes, long listing, int[] partitions, Map<Integer, Long> checksums) {}

  /**
   * What one worker is told.
   *
   * @param recorded whether an earlier load was recorded, so that what is held may be kept
   * @param splits those of each of its partitions
   */
  public record Command(
      boolean recorded, Map<Integer, List<Split>> splits, Map<Integer, Long> checksums) {}

  /** What workers read. The checksums are by partition. */
  public record Report(long records, BadRecords badRecords, Map<Integer, Long> checksums) {
    private static final Report NONE = new Report(0, BadRecords.NONE, Map.of());

    private Report with(Report other) {
      Map<Integer, Long> both = new TreeMap<>(checksums);
      both.putAll(other.checksums);
      return new Report(records + other.records, badRecords.with(other.badRecords), both);
    }
  }

  public RecordTable(Records<T> records, FileStore store) {
    this.records = records;
    files = new RecordFiles(store);
  }

  @Override
  public String name() {
    return records.name();
  }

  @Override
  public long bytes() {
    return cached.values().stream().mapToLong(EncodedRecords::bytes).sum();
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    if (recorded.isPresent()) {
      Layout layout = Wire.decode(Layout.class, recorded.get().layout());
      distribute(steps, listAgain(new Listing(layout.splitBytes, layout.listing)), layout, true);
      return recorded.get();
    }
    List<Split> splits = split(LARGEST_SPLIT_BYTES);
    long wanted = (long) SPLITS_PER_PARTITION * steps.placement().partitions();
    long even = Math.ceilDiv(splits.stream().mapToLong(Split::bytes).sum(), wanted);
    long splitBytes = Math.clamp(even, SMALLEST_SPLIT_BYTES, LARGEST_SPLIT_BYTES);
    if (splitBytes < LARGEST_SPLIT_BYTES) {
      splits = split(splitBytes);
    }
    long hash = hash(splits);
    int[] partitions = SplitPlacement.assign(splits, steps.placement());
    Report report =
        distribute(steps, splits, new Layout(splitBytes, hash, partitions, Map.of()), false);
    report.badRecords.check(records.source().files().maxBadRecords());
    report.badRecords.report().forEach(steps::note);

    Map<String, Long> counts = sizesOf(splits);
    if (isReadByFirstLoad()) {
      counts.put("records", report.records);
      counts.put("bad_records", report.badRecords.count());
    }
    Layout layout = new Layout(splitBytes, hash, partitions, report.checksums);
    return new Loaded(counts, Wire.encode(Layout.class, layout));
  }

  /** The counts that are known without opening a file. */
  static Map<String, Long> sizesOf(List<Split> splits) {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("files", splits.stream().filter(split -> split.start() == 0).count());
    counts.put("file_bytes", splits.stream().mapToLong(each -> each.end() - each.start()).sum());
    return counts;
  }

  private boolean isReadByFirstLoad() {
    return records.cached().isPresent() || records.source().files().maxBadRecords() > 0;
  }

  private List<Split> split(long splitBytes) throws IOException {
    return files.split(records.source().files(), splitBytes);
  }

  private List<Split> listAgain(Listing earlier) throws IOException {
    List<Split> splits = split(earlier.splitBytes);
    if (hash(splits) != earlier.hash) {
      throw changed();
    }
    return splits;
  }

  /** Leaves out the hosts, which change when the store moves its replicas. */
  private static long hash(List<Split> splits) {
    long hash = 0;
    for (Split split : splits) {
      hash = Partitioner.mix(hash + Codec.STRING.hash(split.location() + "\n" + split.version()));
      hash = Partitioner.mix(hash + split.end());
    }
    return hash;
  }

  private static Report distribute(
      Steps steps, List<Split> splits, Layout layout, boolean recorded) {
    Placement placement = steps.placement();
    List<Command> commands = new ArrayList<>();
    for (int worker = 0; worker < placement.workers(); worker++) {
      commands.add(new Command(recorded, new TreeMap<>(), new TreeMap<>()));
    }
    for (int index = 0; index < splits.size(); index++) {
      int partition = layout.partitions[index];
      Map<Integer, List<Split>> own = commands.get(placement.ownerOf(partition)).splits;
      own.computeIfAbsent(partition, _ -> new ArrayList<>()).add(splits.get(index));
    }
    layout.checksums.forEach(
        (partition, sum) ->
            commands.get(placement.ownerOf(partition)).checksums.put(partition, sum));
    Map<Integer, byte[]> encoded = new HashMap<>();
    commands.forEach(command -> encoded.put(encoded.size(), Wire.encode(Command.class, command)));
    byte[] common = Wire.encode(Listing.class, new Listing(layout.splitBytes, layout.listing));
    return Wire.decode(Report.class, steps.run(common, encoded));
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    Command command = Wire.decode(Command.class, own);
    listing = Wire.decode(Listing.class, common);
    cached.keySet().removeIf(partition -> !isCurrent(partition, command));
    if (!command.recorded) {
      checksums.clear();
    }
    checksums.putAll(command.checksums);
    splitsOf.clear();
    splitsOf.putAll(command.splits);
    boolean reads = command.recorded ? records.cached().isPresent() : isReadByFirstLoad();
    return new ReadStep(
        command.splits.keySet().stream()
            .filter(partition -> reads && !cached.containsKey(partition))
            .toList());
  }

  /** False for a partition that has moved, and for what an unrecorded load left behind. */
  private boolean isCurrent(int partition, Command command) {
    return command.recorded
        && command.splits.containsKey(partition)
        && hash(command.splits.get(partition)) == hash(splitsOf.getOrDefault(partition, List.of()))
        && Objects.equals(command.checksums.get(partition), checksums.get(partition));
  }

  /** Parses one partition, and refuses it if its bytes differ from those of an earlier read. */
  private Report read(int partition, TaskThread thread, Consumer<? super T> visitor)
      throws IOException {
    long[] count = {0};
    Consumer<T> counting =
        record -> {
          count[0]++;
          visitor.accept(record);
        };
    BadRecords bad = BadRecords.NONE;
    long checksum = 0;
    for (Split split : splitsOf.getOrDefault(partition, List.of())) {
      thread.checkAborted();
      RecordFiles.Result result =
          files.read(split, new ParsingSink<>(records.source(), thread::checkAborted, counting));
      bad = bad.with(result.badRecords());
      checksum = Partitioner.mix(checksum) + result.checksum();
    }
    Long earlier = checksums.putIfAbsent(partition, checksum);
    if (earlier != null && earlier != checksum) {
      throw changed();
    }
    return new Report(count[0], bad, Map.of(partition, checksum));
  }

  private BadInputException changed() {
    return new BadInputException(
        records.source().files().name()
            + ": the input changed after the job started; run the job again");
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return run -> (Records.View<T>) visitor -> visit(run, visitor);
  }

  private void visit(KernelRun run, Consumer<? super T> visitor) {
    run.checkRunning();
    EncodedRecords<T> held = cached.get(run.partition());
    if (held != null) {
      held.forEach(run.thread()::checkAborted, visitor);
      return;
    }
    readInKernel(run, () -> read(run.partition(), run.thread(), visitor));
  }

  @Override
  public void scanAll(KernelRun run, Consumer<Object> visitor) {
    readInKernel(
        run,
        () -> {
          for (Split split : listAgain(listing)) {
            run.thread().checkAborted();
            files.read(
                split,
                new ParsingSink<>(records.source(), run.thread()::checkAborted, visitor::accept));
          }
        });
  }

  @FunctionalInterface
  private interface Reading {
    void run() throws IOException;
  }

  /** A failure ends the round even if the kernel catches it, since it has missed some records. */
  private static void readInKernel(KernelRun run, Reading reading) {
    try {
      reading.run();
    } catch (IOException e) {
      throw run.failInput(new UncheckedIOException(e));
    } catch (BadInputException e) {
      throw run.failInput(e);
    }
  }

  /** One worker's reading of some partitions. */
  private final class ReadStep implements Step {
    private final List<Integer> partitions;
    private final AtomicReference<Report> report = new AtomicReference<>(Report.NONE);

    ReadStep(List<Integer> partitions) {
      this.partitions = partitions;
    }

    @Override
    public void send(TaskThreads threads) throws IOException {
      threads.forEach(
          partitions.size(),
          (thread, item) ->
              report.accumulateAndGet(load(partitions.get(item), thread), Report::with));
    }

    private Report load(int partition, TaskThread thread) throws IOException {
      if (records.cached().isEmpty()) {
        return read(partition, thread, _ -> {});
      }
      EncodedRecords<T> held = new EncodedRecords<>(records.cached().get());
      Report found = read(partition, thread, held::add);
      held.finish();
      cached.put(partition, held);
      return found;
    }

    @Override
    public byte[] finish(TaskThreads threads) {
      return Wire.encode(Report.class, Objects.requireNonNull(report.get()));
    }

    @Override
    public byte[] combine(byte[] one, byte[] other) {
      return Wire.encode(
          Report.class, Wire.decode(Report.class, one).with(Wire.decode(Report.class, other)));
    }
  }
}
