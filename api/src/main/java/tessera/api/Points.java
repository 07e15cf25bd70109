package tessera.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/**
 * A table of input vectors that never changes. Made by {@link #declare}. Its points are finite
 * float32 vectors of one length, numbered from 0 across the input's files in name order. Each
 * partition has an equal run of them. Which run depends on where the files are stored. It holds its
 * run, in the width that the files have, unless the table is {@link Streamed}.
 *
 * @param files files of vectors, binary or of records, or generated vectors. The columns of records
 *     are the id and the vector, or the vector alone
 * @param textIds whether ids that are integers in the files are written as text
 * @param outputFormat an id that it cannot hold is a bad record. {@code BINARY} holds any
 */
public record Points(
    int index, String name, FileInput files, boolean textIds, Output.Format outputFormat, Use use)
    implements Input<Points.View> {
  /**
   * What a job does with its points.
   *
   * @param reservation the memory that it needs beside them
   * @param nonZero whether a vector of zeros is a bad record, as it is when only directions count
   */
  public record Use(
      Optional<Reservation> reservation, boolean nonZero, Optional<Streamed> streamed) {
    public static final Use PLAIN = reserving(Optional.empty());

    private static Use reserving(Optional<Reservation> reservation) {
      return new Use(reservation, false, Optional.empty());
    }
  }

  /**
   * A table that holds only a {@link StratifiedSample} of its points, which a {@link View} numbers
   * from 0. The others take neither memory nor disk: {@link View#stream} reads them from the files.
   * A job that serves requests cannot have such a table.
   *
   * @param sampleSize for a count of points. It may be 0, or more than the count
   * @param partSize each partition's run is cut into parts of at most so many points
   */
  public record Streamed(LongUnaryOperator sampleSize, long seed, int partSize) {}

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

    /** What {@code plan} says about a cheaper way to run the job. */
    default Optional<String> advice(long count, int dimensions) {
      return Optional.empty();
    }
  }

  /** Of points that are all held. */
  public Points(
      int index,
      String name,
      FileInput files,
      boolean textIds,
      Output.Format outputFormat,
      Optional<Reservation> reservation) {
    this(index, name, files, textIds, outputFormat, Use.reserving(reservation));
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
    return declare(tables, name, files, Use.reserving(Optional.of(reservation)));
  }

  /** The same, for any use. */
  public static Points declare(Tables tables, String name, FileInput files, Use use) {
    return tables.input(index -> new Points(index, name, files, false, Output.Format.BINARY, use));
  }

  /** Adds the vectors that {@code --input}, {@code --columns} and {@code --ids} describe. */
  public static Points declare(Tables tables, String name, Options options) {
    return declare(tables, name, options, Output.Format.BINARY, Use.PLAIN);
  }

  /**
   * The same, for a job that writes their ids to this output. One that it cannot hold is a bad
   * record.
   */
  public static Points declare(Tables tables, String name, Options options, Output output) {
    return declare(tables, name, options, output, Use.PLAIN);
  }

  /** The same, for a job that needs much memory for them. */
  public static Points declare(
      Tables tables, String name, Options options, Output output, Reservation reservation) {
    return declare(tables, name, options, output, Use.reserving(Optional.of(reservation)));
  }

  /** The same, for any use. */
  public static Points declare(
      Tables tables, String name, Options options, Output output, Use use) {
    return declare(tables, name, options, output.limitingFormat(), use);
  }

  private static Points declare(
      Tables tables, String name, Options options, Output.Format format, Use use) {
    FileInput files = FileInput.from(options);
    options.describe("--columns", "ID,VECTOR or the vector alone, which is a list or FIRST..LAST.");
    options.describe("--ids", "How integer ids are written; as numbers by default.");
    boolean textIds = options.choice("--ids", "numbers", "text").equals(Optional.of("text"));
    return tables.input(index -> new Points(index, name, files, textIds, format, use));
  }

  /** The memory that the job needs beside the points. */
  public Optional<Reservation> reservation() {
    return use.reservation();
  }

  /** Which of so many points the table holds. */
  public StratifiedSample held(long count) {
    return use.streamed()
        .map(it -> new StratifiedSample(count, it.sampleSize().applyAsLong(count), it.seed()))
        .orElse(new StratifiedSample(count, count, 0));
  }

  /**
   * In how many parts each partition {@linkplain View#stream streams} its run of so many points.
   */
  public int parts(long count, int partitions) {
    long longest = (count + partitions - 1) / partitions;
    return use.streamed().map(it -> (int) ((longest - 1) / it.partSize() + 1)).orElse(1);
  }

  /** How many points the input has; at least one. */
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

    /** The same for those whose numbers pass a test. The others cost next to nothing. */
    default void forEach(LongPredicate wanted, Visitor visitor) {
      forEach(
          (number, values, offset) -> {
            if (wanted.test(number)) {
              visitor.visit(number, values, offset);
            }
          });
    }

    /**
     * Visits one of the {@linkplain Points#parts parts} of this partition's run of a {@link
     * Streamed} table, in order. A batch and its arrays are valid only during the call.
     */
    default void stream(int part, Consumer<Batch> visitor) {
      throw new IllegalStateException("only a streamed table of points can be streamed");
    }

    /** Adds to a line an id that {@link Batch#idOf} gave on any partition of this table. */
    default Output.Lines writeId(Output.Lines lines, byte[] id) {
      throw new IllegalStateException("only a streamed table of points gives ids as bytes");
    }

    /** Reads a point that {@link Batch#pack} gave on any partition of this table. */
    default void unpack(byte[] packed, float[] into) {
      throw new IllegalStateException("only a streamed table of points packs them");
    }
  }

  /**
   * Consecutive points of a {@link Streamed} table, with the numbers that they have in the input.
   */
  public interface Batch extends View {
    /** A point's id, as bytes whose unsigned order is that of the ids. */
    byte[] idOf(long number);

    /** A point in the width that the files have, which loses nothing. */
    byte[] pack(long number);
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
