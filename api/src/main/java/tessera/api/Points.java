package tessera.api;

import java.util.List;
import java.util.Optional;

/**
 * A table of input vectors that never changes. Made by {@link #declare}. Its points are finite
 * float32 vectors of one length, numbered from 0 across the input's files in name order. Each
 * partition holds an equal run of them. Which run depends on where the files are stored.
 *
 * @param files files of vectors, binary or of records, or generated vectors. The columns of records
 *     are the id and the vector, or the vector alone
 * @param textIds whether ids that are integers in the files are written as text
 * @param outputFormat an id that it cannot hold is a bad record. {@code BINARY} holds any
 */
public record Points(
    int index, String name, FileInput files, boolean textIds, Output.Format outputFormat)
    implements Input<Points.View> {
  /** With ids that may be any. */
  public Points(int index, String name, FileInput files, boolean textIds) {
    this(index, name, files, textIds, Output.Format.BINARY);
  }

  /** Adds vectors to a job's tables. */
  public static Points declare(Tables tables, String name, FileInput files) {
    return tables.input(index -> new Points(index, name, files, false));
  }

  /** Adds the vectors that {@code --input}, {@code --columns} and {@code --ids} describe. */
  public static Points declare(Tables tables, String name, Options options) {
    return declare(tables, name, options, Output.Format.BINARY);
  }

  /**
   * The same, for a job that writes their ids to this output. One that it cannot hold is a bad
   * record.
   */
  public static Points declare(Tables tables, String name, Options options, Output output) {
    return declare(
        tables,
        name,
        options,
        output.location().isEmpty() ? Output.Format.BINARY : output.format());
  }

  private static Points declare(Tables tables, String name, Options options, Output.Format format) {
    FileInput files = FileInput.from(options);
    options.describe("--columns", "ID,VECTOR or the vector alone, which is a list or FIRST..LAST.");
    options.describe("--ids", "How integer ids are written; as numbers by default.");
    boolean textIds = options.choice("--ids", "numbers", "text").equals(Optional.of("text"));
    return tables.input(index -> new Points(index, name, files, textIds, format));
  }

  /** How many points were loaded; at least one. */
  public long count(Controller controller) {
    return controller.count(this, Count.VECTORS);
  }

  /** The length of every point. */
  public int dimensions(Controller controller) {
    return Math.toIntExact(controller.count(this, Count.DIMENSIONS));
  }

  /** The files, for messages. */
  public String location() {
    return files.name();
  }

  @Override
  public List<String> locations() {
    return files.locations();
  }

  /** One partition's points, as a kernel sees them. */
  public interface View {
    /** The length of every point in the table. */
    int dimensions();

    /** The number of this partition's first point. The others follow it without gaps. */
    long first();

    /** How many points this partition holds. */
    int size();

    /**
     * Adds the id of one of this partition's points to a line, in the type that the files have it
     * in. If they have no ids, it adds the point's number.
     */
    default Output.Lines writeId(Output.Lines lines, long number) {
      return lines.add(number);
    }

    /** Visits this partition's points in the order of their numbers. */
    void forEach(Visitor visitor);
  }

  /** Takes one point. */
  @FunctionalInterface
  public interface Visitor {
    /**
     * The point is {@link View#dimensions} values from the offset. The array is the table's own: it
     * may be kept until the kernel returns, and must not be changed.
     */
    void visit(long number, float[] values, int offset);
  }
}
