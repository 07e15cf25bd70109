package tessera.storage.records;

import java.util.List;
import java.util.Optional;

/** Takes the records of one split. An exception that it throws ends the read, and is passed on. */
public interface RecordSink {
  /** Chooses columns, before any record is read. */
  Selection select(Schema schema);

  /** Takes the next records. The batch is valid only during the call. */
  void accept(RecordBatch batch);

  /** After {@link #select}, for text: a parser of the sink's own, to use in place of batches. */
  default Optional<LineParser> lineParser(BadRecordLog log) {
    return Optional.empty();
  }

  /**
   * Options of the sink's own that might get a bad line accepted, given the line as it is shown.
   */
  default List<String> adviceFor(String line) {
    return List.of();
  }
}
