package tessera.formats.upgrade;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.Points;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits.Layout;
import tessera.core.step.InputTable.Loaded;
import tessera.core.upgrade.EarlierLoad;
import tessera.formats.records.OpenSplit;
import tessera.formats.vectors.PointFile;
import tessera.formats.vectors.PointFiles;
import tessera.protocol.Wire;

/** What formats 5 and 8 recorded of a table of vectors: each file, and a checksum for each run. */
public final class EarlierPoints {
  /** What build ab46c19e recorded. */
  record FirstLayout(PointFiles input, Map<Integer, Integer> checksums) {}

  private EarlierPoints() {}

  /** The record from which the table is loaded as it was. Throws if its files have changed. */
  public static Optional<Loaded> recognise(
      EarlierLoad earlier, Points points, FileStore store, int partitions) throws IOException {
    Layout layout = earlier.ownedSplits().orElseGet(() -> layoutOf(earlier, points, partitions));
    PointFiles then = Wire.decode(PointFiles.class, layout.description());
    List<FileStore.Entry> entries = new ArrayList<>();
    for (PointFile file : then.files()) {
      String location = file.entry().location();
      entries.add(store.describe(location).orElseThrow(() -> Scan.missing(location)));
    }
    List<Split> listed = entries.stream().map(PointFile::wholeOf).toList();
    List<Split> asFirst = earlier.asFirstListed(listed);
    List<PointFile> now = new ArrayList<>();
    for (PointFile file : then.files()) {
      FileStore.Entry entry = entries.get(now.size());
      boolean same = asFirst.get(now.size()).version().equals(file.entry().version());
      // Its name was recorded, so a run's checksum will show any change.
      boolean summed =
          file.encoding() != PointFile.Encoding.PARQUET || OpenSplit.isSummed(entry.location());
      if (entry.bytes() != file.entry().bytes() || !(same || summed)) {
        throw Scan.changed(entry.location());
      }
      now.add(
          new PointFile(entry, file.encoding(), file.count(), file.headerBytes(), file.columns()));
    }
    byte[] description = Wire.encode(PointFiles.class, then.in(now));
    return earlier.withLayout(new Layout(layout.fingerprint(), layout.partitions(), description));
  }

  private static Layout layoutOf(EarlierLoad earlier, Points points, int partitions) {
    FirstLayout old = Wire.decode(FirstLayout.class, earlier.loaded().layout());
    long hash = Scan.hashOfFiles(old.input.runs(points.location(), partitions, List.of()));
    long[] checksums =
        new TreeMap<>(old.checksums).values().stream().mapToLong(sum -> sum).toArray();
    return new Layout(
        new Scan.Fingerprint(0, hash, checksums),
        IntStream.range(0, partitions).toArray(),
        Wire.encode(PointFiles.class, old.input));
  }
}
