package tessera.formats.vectors;

import java.util.Optional;
import tessera.core.step.TaskThread;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.ValueType;

/** Takes the rows of one Parquet file that belong to a partition, up to the first flaw. */
final class ParquetPoints implements RecordSink {
  private final PointFiles input;
  private final PointFile file;
  private final PointPartition partition;
  private final TaskThread thread;

  /** The number of the file's first vector. */
  private final long fileFirst;

  private Optional<String> flaw = Optional.empty();

  ParquetPoints(
      PointFiles input,
      PointFile file,
      long fileFirst,
      PointPartition partition,
      TaskThread thread) {
    this.input = input;
    this.file = file;
    this.fileFirst = fileFirst;
    this.partition = partition;
    this.thread = thread;
  }

  Optional<String> flaw() {
    return flaw;
  }

  @Override
  public RowRange rows() {
    return new RowRange(Math.max(0, partition.first() - fileFirst), partition.end() - fileFirst);
  }

  @Override
  public Selection select(Schema schema) {
    int textColumns = input.idType().equals(Optional.of(ValueType.TEXT)) ? 1 : 0;
    return new Selection(file.columns(), textColumns, 0, Integer.MAX_VALUE, "");
  }

  @Override
  public void accept(RecordBatch batch) {
    thread.checkAborted();
    for (int record = 0; record < batch.count() && flaw.isEmpty(); record++) {
      Optional<String> problem = take(batch, record);
      if (problem.isPresent()) {
        flaw = Optional.of(batch.placeOf(file.location(), record) + ": " + problem.get());
      }
    }
  }

  private Optional<String> take(RecordBatch batch, int record) {
    if (input.idType().isPresent()) {
      if (batch.column(0).missing[record]) {
        return Optional.of("expected an id, found null");
      }
      partition.addId(batch, record);
    }
    RecordBatch.Column vectors = batch.column(file.columns().size() - 1);
    int start = vectors.starts[record];
    int length = vectors.ends[record] - start;
    if (length != input.dimensions()) {
      return Optional.of(
          "expected %d dimensions, the mean over the first row group, found %s"
              .formatted(input.dimensions(), vectors.missing[record] ? "null" : length));
    }
    int offset = partition.addPoint();
    float[] block = partition.openBlock();
    for (int i = 0; i < length; i++) {
      block[offset + i] = (float) vectors.elements().number(start + i);
    }
    return partition.checkFinite();
  }
}
