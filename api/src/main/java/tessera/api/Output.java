package tessera.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;

/**
 * One set of part files in a job's output directory. Made by {@link Tables#output}. Nothing appears
 * there until the program has returned; then it gets every file of every output, and {@code
 * _SUCCESS} last.
 *
 * @param index its position among the job's outputs; 0 for the main one
 * @param name empty for the main output
 * @param columns empty if none were declared
 */
public record Output(
    String location,
    boolean overwrite,
    Format format,
    Compression compression,
    int index,
    String name,
    List<Column> columns) {
  public Output {
    columns = List.copyOf(columns);
    for (Column column : columns) {
      Column first = columns.get(0);
      if (column.list()
          && column.type() == Column.Type.ID
          && (first.type() != Column.Type.ID || first.list())) {
        throw new IllegalArgumentException(
            column.name()
                + ": a list of ids takes its type from the first column, which must be one id");
      }
    }
    if (format == Format.PARQUET && compression != Compression.NONE) {
      throw new BadInputException(
          "--output-compression is for text; Parquet files compress their own pages");
    }
  }

  public Output(String location, boolean overwrite, Format format) {
    this(location, overwrite, format, Compression.NONE);
  }

  public Output(String location, boolean overwrite, Format format, Compression compression) {
    this(location, overwrite, format, compression, 0, "", List.of());
  }

  /** Whether it is a single {@link Tables#file}, which has its name. */
  public boolean isFile() {
    return name.contains(".");
  }

  /** The format that its text must fit: its own, or {@link Format#BINARY} if it has no files. */
  public Format limitingFormat() {
    return location.isEmpty() ? Format.BINARY : format;
  }

  /** How the names of its files begin. */
  public String partPrefix() {
    return name.isEmpty() ? "part-" : name + "-part-";
  }

  /** What the part files hold, from {@code --output-format}. A job writes all the same way. */
  public enum Format {
    /**
     * A line's fields with a space between them. If one that was added as bytes, as ids are, holds
     * a space, the line has tabs instead, and a lone field is followed by one if the output
     * declares its columns.
     */
    TEXT,
    /** The same with a tab between them, so that a field may hold spaces, but no tab. */
    TSV,
    /**
     * A row for each line, in the declared columns, or else in columns named {@code id}, {@code
     * value}, {@code value2} and so on. Every line must then have fields of the same types, unless
     * the last column is {@linkplain Column#asList a list}.
     */
    PARQUET,
    /**
     * Fields with nothing between them: text as its bytes, and numbers in 8 bytes, big-endian. See
     * {@link Tables#binaryOutput}.
     */
    BINARY;

    /** Reads {@code --output-format}. */
    public static Format from(Options options) {
      options.describe("--output-format", "The format of the parts; text by default.");
      String name = options.choice("--output-format", "text", "tsv", "parquet").orElse("text");
      return valueOf(name.toUpperCase(Locale.ROOT));
    }

    /**
     * Throws {@link BadRecordException} if it cannot hold a text id. For a parser of records, so
     * that the job does not fail at its end.
     */
    public void requireId(byte[] text, int start, int end) {
      if (this == BINARY) {
        return;
      }
      if (this == PARQUET) {
        try {
          UTF_8.newDecoder().decode(ByteBuffer.wrap(text, start, end - start));
          return;
        } catch (CharacterCodingException e) {
          throw new BadRecordException(
              "ids in UTF-8, as Parquet output needs (--output-format tsv holds any bytes)");
        }
      }
      for (int at = start; at < end; at++) {
        if (text[at] == '\n' || text[at] == '\r' || (text[at] == '\t' && this == TSV)) {
          throw new BadRecordException(
              "ids without a %s, which the output cannot show (--output-format parquet can)"
                  .formatted(text[at] == '\t' ? "tab" : "line break"));
        }
      }
    }

    /** How the names of part files end. */
    public String extension() {
      return switch (this) {
        case TEXT -> "";
        case TSV -> ".tsv";
        case PARQUET -> ".parquet";
        case BINARY -> ".bin";
      };
    }
  }

  /** How text parts are compressed, from {@code --output-compression}. Other files never are. */
  public enum Compression {
    NONE(""),
    GZIP(".gz"),
    ZSTD(".zst");

    private final String extension;

    Compression(String extension) {
      this.extension = extension;
    }

    /** Reads {@code --output-compression}. */
    public static Compression from(Options options) {
      // With zstd a line of ranks takes 11.3 bytes in place of 33.6, for 102 ns. Off because
      // scripts read the text, and on one machine it only broke even. Turn it on if the output
      // crosses a network or space is short; the time saved there was not measured. See
      // journal/decisions/output-format.md.
      options.describe("--output-compression", "For text parts; none by default.");
      String name = options.choice("--output-compression", "none", "gzip", "zstd").orElse("none");
      return valueOf(name.toUpperCase(Locale.ROOT));
    }

    /** How the names of part files end. */
    public String extension() {
      return extension;
    }
  }

  /** One partition's file for one round: lines of fields. */
  public interface Lines {
    /** Adds a field in signed decimal. */
    Lines add(long value);

    /** Adds a field in unsigned decimal, as vertex ids are written. */
    Lines addUnsigned(long value);

    /** As {@link #add(long)}, but in Parquet the column is an int32. */
    default Lines addInt32(int value) {
      return add(value);
    }

    /** As {@link #addUnsigned}, but in Parquet the column is an unsigned int32. */
    default Lines addUnsignedInt32(int value) {
      return addUnsigned(Integer.toUnsignedLong(value));
    }

    /** Adds a field that reads back as exactly this double. */
    Lines add(double value);

    /**
     * Adds a field as it is, with no escaping. A line break in it fails a job whose output is text
     * or TSV, and so does a tab in TSV. Parquet can hold both. Half of a surrogate pair fails a job
     * in any format. The job fails even if the kernel catches the exception.
     */
    Lines add(String text);

    /**
     * Adds a field of text that is encoded already. In a job's output the bytes are copied as they
     * are, even if they are not valid UTF-8, and text files allocate nothing for them. A line break
     * among them fails a job whose output is text.
     */
    default Lines add(byte[] utf8, int offset, int length) {
      return add(new String(utf8, offset, length, StandardCharsets.UTF_8));
    }

    /** Ends the line. The next field starts another. */
    void endLine();
  }
}
