package tessera.core.stage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.core.input.BadRecords;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitAssignment;
import tessera.core.input.SplitRead;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A stage whose tasks read the splits of an input: one each, or several adjacent ones if there are
 * very many. A split is read where it is stored if possible. Its first read settles its checksum
 * and counts its bad records, and any later read must find the same checksum.
 */
public final class ScanStage {
  /** More would not even out the threads any better, and each consumer reads from every task. */
  private static final int TASKS_PER_THREAD = 32;

  // A wide cluster has so many consumers that each would read a tiny piece of a task's result from
  // the disk. So tasks grow with each thread beyond a few, as long as every thread still gets some.
  private static final int FEW_THREADS = 32;
  private static final long TASK_BYTES_PER_THREAD = 1 << 20;
  private static final long LARGE_TASK_BYTES = 256 << 20;
  private static final int MIN_TASKS_PER_THREAD = 10;

  // Unless they would be tiny. Each costs a sample, and every consumer a piece, however small.
  private static final long SMALL_TASK_BYTES = 8 << 20;
  private static final int MIN_SMALL_TASKS_PER_THREAD = 2;

  /** A task is quicker on a machine whose cores and link are not all taken. */
  private static final int THREADS_PER_LATE_TASK = 2;

  /** Makes one task's result. */
  @FunctionalInterface
  public interface Reader {
    /** Called for each of its splits, in order. */
    SplitRead.Outcome read(SplitRead split) throws IOException;

    /** Returns the task's entry in {@link Found#summaries}. */
    default byte[] finish() throws IOException {
      return new byte[0];
    }
  }

  /**
   * What the first read of all splits found.
   *
   * @param reports each split's {@link SplitRead.Outcome#report}
   * @param summaries each task's
   */
  public record Found(
      Scan.Fingerprint fingerprint,
      long badRecords,
      List<byte[]> reports,
      List<byte[]> summaries) {}

  private record Sizes(long splitBytes, long taskBytes) {}

  private record Summary(List<SplitRead.Outcome> splits, byte[] own) {}

  private final Stages stages;
  private final Stage unlisted;
  private final Scan scan;
  private final Scan.Fingerprint fingerprint;
  private final boolean scattered;

  /** Each task's first split, and then the number of splits. */
  private final int[] starts;

  private final Stage stage;

  private ScanStage(
      Stages stages, Stage unlisted, Scan scan, Scan.Fingerprint fingerprint, boolean scattered) {
    this.scattered = scattered;
    this.stages = stages;
    this.unlisted = unlisted;
    this.scan = scan;
    this.fingerprint = fingerprint;
    starts = group(scan.splits(), fingerprint.taskBytes());
    SplitArguments arguments = SplitArguments.of(scan.splits());
    Stage listed =
        Stage.of(unlisted.kind, unlisted.command, starts.length - 1)
            .identifiedBy(fingerprint.splitBytes())
            .identifiedBy(fingerprint.taskBytes())
            .identifiedBy(Scan.hashOfFiles(scan.splits()))
            .withArguments(task -> arguments.encode(readsOf(task)))
            .sharing(arguments.shared())
            .withCosts(task -> bytesOf(splitsOf(task)))
            .storedIfSlow()
            .dealtBy(this::deal);
    for (Stage.Input input : unlisted.inputs) {
      listed = listed.reading(input.stage());
    }
    boolean settled =
        Arrays.stream(fingerprint.checksums())
            .noneMatch(each -> each == SplitRead.UNKNOWN_CHECKSUM);
    stage =
        settled
            ? listed.expecting(task -> digest(splitsOf(task).mapToLong(this::checksumOf)))
            : listed;
  }

  /** Lists an input whose load is not recorded yet. Every epoch gets the same tasks. */
  public static ScanStage first(Stages stages, String kind, byte[] command, Scan.Source source)
      throws IOException {
    Stage unlisted = Stage.of(kind, command, 0);
    List<Scan> listed = new ArrayList<>();
    Sizes sizes =
        stages.decide(
            "sizes of splits",
            unlisted.identity(),
            Sizes.class,
            () -> {
              listed.add(Scan.list(source, stages.placement()));
              LargeFile.adviceOn(listed.getFirst().splits(), stages.placement())
                  .ifPresent(advice -> stages.uneven(kind, advice));
              return sizesOf(listed.getFirst(), stages.placement());
            });
    Scan scan = listed.isEmpty() ? Scan.list(source, sizes.splitBytes) : listed.getFirst();
    Scan.Fingerprint unread = scan.fingerprint();
    return new ScanStage(
        stages,
        unlisted,
        scan,
        new Scan.Fingerprint(sizes.splitBytes, unread.files(), unread.checksums(), sizes.taskBytes),
        false);
  }

  /** Lists an input again for the same stage, or says that it has changed. */
  public static ScanStage again(
      Stages stages,
      String kind,
      byte[] command,
      Scan.Source source,
      Scan.Fingerprint recorded,
      String location)
      throws IOException {
    return again(stages, kind, command, Scan.listAgain(source, recorded, location), recorded);
  }

  /** The same, for an input that has been listed again already. */
  public static ScanStage again(
      Stages stages, String kind, byte[] command, Scan scan, Scan.Fingerprint recorded) {
    return new ScanStage(stages, Stage.of(kind, command, 0), scan, recorded, false);
  }

  /** The worker's side: each task gets a reader of its own. */
  public static Work work(Function<Task, Reader> readers) {
    return work(readers, _ -> {});
  }

  /** The same, and before each split it tells {@code expected} of one that should follow. */
  public static Work work(Function<Task, Reader> readers, Consumer<SplitRead> expected) {
    Map<ByteBuffer, SplitArguments> decoded = new ConcurrentHashMap<>();
    return task -> {
      SplitArguments arguments =
          decoded.computeIfAbsent(
              ByteBuffer.wrap(task.shared()), _ -> SplitArguments.sharing(task.shared()));
      Reader reader = readers.apply(task);
      List<SplitRead.Outcome> outcomes = new ArrayList<>();
      List<SplitRead> splits = arguments.decode(task.argument());
      for (SplitRead split : splits) {
        task.thread().checkAborted();
        splits.stream()
            .skip(outcomes.size() + 1L)
            .findFirst()
            .or(() -> task.foresee().map(argument -> arguments.decode(argument).getFirst()))
            .ifPresent(expected);
        outcomes.add(reader.read(split));
        split.verify(outcomes.getLast().checksum());
      }
      task.output().digest(digest(outcomes.stream().mapToLong(SplitRead.Outcome::checksum)));
      return Wire.encode(Summary.class, new Summary(outcomes, reader.finish()));
    };
  }

  public Scan scan() {
    return scan;
  }

  public Stage stage() {
    return stage;
  }

  /** The same scan with one more input, all of whose results every task may read. */
  public ScanStage reading(Stage input) {
    return new ScanStage(stages, unlisted.reading(input), scan, fingerprint, scattered);
  }

  /**
   * The same scan, for readers that gain nothing from adjacent splits. Adjacent files often lie on
   * the same few machines of a store, and those alone would have to serve all that a dead worker
   * had read. So each worker gets its tasks from all over the input, unless workers store it.
   */
  public ScanStage scattered() {
    return new ScanStage(stages, unlisted, scan, fingerprint, true);
  }

  /** The same tasks, told something else. */
  public ScanStage commanded(byte[] command) {
    return new ScanStage(
        stages, unlistedWith(unlisted.kind, command, 0), scan, fingerprint, scattered);
  }

  /**
   * Another kind of {@link #work} on a sample of the splits, which are spread evenly over the
   * input's bytes. Each is a task, and has no checksum.
   */
  public Stage sampled(String kind, byte[] command, int count) {
    List<Split> splits = scan.splits();
    long stride = Math.ceilDiv(bytes() + 1, count);
    IntStream.Builder chosen = IntStream.builder();
    long end = stride / 2;
    for (int split = 0; split < splits.size(); split++) {
      end += splits.get(split).bytes();
      if (end >= stride) {
        chosen.add(split);
        end %= stride;
      }
    }
    int[] sample = chosen.build().toArray();
    SplitArguments arguments = SplitArguments.of(splits);
    return unlistedWith(kind, command, sample.length)
        .identifiedBy(stage.identity())
        .withArguments(
            task ->
                arguments.encode(Stream.of(scan.taskOf(sample[task], SplitRead.UNKNOWN_CHECKSUM))))
        .sharing(arguments.shared());
  }

  /** About how many the splits have, once they are decompressed. */
  public long bytes() {
    return bytesOf(IntStream.range(0, scan.splits().size()));
  }

  private Stage unlistedWith(String kind, byte[] command, int tasks) {
    Stage other = Stage.of(kind, command, tasks);
    for (Stage.Input input : unlisted.inputs) {
      other = other.reading(input.stage());
    }
    return other;
  }

  /** Another kind of {@link #work} on the same splits. What it reads has no checksums. */
  public Stage alongside(String kind, byte[] command) {
    long[] unknown = new long[scan.splits().size()];
    Arrays.fill(unknown, SplitRead.UNKNOWN_CHECKSUM);
    var unread =
        new Scan.Fingerprint(
            fingerprint.splitBytes(), fingerprint.files(), unknown, fingerprint.taskBytes());
    return new ScanStage(stages, Stage.of(kind, command, 0), scan, unread, scattered).stage;
  }

  /**
   * Runs a stage from {@link #alongside} or {@link #sampled}, and gives what each task's reader
   * finished with.
   */
  public static List<byte[]> summariesOf(Stages stages, Stage alongside) {
    return stages.summaries(alongside).stream()
        .map(bytes -> Wire.decode(Summary.class, bytes).own)
        .toList();
  }

  /** A task's splits, by their positions in the {@link #scan}. */
  public IntStream splitsOf(int task) {
    return IntStream.range(starts[task], starts[task + 1]);
  }

  /** The same stage, once its checksums are settled. Only this one may be another's input. */
  public ScanStage verifiedBy(Scan.Fingerprint settled) {
    return new ScanStage(stages, unlisted, scan, settled, scattered);
  }

  /** Tells the user how much of an interrupted load is left. */
  private void noteHeld() {
    int[] holders = stages.holders(stage);
    int held =
        IntStream.range(0, holders.length)
            .map(task -> holders[task] == Stages.NOBODY ? 0 : starts[task + 1] - starts[task])
            .sum();
    if (held > 0) {
      stages.note(
          "workers still hold %d of the input's %d splits".formatted(held, scan.splits().size()));
    }
  }

  /** Has every split read, and tells of its bad records. It belongs in a decision. */
  public Found read() throws IOException {
    return read(_ -> {});
  }

  /** The same, and workers meanwhile collect so many cells: see {@link Stage#forwarding}. */
  public Found read(int cells) throws IOException {
    return read(_ -> {}, stage.forwarding(cells));
  }

  /**
   * The same, where {@code place} runs a stage's tasks on certain workers. If a file may have been
   * edited meanwhile, all is read once more, and must have the same checksums.
   */
  Found read(Consumer<Stage> place) throws IOException {
    return read(place, stage);
  }

  private Found read(Consumer<Stage> place, Stage first) throws IOException {
    long now = scan.changeTimes();
    long before =
        now == 0 ? 0 : stages.decide("change times", stage.identity(), Long.class, () -> now);
    noteHeld();
    place.accept(stage);
    Found found = collect(first);
    long after = scan.changeTimes();
    if (after != before) {
      Stage comparison = verifiedBy(found.fingerprint).stage.identifiedBy(after).withoutCopies();
      place.accept(comparison);
      stages.require(comparison);
      stages.drop(comparison);
    }
    return found;
  }

  private Found collect(Stage first) {
    long[] checksums = new long[scan.splits().size()];
    List<byte[]> reports = new ArrayList<>();
    List<byte[]> summaries = new ArrayList<>();
    BadRecords[] bad = {BadRecords.NONE};
    stages.forEachSummary(
        first,
        (bytes, _) -> {
          Summary summary = Wire.decode(Summary.class, bytes);
          summaries.add(summary.own);
          for (SplitRead.Outcome split : summary.splits) {
            checksums[reports.size()] = split.checksum();
            reports.add(split.report());
            bad[0] = split.badRecords().count() == 0 ? bad[0] : bad[0].with(split.badRecords());
          }
        });
    bad[0].check(scan.maxBadRecords());
    bad[0].report().forEach(stages::note);
    var settled =
        new Scan.Fingerprint(
            fingerprint.splitBytes(), fingerprint.files(), checksums, fingerprint.taskBytes());
    return new Found(settled, bad[0].count(), reports, summaries);
  }

  private static Sizes sizesOf(Scan scan, Placement placement) {
    long threads = placement.machines().stream().mapToInt(Placement.Machine::threads).sum();
    long bytes = scan.splits().stream().mapToLong(Split::bytes).sum();
    long wanted = Math.min(TASK_BYTES_PER_THREAD * (threads - FEW_THREADS), LARGE_TASK_BYTES);
    long share = bytes / threads;
    long most =
        Math.clamp(
            SMALL_TASK_BYTES, share / MIN_TASKS_PER_THREAD, share / MIN_SMALL_TASKS_PER_THREAD);
    return new Sizes(scan.splitBytes(), Math.clamp(wanted, share / TASKS_PER_THREAD, most));
  }

  private static int[] group(List<Split> splits, long taskBytes) {
    IntStream.Builder starts = IntStream.builder();
    long bytes = 0;
    for (int split = 0; split < splits.size(); split++) {
      long own = Math.max(1, splits.get(split).bytes());
      if (split == 0 || bytes + own > taskBytes) {
        starts.add(split);
        bytes = 0;
      }
      bytes += own;
    }
    return starts.add(splits.size()).build().toArray();
  }

  private static long digest(LongStream checksums) {
    return checksums.reduce(0, Stage::hash);
  }

  private long checksumOf(int split) {
    return fingerprint.checksums()[split];
  }

  private long bytesOf(IntStream splits) {
    return splits.mapToLong(split -> scan.splits().get(split).bytes()).sum();
  }

  private Stream<SplitRead> readsOf(int task) {
    return splitsOf(task).mapToObj(split -> scan.taskOf(split, checksumOf(split)));
  }

  /** Text costs more to send than to parse, so only a compressed task leaves its holders. */
  private List<Stage.Offer> deal(int[] tasks, Placement placement) {
    boolean shuffled = scattered && isStoredElsewhere(placement);
    List<Integer> order =
        IntStream.range(0, tasks.length)
            .boxed()
            .sorted(Comparator.comparingLong(i -> shuffled ? Stage.hash(0, tasks[i]) : i))
            .toList();
    List<Split> joined = order.stream().map(i -> joined(tasks[i])).toList();
    int[] readers = readersOf(tasks.length, placement);
    List<Placement.Machine> machines =
        Arrays.stream(readers).mapToObj(placement.machines()::get).toList();
    SplitAssignment assignment = SplitAssignment.ofSome(joined, bytes(), machines);
    Stage.Offer[] offers = new Stage.Offer[tasks.length];
    for (int place = 0; place < tasks.length; place++) {
      int reader = readers[assignment.readerOf[place]];
      int[] holders = assignment.holders[place];
      boolean travels =
          joined.get(place).isCompressed()
              || Arrays.stream(holders).allMatch(each -> each == reader);
      offers[order.get(place)] = new Stage.Offer(reader, holders, travels, place);
    }
    return List.of(offers);
  }

  /**
   * The workers that are to share so many tasks: all, unless any of them can read any split, and
   * the tasks are too few to occupy them. The job then waits for a single task's time, so those
   * take them that have read fastest, and none whose code is still cold.
   */
  private int[] readersOf(int tasks, Placement placement) {
    int[] all = IntStream.range(0, placement.workers()).toArray();
    if (tasks == stage.tasks() || isStoredOnAny(placement)) {
      return all;
    }
    double[] speeds = stages.speeds(stage);
    IntStream.Builder chosen = IntStream.builder();
    long threads = 0;
    for (int worker :
        Arrays.stream(stages.holders(stage))
            .filter(each -> each != Stages.NOBODY)
            .distinct()
            .boxed()
            .sorted(Comparator.comparingDouble(each -> -speeds[each]))
            .toList()) {
      if (threads < (long) THREADS_PER_LATE_TASK * tasks) {
        chosen.add(worker);
        threads += placement.machines().get(worker).threads();
      }
    }
    return threads < tasks ? all : chosen.build().sorted().toArray();
  }

  /** Whether the splits say where they are, and none is on a worker's machine. */
  private boolean isStoredElsewhere(Placement placement) {
    return scan.splits().stream().anyMatch(each -> !each.hosts().isEmpty())
        && !isStoredOnAny(placement);
  }

  private boolean isStoredOnAny(Placement placement) {
    Set<String> hosts =
        scan.splits().stream().flatMap(each -> each.hosts().stream()).collect(Collectors.toSet());
    return placement.machines().stream().anyMatch(each -> hosts.contains(each.host()));
  }

  /** One split of the task's size, which lies where its middle one does. */
  private Split joined(int task) {
    Split middle = scan.splits().get((starts[task] + starts[task + 1]) / 2);
    long stored =
        splitsOf(task)
            .mapToObj(scan.splits()::get)
            .mapToLong(each -> each.end() - each.start())
            .sum();
    return new Split(middle.location(), 0, stored, bytesOf(splitsOf(task)), "", middle.hosts());
  }
}
