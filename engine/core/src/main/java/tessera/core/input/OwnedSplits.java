package tessera.core.input;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import tessera.core.input.ScanStep.Outcome;
import tessera.core.input.ScanStep.Task;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Wire;

/**
 * One worker's splits of a table whose partitions are fixed lists of splits, as those of records,
 * vectors and values are. Every load is one step, in which each worker is given all the splits of
 * its partitions, and reads those that it lacks.
 *
 * @param <T> what the table makes of a split
 */
public final class OwnedSplits<T> {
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

  record Command(boolean recorded, int[] partitions, byte[] description) {}

  /** What a table makes of a split when it is loaded. */
  @FunctionalInterface
  public interface Reader<T> {
    Read<T> read(Task task, TaskThread thread) throws IOException;
  }

  /** A split's contents, and what reading it found. */
  public record Read<T>(T contents, Outcome outcome) {
    /** For a table that leaves the reading to its kernels. */
    public static <T> Read<T> deferred(T contents) {
      return new Read<>(
          contents, new Outcome(ScanStep.UNKNOWN_CHECKSUM, BadRecords.NONE, new byte[0]));
    }
  }

  /** A split that this worker has. */
  public static final class Held<T> {
    private final T contents;
    private volatile Task task;

    private Held(Task task, T contents) {
      this.task = task;
      this.contents = contents;
    }

    public Split split() {
      return task.split();
    }

    public T contents() {
      return contents;
    }

    /** Notes the checksum of a read, and throws if an earlier read found another. */
    public void verify(long checksum) {
      task.verify(checksum);
      task = new Task(task.index(), task.input(), task.split(), checksum);
    }
  }

  /** By partition, and then by position in the listing. */
  private volatile Map<Integer, Map<Integer, Held<T>>> held = Map.of();

  /** In the driver: loads a table for the first time. */
  public static Scan.Result load(Steps steps, Scan scan, int[] partitions, byte[] description) {
    Command command = new Command(false, partitions, description);
    return scan.readAtOwners(steps, Wire.encode(Command.class, command), partitions);
  }

  /** In the driver: brings back what was lost of an earlier load. */
  public static void reload(Steps steps, Scan.Source source, Layout layout, String location)
      throws IOException {
    Scan scan = Scan.listAgain(source, layout.fingerprint, location);
    reload(steps, scan, layout.partitions, layout.description);
  }

  /** The same, from splits that have been {@link Scan#listAgain listed again}. */
  public static void reload(Steps steps, Scan scan, int[] partitions, byte[] description) {
    Command command = new Command(true, partitions, description);
    scan.readAtOwners(steps, Wire.encode(Command.class, command), partitions);
  }

  /** The {@link Layout#description} in a step's command. */
  public static byte[] descriptionIn(byte[] common) {
    return Wire.decode(Command.class, common).description;
  }

  /** A worker's part in a load. If it is aborted, the worker keeps what it had before. */
  public Step step(int worker, byte[] common, byte[] own, Reader<T> reader) {
    Command command = Wire.decode(Command.class, common);
    Map<Integer, Map<Integer, Held<T>>> before = command.recorded ? held : Map.of();
    Map<Integer, Map<Integer, Held<T>>> after = new ConcurrentHashMap<>();
    return new ScanStep(worker, own) {
      @Override
      protected Outcome read(Task task, TaskThread thread) throws IOException {
        int partition = command.partitions[task.index()];
        Held<T> split = before.getOrDefault(partition, Map.of()).get(task.index());
        Outcome outcome = new Outcome(task.checksum(), BadRecords.NONE, new byte[0]);
        if (split == null || !isSame(split.task, task)) {
          Read<T> read = reader.read(task, thread);
          split = new Held<>(task, read.contents);
          if (read.outcome.checksum() != UNKNOWN_CHECKSUM) {
            split.verify(read.outcome.checksum());
            outcome = read.outcome;
          }
        }
        after
            .computeIfAbsent(partition, _ -> new ConcurrentSkipListMap<>())
            .put(task.index(), split);
        return outcome;
      }

      @Override
      protected byte[] complete(TaskThreads threads) {
        held = after;
        return new byte[0];
      }
    };
  }

  /** A partition's splits, in the order of the input. */
  public List<Held<T>> of(int partition) {
    return List.copyOf(held.getOrDefault(partition, Map.of()).values());
  }

  /** The contents of all this worker's splits. */
  public Stream<T> contents() {
    return held.values().stream().flatMap(splits -> splits.values().stream()).map(Held::contents);
  }

  /** Rules out what a load that was never recorded left behind. */
  private static boolean isSame(Task held, Task wanted) {
    return held.split().equals(wanted.split())
        && (wanted.isFirstRead() || held.checksum() == wanted.checksum());
  }
}
