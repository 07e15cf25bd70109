package tessera.formats.upgrade;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Partitioner;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.stage.OwnedSplits.Layout;
import tessera.core.step.InputTable.Loaded;
import tessera.core.upgrade.EarlierLoad;
import tessera.formats.records.RecordFiles;
import tessera.protocol.Wire;

/** What formats 5 and 8 recorded of a table of records. */
public final class EarlierRecords {
  /** What build ab46c19e recorded. */
  record FirstLayout(
      long splitBytes, long listing, int[] partitions, Map<Integer, Long> checksums) {}

  private EarlierRecords() {}

  /** The record from which the table is loaded as it was. Throws if its files have changed. */
  public static Optional<Loaded> recognise(EarlierLoad earlier, FileInput input, RecordFiles files)
      throws IOException {
    Optional<Layout> recorded = earlier.ownedSplits();
    if (recorded.isPresent()) {
      Scan.Source source = bytes -> List.of(files.split(input, bytes));
      Scan.Fingerprint now =
          earlier.recognise(
              source, recorded.get().fingerprint(), input.name(), /* namesMatter= */ true);
      return earlier.withLayout(layoutOf(now, recorded.get().partitions()));
    }
    FirstLayout old = Wire.decode(FirstLayout.class, earlier.loaded().layout());
    List<Split> all = files.split(input, old.splitBytes);
    long listing = 0;
    for (Split split : earlier.asFirstListed(all)) {
      listing =
          Partitioner.mix(listing + Codec.STRING.hash(split.location() + "\n" + split.version()));
      listing = Partitioner.mix(listing + split.end());
    }
    if (listing != old.listing) {
      throw Scan.changed(input.name());
    }
    return earlier.withLayout(
        layoutOf(EarlierLoad.withoutChecksums(old.splitBytes, all), old.partitions));
  }

  private static Layout layoutOf(Scan.Fingerprint files, int[] partitions) {
    return new Layout(files, partitions, new byte[0]);
  }
}
