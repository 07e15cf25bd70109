package tessera.core.input;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Partitioner;
import tessera.core.spi.FileStore;
import tessera.internal.volume.Mounts;
import tessera.protocol.Fault;
import tessera.protocol.Placement;
import tessera.protocol.Since;

/**
 * One table's input, as the driver has listed it in splits. A load records only its fingerprint,
 * and lists it again if a split must be read again. The package {@code stage} has them read.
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

  /** Lists a table's files. */
  @FunctionalInterface
  public interface Source {
    /**
     * The splits of each of the table's inputs, such as its edges and its vertices. The same size
     * must give the same splits while the files are unchanged.
     */
    List<List<Split>> split(long splitBytes) throws IOException;

    /** See {@link Scan#changeTimesOf}. */
    default long changeTimes(List<Split> splits) throws IOException {
      return 0;
    }

    /** The same splits, whose files are watched in this store during their first read. */
    static Source watched(FileStore store, Source files) {
      return new Source() {
        @Override
        public List<List<Split>> split(long splitBytes) throws IOException {
          return files.split(splitBytes);
        }

        @Override
        public long changeTimes(List<Split> splits) throws IOException {
          return changeTimesOf(splits, store);
        }
      };
    }

    /** The same for splits that may each read any of these files, however small. */
    static Source watching(List<Split> files, FileStore store, Source splits) {
      return new Source() {
        @Override
        public List<List<Split>> split(long splitBytes) throws IOException {
          return splits.split(splitBytes);
        }

        @Override
        public long changeTimes(List<Split> listed) throws IOException {
          return changeTimesOfAll(files, store);
        }
      };
    }
  }

  /**
   * What a load records. The splits themselves are too many, so they are listed again if needed.
   *
   * @param files a hash of the files' names, sizes and versions
   * @param checksums of each split, or {@link SplitRead#UNKNOWN_CHECKSUM}
   * @param taskBytes adjacent splits are one task as long as they have no more together
   */
  public record Fingerprint(
      long splitBytes, long files, long[] checksums, @Since(9) long taskBytes) {
    public Fingerprint(long splitBytes, long files, long[] checksums) {
      this(splitBytes, files, checksums, 0);
    }
  }

  private final Source source;
  private final long splitBytes;
  private final List<Split> splits = new ArrayList<>();
  private final List<Integer> inputOfSplit = new ArrayList<>();
  private final long[] checksums;

  private Scan(Source source, long splitBytes) throws IOException {
    this.source = source;
    this.splitBytes = splitBytes;
    List<List<Split>> inputs = source.split(splitBytes);
    for (int input = 0; input < inputs.size(); input++) {
      for (Split split : inputs.get(input)) {
        splits.add(split);
        inputOfSplit.add(input);
      }
    }
    checksums = new long[splits.size()];
    Arrays.fill(checksums, SplitRead.UNKNOWN_CHECKSUM);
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
    if (splitBytes >= MAX_SPLIT_BYTES) {
      return large;
    }
    // The heap may not hold the splits of millions of files twice.
    large.splits.clear();
    return new Scan(source, splitBytes);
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
        hash += split.part().map(part -> Codec.STRING.hash(part.snapshot())).orElse(0L);
        hash = Partitioner.mix(hash + Codec.STRING.hash(split.location() + '\n' + split.version()));
      }
      hash += split.end() - split.start();
    }
    return hash;
  }

  /**
   * A hash of the ctimes of those local files that are not read at one go. Every edit moves a
   * ctime, even one that keeps size and modification time. So do {@code chmod} and a new hard link,
   * so a difference is only a reason to compare the contents.
   */
  public static long changeTimesOf(List<Split> splits, FileStore store) throws IOException {
    return hashOfChangeTimes(
        splits.stream().filter(split -> split.start() > 0 || split.end() >= MIN_SPLIT_BYTES),
        store);
  }

  /** The same, of all the local files. */
  public static long changeTimesOfAll(List<Split> splits, FileStore store) throws IOException {
    return hashOfChangeTimes(splits.stream(), store);
  }

  private static long hashOfChangeTimes(Stream<Split> splits, FileStore store) throws IOException {
    List<String> paths =
        splits
            .filter(Split::isLocal)
            .map(Split::location)
            .distinct()
            .map(location -> location.replaceFirst("^file:", ""))
            .toList();
    if (paths.isEmpty()) {
      return 0;
    }
    Mounts mounts = store.mounts();
    return store.askEach(paths, mounts::changeTimeOf).stream()
        .reduce(0L, (hash, time) -> Partitioner.mix(hash + time));
  }

  /** Its files' {@link #changeTimesOf}, as they are now. */
  public long changeTimes() throws IOException {
    return source.changeTimes(splits);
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
  public SplitRead taskOf(int split, long checksum) {
    return new SplitRead(split, inputOf(split), splits.get(split).forReader(), checksum);
  }

  /** It has checksums only if the input was listed again. */
  public Fingerprint fingerprint() {
    return new Fingerprint(splitBytes, hashOfFiles(splits), checksums.clone());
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

  private static long bytesOf(List<Split> splits) {
    return splits.stream().mapToLong(Split::bytes).sum();
  }
}
