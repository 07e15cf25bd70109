package tessera.api;

import java.util.List;

/**
 * A table of input vectors that never changes. Made by {@link Tables#points}. Its points are finite
 * float32 vectors of one length, numbered from 0 across the input's files in name order. Each
 * partition holds an equal run of them.
 *
 * @param location a {@code .fvecs} file, a directory of them, or generated vectors
 */
public record Points(int index, String name, String location) implements Input<Points.View> {
  @Override
  public List<String> locations() {
    return List.of(location);
  }

  /** One partition's points, as a kernel sees them. */
  public interface View {
    /** The length of every point in the table. */
    int dimensions();

    /** The number of this partition's first point. The others follow it without gaps. */
    long first();

    /** How many points this partition holds. */
    int size();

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
