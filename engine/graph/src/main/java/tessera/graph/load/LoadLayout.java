package tessera.graph.load;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import tessera.core.input.Scan;
import tessera.core.input.ScanStep;
import tessera.core.input.Split;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Partitioning;
import tessera.graph.rows.Extent;
import tessera.protocol.Wire;

/**
 * What the previous release recorded of a load. A serving job's checkpoint depends on its ranges.
 */
public record LoadLayout(
    long splitBytes,
    long packedBytes,
    boolean hasWeights,
    Partitioning partitioning,
    int[] firstRanges,
    int[] lastRanges,
    int[] checksums) {
  /** What {@link Loader} would have recorded, except that any split may feed any partition. */
  public byte[] upgrade(GraphFiles files) throws IOException {
    Scan.Fingerprint fingerprint = fingerprint(files, files);
    var extents = Collections.nCopies(fingerprint.checksums().length, Extent.ALL);
    return upgrade(
        Wire.encode(FileRows.Recorded.class, new FileRows.Recorded(fingerprint, extents)));
  }

  /** The same, for rows whose source records this. */
  public byte[] upgrade(byte[] source) {
    return Wire.encode(
        Loader.Layout.class, new Loader.Layout(partitioning, hasWeights, source, Optional.empty()));
  }

  /**
   * Checks that the graph's files are unchanged, and returns what a scan of some would have
   * recorded.
   */
  public Scan.Fingerprint fingerprint(GraphFiles files, Scan.Source scanned) throws IOException {
    List<Split> splits = files.split(splitBytes).stream().flatMap(List::stream).toList();
    long listing = 0;
    for (Split split : splits) {
      listing = Bits.fold(Bits.fold(listing, split.start()), split.end());
      for (char letter : (split.location() + '\n' + split.version()).toCharArray()) {
        listing = Bits.fold(listing, letter);
      }
    }
    if (listing != partitioning.input()) {
      throw Scan.changed(files.edges().name());
    }
    List<Split> read = scanned.split(splitBytes).stream().flatMap(List::stream).toList();
    long[] unknown = read.stream().mapToLong(_ -> ScanStep.UNKNOWN_CHECKSUM).toArray();
    return new Scan.Fingerprint(splitBytes, Scan.hashOfFiles(read), unknown);
  }
}
