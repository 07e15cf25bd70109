package tessera.core.stage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * One worker's splits of a table whose partitions are fixed lists of splits, as those of records,
 * vectors and values are. Each split is a task that runs on the owner of its partition. What the
 * table makes of it stays in the table's own form, so a new owner reads the split again.
 *
 * @param <T> what the table makes of a split
 */
public final class OwnedSplits<T> {
  private static final String KIND = "reading input";

  /**
   * What a load records.
   *
   * @param partitions each split's partition
   * @param description the table's own, for every worker
   */
  public record Layout(Scan.Fingerprint fingerprint, int[] partitions, byte[] description) {
    public byte[] encode() {
      return Wire.encode(Layout.class, this);
    }

    public static Layout decode(byte[] recorded) {
      return Wire.decode(Layout.class, recorded);
    }
  }

  /** What a first load settles. It has each split's {@link SplitRead.Outcome#report}. */
  public record Settled(Layout layout, long badRecords, List<byte[]> reports) {}

  sealed interface Command {
    record OfStages(byte[] command) implements Command {}

    /** Keep only the splits of your partitions, all of which you have read in this stage. */
    record Own(long stage, int[] partitions, byte[] description) implements Command {}
  }

  /** The stage's command. {@code listing} tells it from that of other splits. */
  record Reading(long listing, byte[] description) {}

  /** What a table makes of a split when it is loaded. */
  @FunctionalInterface
  public interface Reader<T> {
    Read<T> read(SplitRead split, TaskThread thread) throws IOException;
  }

  /** The table on a worker. */
  @FunctionalInterface
  public interface Table<T> {
    /** Makes ready for a step in which some splits may be read. */
    Reader<T> reader(byte[] description, Placement placement, int worker);

    /** Frees all that it has made of splits, since the input is now split otherwise. */
    default void clear() {}
  }

  /** A split's contents, and what reading it found. */
  public record Read<T>(T contents, SplitRead.Outcome outcome) {
    /** For a table that leaves the reading to its kernels. */
    public static <T> Read<T> deferred(T contents, SplitRead split) {
      return new Read<>(
          contents, new SplitRead.Outcome(split.checksum(), BadRecords.NONE, new byte[0]));
    }
  }

  /** A split that this worker has. */
  public static final class Held<T> {
    private final T contents;
    private volatile SplitRead read;

    private Held(SplitRead read, T contents) {
      this.read = read;
      this.contents = contents;
    }

    public Split split() {
      return read.split();
    }

    public T contents() {
      return contents;
    }

    /** Whether an earlier read found this checksum. */
    public boolean has(long checksum) {
      return read.checksum() == checksum;
    }

    /** Notes the checksum of a read, and throws if an earlier read found another. */
    public void verify(long checksum) {
      read.verify(checksum);
      read = new SplitRead(read.index(), read.input(), read.split(), checksum);
    }
  }

  private final Table<T> table;
  private final StageRunner runner;

  /** By position in the listing: one for each result that the runner has. */
  private final Map<Integer, Held<T>> read = new ConcurrentSkipListMap<>();

  /** The command of the stage that those are from. */
  private byte[] reading = {};

  private volatile Map<Integer, List<Held<T>>> byPartition = Map.of();
  private volatile byte[] description = {};

  /** Of the latest step. */
  private Function<byte[], Reader<T>> readers =
      _ ->
          (_, _) -> {
            throw new IllegalStateException("no step has begun");
          };

  public OwnedSplits(LocalFiles files, Table<T> table) {
    this.table = table;
    runner = new StageRunner(files);
    runner.define(KIND, (command, _) -> work(command));
  }

  /**
   * In the driver: loads a table whose load is not recorded yet.
   *
   * @param proposed a partition for each split, unless an earlier epoch has assigned them
   */
  public static Settled load(Steps steps, Scan scan, int[] proposed, byte[] description)
      throws IOException {
    Stages stages = stagesOf(steps);
    ScanStage splits = stageOf(stages, scan, description);
    long key = Stage.hash(splits.stage().identity(), steps.placement().partitions());
    int[] partitions = stages.decide("partitions", key, int[].class, () -> proposed);
    ScanStage.Found found =
        stages.decide(
            "contents",
            splits.stage().identity(),
            ScanStage.Found.class,
            () -> splits.read(stage -> place(stages, stage, partitions)));
    own(steps, stages, splits.verifiedBy(found.fingerprint()), partitions, description);
    return new Settled(
        new Layout(found.fingerprint(), partitions, description),
        found.badRecords(),
        found.reports());
  }

  /** In the driver: brings back what was lost of an earlier load. */
  public static void reload(Steps steps, Scan.Source source, Layout layout, String location)
      throws IOException {
    Scan scan = Scan.listAgain(source, layout.fingerprint, location);
    reload(steps, scan, layout.partitions, layout.description);
  }

  /** The same, from splits that have been {@link Scan#listAgain listed again}. */
  public static void reload(Steps steps, Scan scan, int[] partitions, byte[] description) {
    Stages stages = stagesOf(steps);
    own(steps, stages, stageOf(stages, scan, description), partitions, description);
  }

  /** The arguments are those of {@link tessera.core.step.InputTable#step}. */
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    return switch (Wire.decode(Command.class, common)) {
      case Command.OfStages(byte[] command) -> {
        readers = described -> table.reader(described, placement, worker);
        yield runner.step(placement, worker, command, own);
      }
      case Command.Own(long stage, int[] partitions, byte[] described) -> {
        IntPredicate owned =
            split -> split < partitions.length && placement.ownerOf(partitions[split]) == worker;
        runner.keepOnly(stage, owned);
        read.keySet().removeIf(split -> runner.result(stage, split).isEmpty());
        Map<Integer, List<Held<T>>> held = new HashMap<>();
        read.forEach(
            (split, each) ->
                held.computeIfAbsent(partitions[split], _ -> new ArrayList<>()).add(each));
        byPartition = held;
        description = described;
        yield Step.reporting(Boolean.class, true, Boolean::logicalAnd);
      }
    };
  }

  /** The {@link Layout#description}, once the table is loaded. */
  public byte[] description() {
    return description;
  }

  /** A partition's splits, in the order of the input. */
  public List<Held<T>> of(int partition) {
    return List.copyOf(byPartition.getOrDefault(partition, List.of()));
  }

  /** The contents of all this worker's splits. */
  public Stream<T> contents() {
    return read.values().stream().map(Held::contents);
  }

  private Work work(byte[] command) {
    if (!Arrays.equals(command, reading)) {
      runner.keepOnly(0, _ -> false);
      read.clear();
      byPartition = Map.of();
      table.clear();
      reading = command;
    }
    Reader<T> reader = readers.apply(Wire.decode(Reading.class, command).description);
    return ScanStage.work(
        task ->
            split -> {
              Read<T> made = reader.read(split, task.thread());
              Held<T> held = new Held<>(split, made.contents);
              held.verify(made.outcome.checksum());

              read.put(split.index(), held);
              return made.outcome;
            });
  }

  private static Stages stagesOf(Steps steps) {
    return new Stages(steps.wrapping(command -> encode(new Command.OfStages(command))));
  }

  private static ScanStage stageOf(Stages stages, Scan scan, byte[] description) {
    long listing =
        Stage.hash(
            Stage.hash(Scan.hashOfFiles(scan.splits()), scan.splitBytes()), scan.splits().size());
    byte[] command = Wire.encode(Reading.class, new Reading(listing, description));
    return ScanStage.again(stages, KIND, command, scan, scan.fingerprint());
  }

  private static void place(Stages stages, Stage splits, int[] partitions) {
    stages.place(splits.withoutCopies(), split -> stages.placement().ownerOf(partitions[split]));
  }

  private static void own(
      Steps steps, Stages stages, ScanStage splits, int[] partitions, byte[] description) {
    place(stages, splits.stage(), partitions);
    steps.run(
        encode(new Command.Own(splits.stage().identity(), partitions, description)), Map.of());
  }

  private static byte[] encode(Command command) {
    return Wire.encode(Command.class, command);
  }
}
