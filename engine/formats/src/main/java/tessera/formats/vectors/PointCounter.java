package tessera.formats.vectors;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.api.Points;
import tessera.core.input.BadRecords;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits;
import tessera.core.step.Steps;
import tessera.formats.records.ValueType;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * Counts the good vectors in files that do not say how many they have: text, and any file in which
 * bad vectors may be skipped. The runs can be cut only after that, so such input is read twice.
 */
record PointCounter(FileStore store, Points points) implements OwnedSplits.Table<Long> {
  private static final long MIN_SPLIT_BYTES = 1 << 20;

  /** The input in pieces, each with its count. */
  record Counted(PointFiles input, long badRecords) {}

  /** In the driver. The steps must lead to each worker's splits of this table. */
  static Counted count(Steps steps, Points points, PointFiles input) throws IOException {
    boolean skips = points.files().maxBadRecords() > 0;
    List<PointFile> files = input.files();
    if (!skips && files.stream().noneMatch(file -> file.count() == PointSurvey.UNCOUNTED)) {
      return new Counted(input, 0);
    }
    // Each file is an input of the scan.
    Scan scan =
        Scan.list(
            bytes ->
                files.stream()
                    .map(file -> cut(file, input.dimensions(), points.files(), bytes))
                    .toList(),
            steps.placement().partitions(),
            MIN_SPLIT_BYTES);
    OwnedSplits.Settled read =
        OwnedSplits.load(
            steps,
            scan,
            scan.assignToPartitions(steps.placement()),
            Wire.encode(PointFiles.class, input));
    List<PointFile> pieces = new ArrayList<>();
    long number = 0;
    for (int at = 0; at < scan.splits().size(); at++) {
      Split split = scan.splits().get(at);
      long[] goodAndBad = Wire.decode(long[].class, read.reports().get(at));
      pieces.add(
          files
              .get(scan.inputOf(at))
              .withPiece(new PointFile.Piece(split.start(), split.end(), number), goodAndBad[0]));
      number += goodAndBad[0] + goodAndBad[1];
    }
    long bad = read.badRecords();
    // Vectors that are known by their numbers keep them, as ids, when some before them are skipped.
    Optional<ValueType> idType =
        input.idType().or(() -> Optional.of(ValueType.INT64).filter(_ -> bad > 0));
    PointFiles counted = new PointFiles(input.dimensions(), idType, pieces, input.width());
    if (counted.count() == 0) {
      throw new BadInputException(points.location() + ": holds no vectors");
    }
    return new Counted(counted, bad);
  }

  private static List<Split> cut(
      PointFile file, int dimensions, FileInput settings, long splitBytes) {
    boolean packed = file.encoding().isPacked();
    long unitBytes = packed ? file.encoding().recordBytes(dimensions) : 1;
    long units = packed ? file.count() : file.entry().bytes();
    long each = Math.max(1, splitBytes / unitBytes);
    List<Split> splits = new ArrayList<>();
    for (long start = 0; start < units; start += each) {
      long end = Math.min(units, start + each);
      splits.add(
          new Split(
              file.location(),
              start,
              end,
              (end - start) * unitBytes,
              file.entry().version(),
              List.of(),
              settings.withLocations(List.of())));
    }
    return splits;
  }

  @Override
  public OwnedSplits.Reader<Long> reader(byte[] description, Placement placement, int worker) {
    PointFiles input = Wire.decode(PointFiles.class, description);
    return (task, thread) -> {
      var piece = new PointFile.Piece(task.split().start(), task.split().end(), 0);
      long[] good = {0};
      try {
        BadRecords bad =
            new PartitionReader(store, points, input, thread)
                .readPiece(
                    input.files().get(task.input()).withPiece(piece, 0), (_, _, _, _) -> good[0]++);
        byte[] report = Wire.encode(long[].class, new long[] {good[0], bad.count()});
        return new OwnedSplits.Read<>(good[0], new SplitRead.Outcome(0, bad, report));
      } catch (PackedVectors.Flaw e) {
        throw new BadInputException(String.valueOf(e.getMessage()));
      }
    };
  }
}
