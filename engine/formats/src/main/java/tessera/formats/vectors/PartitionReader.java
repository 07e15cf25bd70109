package tessera.formats.vectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import tessera.api.Output;
import tessera.api.Points;
import tessera.core.input.BadRecords;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.spi.FileStore;
import tessera.core.step.TaskThread;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.ValueType;

/** Reads runs of an input's vectors, checking every one. */
final class PartitionReader {
  private final FileStore store;
  private final Points points;
  private final PointFiles input;
  private final TaskThread thread;
  private final CRC32C checksum = new CRC32C();

  PartitionReader(FileStore store, Points points, PointFiles input, TaskThread thread) {
    this.store = store;
    this.points = points;
    this.input = input;
    this.thread = thread;
  }

  /**
   * Hands over a run's vectors up to its first flaw, which is reported, so that the driver can name
   * the earliest. Where some may be skipped, their numbers count the bad ones of the whole input.
   */
  SplitRead.Outcome readRun(Split run, VectorSink sink) throws IOException {
    String flaw = "";
    long fileFirst = 0;
    try {
      for (PointFile file : input.files()) {
        long from = Math.max(0, run.start() - fileFirst);
        long to = Math.min(file.count(), run.end() - fileFirst);
        if (from < to && file.piece().isEmpty()) {
          read(file, from, to, sink);
        } else if (from < to) {
          readFromPiece(file, from, to, sink);
        }
        fileFirst += file.count();
      }
    } catch (PackedVectors.Flaw e) {
      flaw = String.valueOf(e.getMessage());
    }
    return new SplitRead.Outcome((int) checksum.getValue(), BadRecords.NONE, flaw.getBytes(UTF_8));
  }

  /** Only reading a piece from its start shows where its good vectors are. */
  private void readFromPiece(PointFile file, long from, long to, VectorSink sink)
      throws IOException {
    long firstNumber = file.piece().orElseThrow().firstNumber();
    long[] good = {0};
    readPiece(
        file,
        (vector, number, ids, record) -> {
          if (good[0] >= from && good[0] < to) {
            sink.add(vector, firstNumber + number, ids, record);
          }
          good[0]++;
        });
    if (good[0] != file.count()) {
      throw Scan.changed(file.location());
    }
  }

  /** Hands over the good vectors of a piece, and returns the others. */
  BadRecords readPiece(PointFile file, VectorSink sink) throws IOException {
    PointFile.Piece piece = file.piece().orElseThrow();
    return file.encoding().isPacked()
        ? read(file, piece.start(), piece.end(), sink)
        : read(file, 0, Long.MAX_VALUE, sink);
  }

  private BadRecords read(PointFile file, long from, long to, VectorSink taker) throws IOException {
    VectorSink sink = points.use().nonZero() ? taker.withoutZeros() : taker;
    // Many runs may lie in one file, and its checksum falls to the first.
    Split split = file.splitIn(points.files()).withChecksum(file.checksum().filter(_ -> from == 0));
    RecordFiles files = new RecordFiles(store);
    if (file.encoding().isPacked()) {
      files.verify(split);
      String first = input.files().getFirst().entry().name();
      return new PackedVectors(store, file, input.dimensions())
          .read(from, to, points.files().maxBadRecords() > 0, first, checksum, thread, sink);
    }
    Optional<VectorLayout> layout = VectorLayout.of(files, file, points.files());
    if (layout.isEmpty()) {
      return BadRecords.NONE;
    }
    boolean textIds = input.idType().equals(Optional.of(ValueType.TEXT));
    Output.Format format = store.rules().isEarlier() ? Output.Format.BINARY : points.outputFormat();
    RecordFiles.Result read =
        files.read(
            layout.get().applyTo(split),
            new RecordVectors(
                format,
                layout.get(),
                input.dimensions(),
                textIds,
                new RecordSink.RowRange(from, to),
                thread::checkAborted,
                sink));
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(read.checksum()).array());
    return read.badRecords();
  }
}
