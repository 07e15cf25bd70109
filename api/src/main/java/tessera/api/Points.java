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
 * @param reservation the memory that the job needs beside the points
 */
public record Points(
    int index,
    String name,
    FileInput files,
    boolean textIds,
    Output.Format outputFormat,
    Optional<Reservation> reservation)
    implements Input<Points.View> {
  /**
   * Bytes of the workers' heaps.
   *
   * @param purpose names it in messages, such as "4096 centroids of 768 dimensions"
   * @param onEachWorker what more workers do not make smaller, such as a {@link Replica}
   * @param partitioned what the workers divide among them
   */
  public record Memory(String purpose, long onEachWorker, long partitioned) {}

  /**
   * What a job needs for an input of some size. {@code plan} counts it, a job that lacks it is
   * refused before any vector is loaded, and vectors go to local files to leave it free.
   */
  @FunctionalInterface
  public interface Reservation {
    /** The count is an estimate if the files are text. */
    Memory of(long count, int dimensions);
  }

  /** With no reservation. */
  public Points(
      int index, String name, FileInput files, boolean textIds, Output.Format outputFormat) {
    this(index, name, files, textIds, outputFormat, Optional.empty());
  }

  /** With ids that may be any. */
  public Points(int index, String name, FileInput files, boolean textIds) {
    this(index, name, files, textIds, Output.Format.BINARY);
  }

  /** Adds vectors to a job's tables. */
  public static Points declare(Tables tables, String name, FileInput files) {
    return tables.input(index -> new Points(index, name, files, false));
  }

  /** The same, for a job that needs much memory for them. */
  public static Points declare(
      Tables tables, String name, FileInput files, Reservation reservation) {
    return tables.input(
        index ->
            new Points(index, name, files, false, Output.Format.BINARY, Optional.of(reservation)));
  }

  /** Adds the vectors that {@code --input}, {@code --columns} and {@code --ids} describe. */
  public static Points declare(Tables tables, String name, Options options) {
    return declare(tables, name, options, Output.Format.BINARY, Optional.empty());
  }

  /**
   * The same, for a job that writes their ids to this output. One that it cannot hold is a bad
   * record.
   */
  public static Points declare(Tables tables, String name, Options options, Output output) {
    return declare(tables, name, options, formatOf(output), Optional.empty());
  }

  /** The same, for a job that needs much memory for them. */
  public static Points declare(
      Tables tables, String name, Options options, Output output, Reservation reservation) {
    return declare(tables, name, options, formatOf(output), Optional.of(reservation));
  }

  private static Output.Format formatOf(Output output) {
    return output.limitingFormat();
  }

  private static Points declare(
      Tables tables,
      String name,
      Options options,
      Output.Format format,
      Optional<Reservation> reservation) {
    FileInput files = FileInput.from(options);
    options.describe("--columns", "ID,VECTOR or the vector alone, which is a list or FIRST..LAST.");
    options.describe("--ids", "How integer ids are written; as numbers by default.");
    boolean textIds = options.choice("--ids", "numbers", "text").equals(Optional.of("text"));
    return tables.input(index -> new Points(index, name, files, textIds, format, reservation));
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
