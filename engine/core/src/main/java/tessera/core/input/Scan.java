package tessera.core.input;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Partitioner;
import tessera.core.step.Steps;
import tessera.protocol.Fault;
import tessera.protocol.Placement;
import tessera.protocol.Since;
import tessera.protocol.Wire;

/**
 * The reading of one table's input, as the driver directs it.
 *
 * <pre>
 * the first load:  list, read every split, record the fingerprint
 * after a fault:   list again, compare the fingerprint, read the splits that are needed
 * </pre>
 *
 * <p>Each read is one step, in which every worker runs a {@link ScanStep}. The first read of a
 * split settles its checksum and counts its bad records. Any later read must find the same
 * checksum.
 */
public final class Scan {
  public static final long MAX_SPLIT_BYTES = 32 << 20;

  private static final long MIN_SPLIT_BYTES = 1 << 20;

  /** Enough for threads and partitions to come out even, whatever the sizes of the files. */
  private static final int SPLITS_EACH = 8;

  /** Each split is reported and recorded, so a larger input gets larger splits, and not more. */
  private static final int MANY_SPLITS = 1 << 17;

  /** The same for a partition, which is lower because it bears the excess in every round. */
  private static final double MAX_PARTITION_SHARES = 1.25;

  /** A shorter read shows mostly how soon a JVM was warm, and not how fast its machine is. */
  private static final double MIN_TIMED_NANOS = 5e9;

  /** Lists a table's files. */
  @FunctionalInterface
  public interface Source {
    /**
     * The splits of each of the table's inputs, such as its edges and its vertices. The same size
     * must give the same splits while the files are unchanged.
     */
    List<List<Split>> split(long splitBytes) throws IOException;
  }

  /**
   * What a load records. The splits themselves are too many, so they are listed again if needed.
   *
   * @param files a hash of the files' names, sizes and versions
   * @param checksums of each split, or {@link ScanStep#UNKNOWN_CHECKSUM}
   * @param taskBytes adjacent splits are one task as long as they have no more together
   */
  public record Fingerprint(
      long splitBytes, long files, long[] checksums, @Since(9) long taskBytes) {
    public Fingerprint(long splitBytes, long files, long[] checksums) {
      this(splitBytes, files, checksums, 0);
    }
  }

  /** Who read a split, and its {@link ScanStep.Outcome#report}. */
  public record SplitResult(int split, int worker, byte[] report) {}

  /**
   * What one read found.
   *
   * @param splits in the order of the listing
   * @param workers each one's {@link ScanStep#complete report}
   * @param speeds how fast a thread of each worker read, where 1 is the median or unknown
   */
  public record Result(List<SplitResult> splits, List<byte[]> workers, double[] speeds) {}

  private final long splitBytes;
  private final List<Split> splits = new ArrayList<>();
  private final List<Integer> inputOfSplit = new ArrayList<>();
  private final long[] checksums;
  private BadRecords badRecords = BadRecords.NONE;

  private Scan(Source source, long splitBytes) throws IOException {
    this.splitBytes = splitBytes;
    List<List<Split>> inputs = source.split(splitBytes);
    for (int input = 0; input < inputs.size(); input++) {
      for (Split split : inputs.get(input)) {
        splits.add(split);
        inputOfSplit.add(input);
      }
    }
    checksums = new long[splits.size()];
    Arrays.fill(checksums, ScanStep.UNKNOWN_CHECKSUM);
  }

  /** Lists an input for the first time, in splits that give every thread several. */
  public static Scan list(Source source, Placement placement) throws IOException {
    int threads = placement.machines().stream().mapToInt(Placement.Machine::threads).sum();
    Scan usual = list(source, threads, MIN_SPLIT_BYTES);
    long splitBytes = bytesOf(usual.splits) / MANY_SPLITS;
    return splitBytes > MAX_SPLIT_BYTES ? new Scan(source, splitBytes) : usual;
  }

  /** Lists an input in splits of a given size. */
  public static Scan list(Source source, long splitBytes) throws IOException {
    return new Scan(source, splitBytes);
  }

  /** The same, for so many threads or partitions, and with another lower limit on the size. */
  public static Scan list(Source source, int readers, long minSplitBytes) throws IOException {
    Scan large = new Scan(source, MAX_SPLIT_BYTES);
    long even = Math.ceilDiv(bytesOf(large.splits), (long) SPLITS_EACH * readers);
    long splitBytes = Math.max(even, minSplitBytes);
    return splitBytes >= MAX_SPLIT_BYTES ? large : new Scan(source, splitBytes);
  }

  /** Lists an input in the same splits as an earlier load, or says that it has changed. */
  public static Scan listAgain(Source source, Fingerprint recorded, String location)
      throws IOException {
    Scan scan = new Scan(source, recorded.splitBytes);
    if (hashOfFiles(scan.splits) != recorded.files
        || scan.splits.size() != recorded.checksums.length) {
      throw changed(location);
    }
    System.arraycopy(recorded.checksums, 0, scan.checksums, 0, scan.checksums.length);
    return scan;
  }

  /** The error for an input, or one file of it, that is not as it was when the job began. */
  public static BadInputException changed(String location) {
    return new BadInputException(
        location
            + ": the input changed after the job started; put it back and resume the job, or run the job again");
  }

  /**
   * The error for a file that was listed and that this machine cannot find. The leader allows that
   * the machine may lack a mount.
   */
  public static BadInputException missing(String location) {
    return new Fault.MissingFile()
        .tag(
            new BadInputException(
                location + ": no such file; the input changed after the job started"));
  }

  /** Depends neither on how the files were split, nor on where the store keeps their replicas. */
  public static long hashOfFiles(List<Split> splits) {
    long hash = 0;
    String version = "";
    for (Split split : splits) {
      // A split of a saved graph has a version of its own.
      if (split.start() == 0 || !split.version().equals(version)) {
        version = split.version();
        hash = Partitioner.mix(hash + Codec.STRING.hash(split.location() + '\n' + split.version()));
      }
      hash += split.end() - split.start();
    }
    return hash;
  }

  /** Those of all the inputs, in order. A split's number is its position here. */
  public List<Split> splits() {
    return splits;
  }

  /** Which of the source's inputs a split belongs to. */
  public int inputOf(int split) {
    return inputOfSplit.get(split);
  }

  public long splitBytes() {
    return splitBytes;
  }

  /** The most that the settings of any split allow. */
  public long maxBadRecords() {
    return splits.stream().mapToLong(split -> split.settings().maxBadRecords()).max().orElse(0);
  }

  /** What the reader of a split is told. */
  public ScanStep.Task taskOf(int split, long checksum) {
    return new ScanStep.Task(split, inputOf(split), splits.get(split).forReader(), checksum);
  }

  /** With the checksums of the splits that have been read so far. */
  public Fingerprint fingerprint() {
    return new Fingerprint(splitBytes, hashOfFiles(splits), checksums.clone());
  }

  /** Those in the splits that this scan was the first to read. */
  public BadRecords badRecords() {
    return badRecords;
  }

  /**
   * Has every split read exactly once. The command must make each worker run a {@link ScanStep}.
   */
  public Result read(Steps steps, byte[] command) {
    return read(steps, command, IntStream.range(0, splits.size()).toArray());
  }

  /** The same for some splits, ascending. Each is read by whichever worker claims it first. */
  public Result read(Steps steps, byte[] command, int[] wanted) {
    List<Split> chosen = Arrays.stream(wanted).mapToObj(splits::get).toList();
    SplitAssignment assignment = SplitAssignment.ofSome(chosen, bytesOf(splits), steps.placement());
    return run(steps, command, wanted, assignment.readerOf, assignment.holders);
  }

  /**
   * A partition for each split: in even shares, and owned where the split is stored if possible.
   */
  public int[] assignToPartitions(Placement placement) {
    double maxBytes = MAX_PARTITION_SHARES * bytesOf(splits);
    return new SplitAssignment(splits, SplitAssignment.partitionsOf(placement), maxBytes).readerOf;
  }

  /** The same for an input with exactly one split for each partition. */
  public int[] matchToPartitions(Placement placement) {
    return SplitAssignment.oneEach(splits, SplitAssignment.partitionsOf(placement));
  }

  /** Has every split read by the owner of its partition. */
  public Result readAtOwners(Steps steps, byte[] command, int[] partitionOfSplit) {
    int[] owners = Arrays.stream(partitionOfSplit).map(steps.placement()::ownerOf).toArray();
    return run(steps, command, IntStream.range(0, splits.size()).toArray(), owners, new int[0][]);
  }

  private Result run(Steps steps, byte[] command, int[] wanted, int[] readers, int[][] holders) {
    List<ScanStep.Task> tasks =
        Arrays.stream(wanted).mapToObj(i -> taskOf(i, checksums[i])).toList();
    Map<Integer, byte[]> shares = SplitQueue.shares(tasks, readers, holders, steps.placement());
    ScanStep.Report report = Wire.decode(ScanStep.Report.class, steps.run(command, shares));
    List<ScanStep.Done> reads = new ArrayList<>(report.splits());
    for (ScanStep.Report last = report; last.end() != ScanStep.Report.WHOLE; ) {
      byte[] position = Wire.encode(Integer.class, last.end());
      last = Wire.decode(ScanStep.Report.class, steps.continueReport(position));
      reads.addAll(last.splits());
    }

    List<SplitResult> results = new ArrayList<>();
    BadRecords found = BadRecords.NONE;
    for (ScanStep.Done done : reads) {
      if (checksums[done.split()] == ScanStep.UNKNOWN_CHECKSUM) {
        checksums[done.split()] = done.outcome().checksum();
        found = found.with(done.outcome().badRecords());
      }
      results.add(new SplitResult(done.split(), done.worker(), done.outcome().report()));
    }
    results.sort(Comparator.comparingInt(SplitResult::split));

    if (!Arrays.equals(wanted, results.stream().mapToInt(SplitResult::split).toArray())) {
      throw new IllegalStateException("a split was not read exactly once");
    }
    badRecords = badRecords.with(found);
    badRecords.check(maxBadRecords());
    found.report().forEach(steps::note);
    List<byte[]> reports = List.copyOf(new TreeMap<>(report.workers()).values());
    return new Result(results, reports, speeds(reads, steps.placement()));
  }

  private double[] speeds(List<ScanStep.Done> reads, Placement placement) {
    double[] bytes = new double[placement.workers()];
    double[] nanos = new double[bytes.length];
    for (ScanStep.Done done : reads) {
      bytes[done.worker()] += splits.get(done.split()).bytes();
      nanos[done.worker()] += done.nanos();
    }
    int[] timed =
        IntStream.range(0, bytes.length)
            .filter(
                each -> nanos[each] >= MIN_TIMED_NANOS * placement.machines().get(each).threads())
            .toArray();
    double[] sorted = Arrays.stream(timed).mapToDouble(w -> bytes[w] / nanos[w]).sorted().toArray();
    double[] speeds = new double[bytes.length];
    Arrays.fill(speeds, 1);
    for (int worker : timed) {
      speeds[worker] = bytes[worker] / nanos[worker] / sorted[sorted.length / 2];
    }
    return speeds;
  }

  private static long bytesOf(List<Split> splits) {
    return splits.stream().mapToLong(Split::bytes).sum();
  }
}
