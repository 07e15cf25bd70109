package tessera.storage.parquet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import tessera.api.BadInputException;
import tessera.storage.links.LinkFormat;
import tessera.storage.links.LinkSource.Columns;
import tessera.storage.links.LinkSource.Sink;
import tessera.storage.links.OpenSplit;

/**
 * Parquet with the columns {@code src}, {@code dst} and perhaps {@code weight}; or {@code id}, with
 * {@code value} where numbers are wanted. A row group belongs to the split that holds its middle.
 */
public final class ParquetLinks implements LinkFormat {
  @Override
  public void read(OpenSplit input, Columns columns, Sink sink) throws IOException {
    SplitFile file = new SplitFile(input);
    ParquetReadOptions options =
        options().withRange(input.split().start(), input.split().end()).build();
    try (ParquetFileReader reader = decode(file, () -> ParquetFileReader.open(file, options))) {
      MessageType schema = select(file, reader.getFileMetaData().getSchema(), columns);
      reader.setRequestedSchema(schema);
      Rows rows = new Rows(file.toString(), columns);
      for (PageReadStore next; (next = decode(file, reader::readNextRowGroup)) != null; ) {
        try (PageReadStore group = next) {
          decode(file, () -> rows.begin(group, schema));
          while (decode(file, rows::fill)) {
            rows.handTo(sink);
          }
        }
      }
    }
  }

  @Override
  public double linksAByte(OpenSplit input) throws IOException {
    SplitFile file = new SplitFile(input);
    try (ParquetFileReader reader =
        decode(file, () -> ParquetFileReader.open(file, options().build()))) {
      return reader.getRecordCount() / (double) input.fileBytes();
    }
  }

  private static ParquetReadOptions.Builder options() {
    return ParquetReadOptions.builder(new PlainParquetConfiguration())
        .usePageChecksumVerification(true);
  }

  private static MessageType select(SplitFile file, MessageType schema, Columns columns) {
    List<Type> fields = new ArrayList<>();
    boolean links = columns == Columns.LINKS || columns == Columns.WEIGHTED_LINKS;
    for (String name : links ? List.of("src", "dst") : List.of("id")) {
      fields.add(field(file, schema, name, true));
    }
    if (columns == Columns.VALUES) {
      fields.add(field(file, schema, "value", false));
    } else if (columns == Columns.WEIGHTED_LINKS && schema.containsField("weight")) {
      fields.add(field(file, schema, "weight", false));
    }
    return new MessageType(schema.getName(), fields);
  }

  private static Type field(SplitFile file, MessageType schema, String name, boolean whole) {
    if (schema.containsField(name) && Column.holdsNumbers(schema.getType(name), whole)) {
      return schema.getType(name);
    }
    throw new BadInputException(
        "%s: expected %s column \"%s\", found %s"
            .formatted(file, whole ? "an int64" : "a double", name, schema.getFields()));
  }

  /**
   * Parquet reports damage by many kinds of exception. The sink's own must not pass through here.
   */
  private static <T> T decode(SplitFile file, Callable<T> step) throws IOException {
    try {
      return step.call();
    } catch (BadInputException e) {
      throw e;
    } catch (Exception e) {
      if (file.storeFailure().isPresent()) {
        throw file.storeFailure().get();
      }
      throw new BadInputException(
          file + ": damaged or unsupported Parquet file: " + e.getMessage());
    }
  }
}
