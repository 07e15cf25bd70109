package tessera.graph.load;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import tessera.core.input.Scan;
import tessera.core.input.ScanStep;
import tessera.core.input.Split;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Partitioning;
import tessera.graph.rows.RowStore;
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
    long[] unknown = splits.stream().mapToLong(_ -> ScanStep.UNKNOWN_CHECKSUM).toArray();
    FileRows.Recorded read =
        new FileRows.Recorded(
            new Scan.Fingerprint(splitBytes, Scan.hashOfFiles(splits), unknown),
            Collections.nCopies(splits.size(), new RowStore.Extent(0, -1)));
    byte[] source = Wire.encode(FileRows.Recorded.class, read);
    return Wire.encode(Loader.Layout.class, new Loader.Layout(partitioning, hasWeights, source));
  }
}
