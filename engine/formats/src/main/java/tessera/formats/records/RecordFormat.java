package tessera.formats.records;

import java.io.IOException;
import java.util.Optional;

/** A kind of file. However a file is cut into splits, each record belongs to exactly one. */
public interface RecordFormat {
  /** Hands over the records that belong to the split. */
  void read(OpenSplit input, RecordSink sink, BadRecordLog log) throws IOException;

  /** The file's description of itself, if the format has one. */
  default Optional<Footer> footer(OpenSplit input) throws IOException {
    return Optional.empty();
  }

  /**
   * Roughly how many records there are for each byte of the file, from a sample. A row counts once
   * for each element if the sink takes it that way.
   */
  double recordsPerByte(OpenSplit input, Optional<RecordSink> sink) throws IOException;
}
