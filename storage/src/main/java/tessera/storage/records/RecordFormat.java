package tessera.storage.records;

import java.io.IOException;

/** A kind of file. However a file is cut into splits, each record belongs to exactly one. */
public interface RecordFormat {
  /** Hands over the records that belong to the split. */
  void read(OpenSplit input, RecordSink sink, BadRecordLog log) throws IOException;

  /** Roughly how many records there are for each byte of the file, from a sample. */
  double recordsPerByte(OpenSplit input) throws IOException;
}
