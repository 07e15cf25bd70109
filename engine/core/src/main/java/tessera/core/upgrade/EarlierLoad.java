package tessera.core.upgrade;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.Codec;
import tessera.api.Partitioner;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.spi.InputRules;
import tessera.core.stage.OwnedSplits;
import tessera.core.step.InputTable.Loaded;

/**
 * How format 5 or 8 loaded one input table of a serving job, which is to be parsed once more and
 * then saved. Its files are known by the best that was recorded: digests of their content, else a
 * hash of their names and versions, else checksums of their splits. Used on the driver's task.
 */
public final class EarlierLoad {
  /** The counts that programs can ask for, which depend on the input alone. */
  private static final List<String> SIZES =
      List.of("vertices", "edges", "records", "vectors", "dimensions");

  private final Loaded loaded;
  private final InputRules rules;
  private final DigestedFiles files;

  EarlierLoad(Loaded loaded, InputRules rules, DigestedFiles files) {
    this.loaded = loaded;
    this.rules = rules;
    this.files = files;
  }

  public Loaded loaded() {
    return loaded;
  }

  public InputRules rules() {
    return rules;
  }

  /** The layout of a table of {@link OwnedSplits}; empty if it is that of build ab46c19e. */
  public Optional<OwnedSplits.Layout> ownedSplits() {
    byte[] bytes = loaded.layout();
    // The later builds put a zero first, with which no such layout began.
    return bytes[0] == 0
        ? Optional.of(OwnedSplits.Layout.decode(Arrays.copyOfRange(bytes, 1, bytes.length)))
        : Optional.empty();
  }

  /** What a table that is to be loaded again from this layout takes for its record. */
  public Optional<Loaded> withLayout(OwnedSplits.Layout layout) {
    return Optional.of(new Loaded(loaded.counts(), layout.encode(), loaded.sizes()));
  }

  /**
   * The splits with the versions under which they were first read, as far as digests show those.
   * Throws if a digest shows that a file has changed.
   */
  public List<Split> asFirstListed(List<Split> splits) {
    files.verify(filesOf(splits));
    return splits.stream()
        .map(
            split ->
                new Split(
                    split.location(),
                    split.start(),
                    split.end(),
                    split.bytes(),
                    files.firstVersion(split.location(), split.version()),
                    split.hosts(),
                    split.settings()))
        .toList();
  }

  /**
   * Lists an input again, and throws if it has changed. Returns the fingerprint of the files as
   * they are now, with the recorded checksums. The caller must read every split against those.
   *
   * @param namesMatter whether a file might give other data, of the same size, under another name
   */
  public Scan.Fingerprint recognise(
      Scan.Source source, Scan.Fingerprint recorded, String input, boolean namesMatter)
      throws IOException {
    List<Split> now = source.split(recorded.splitBytes()).stream().flatMap(List::stream).toList();
    List<Split> then = asFirstListed(now);
    boolean same = haveHash(then, recorded.files());
    boolean summed = Arrays.stream(recorded.checksums()).allMatch(EarlierLoad::isTaken);
    if (now.size() != recorded.checksums().length
        || !(same || (summed && files.mayGoByChecksums(filesOf(now), input, namesMatter)))) {
      throw Scan.changed(input);
    }
    return new Scan.Fingerprint(recorded.splitBytes(), Scan.hashOfFiles(now), recorded.checksums());
  }

  /** Whether a split's checksum says anything. A read on HDFS or S3 takes none, and reports 0. */
  public static boolean isTaken(long checksum) {
    return checksum != 0 && checksum != SplitRead.UNKNOWN_CHECKSUM;
  }

  /** The fingerprint of splits that are known to be unchanged, and have no recorded checksums. */
  public static Scan.Fingerprint withoutChecksums(long splitBytes, List<Split> splits) {
    long[] unknown = splits.stream().mapToLong(_ -> SplitRead.UNKNOWN_CHECKSUM).toArray();
    return new Scan.Fingerprint(splitBytes, Scan.hashOfFiles(splits), unknown);
  }

  /** Throws unless the sizes are as they were. Returns the counts that the program has seen. */
  public Map<String, Long> requireSameSizes(Map<String, Long> counts, String input) {
    for (String size : SIZES) {
      Long now = counts.get(size);
      if (now != null && !now.equals(loaded.counts().getOrDefault(size, now))) {
        throw Scan.changed(input);
      }
    }
    return new LinkedHashMap<>(loaded.counts());
  }

  static boolean haveHash(List<Split> splits, long recorded) {
    return hashOf(splits, true) == recorded || hashOf(splits, false) == recorded;
  }

  private static List<String> filesOf(List<Split> splits) {
    return splits.stream().map(Split::location).distinct().toList();
  }

  /**
   * @param everyVersion whether it covers the splits that have a version of their own, as a saved
   *     graph's have. Format 5 covered only a file's first
   */
  private static long hashOf(List<Split> splits, boolean everyVersion) {
    long hash = 0;
    String version = "";
    for (Split split : splits) {
      if (split.start() == 0 || (everyVersion && !split.version().equals(version))) {
        version = split.version();
        hash = Partitioner.mix(hash + Codec.STRING.hash(split.location() + '\n' + version));
      }
      hash += split.end() - split.start();
    }
    return hash;
  }
}
