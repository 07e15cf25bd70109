package tessera.api;

import java.util.List;

/**
 * A table of input vectors that never changes. Made by {@link Tables#points}. Its points are finite
 * float32 vectors of one length, numbered from 0 across the input's files in name order. Each
 * partition holds an equal run of them. Which run depends on where the files are stored.
 *
 * @param files {@code .fvecs}, {@code .npy} or Parquet files, or generated vectors. Their columns,
 *     in Parquet, are the id and the vector, or the vector alone
 * @param textIds whether ids that are integers in the files are written as text
 */
public record Points(int index, String name, FileInput files, boolean textIds)
    implements Input<Points.View> {
  /** One file or directory, with the usual columns. */
  public Points(int index, String name, String location) {
    this(index, name, FileInput.of(location), false);
  }

  /** Declares the points that {@code --input}, {@code --columns} and {@code --ids} describe. */
  public static Points declare(Tables tables, String name, Options options) {
    FileInput files = FileInput.from(options);
    String ids = options.optionalText("--ids").orElse("numbers");
    if (!ids.equals("numbers") && !ids.equals("text")) {
      throw new BadInputException("--ids: expected numbers or text, found \"" + ids + "\"");
    }
    return tables.input(index -> new Points(index, name, files, ids.equals("text")));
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
