package tessera.formats.edges;

import java.io.IOException;
import java.util.List;
import tessera.api.FileInput;
import tessera.core.input.Split;

/**
 * Reads edges in any supported format. Methods block. Wrong or missing data, and a file that
 * changed since it was split, throw {@link tessera.api.BadInputException} naming the place. An
 * exception from a sink ends the read, and is passed on.
 */
public interface EdgeReader {
  /** Cuts files, directories, globs and generated graphs into splits, in order. Never empty. */
  List<Split> split(FileInput input, long targetBytes) throws IOException;

  /** The same for an input that may hold nothing. */
  default List<Split> splitIfAny(FileInput input, long targetBytes) throws IOException {
    return split(input, targetBytes);
  }

  /** Cuts the rows that a table has gained since a snapshot. There may be none. */
  default List<Split> splitAdded(FileInput table, long since, long targetBytes) throws IOException {
    throw new UnsupportedOperationException("this reader knows no tables");
  }

  /**
   * In the driver: the splits of an input, each with the dialect in which it is to be read. Throws
   * if the first lines of a file have two readings.
   */
  default List<Split> bind(FileInput input, List<Split> splits, Columns columns, boolean textIds)
      throws IOException {
    return splits;
  }

  /** For other lists than the edges: a reader that skips no file for a condition on those. */
  default EdgeReader ofLists() {
    return this;
  }

  /** Cuts one location, to be read with the default settings. */
  default List<Split> split(String location, long targetBytes) throws IOException {
    return split(FileInput.of(location), targetBytes);
  }

  /**
   * Hands over each edge of the split exactly once, the same ones in the same order on every
   * machine. An id is given as its 64 bits, whether it is signed or not. For records that are not
   * edges, {@code targets} holds -1 for a negative id, and otherwise 0.
   */
  ReadSummary read(Split split, Columns columns, Sink sink) throws IOException;

  /** As {@link #read}, for ids that are text. An id that is stored as an integer is its decimal. */
  default ReadSummary readText(Split split, Columns columns, TextSink sink) throws IOException {
    return read(split, columns, TextEdges.inDecimal(sink));
  }

  /** Roughly how many edges the splits hold, from a small sample. */
  long estimateLinks(List<Split> splits) throws IOException;

  /** What each record holds, and so which arrays are filled. */
  enum Columns {
    /** One id that is to be a vertex, delivered as sources. */
    VERTICES,
    /** The same, but it only refers to a vertex that the graph may have. */
    IDS,
    /** The same, and a finite weight that is not negative, 1 where missing. */
    WEIGHTED_IDS,
    /** Source and target. A weight is checked and ignored. */
    LINKS,
    /** Source, target and a finite weight that is not negative, 1 where missing. */
    WEIGHTED_LINKS,
    /** An id and a number, as graph jobs write them, delivered as sources and weights. */
    VALUES;

    public boolean areEdges() {
      return this == LINKS || this == WEIGHTED_LINKS;
    }

    boolean areIds() {
      return this == VERTICES || this == IDS;
    }

    /** Whether a number after the ids is a weight, which may be left out. */
    boolean mayHaveWeight() {
      return areEdges() || this == WEIGHTED_IDS;
    }
  }

  /** Takes edges a few thousand at a time. It may overwrite the arrays, but not keep them. */
  interface Sink {
    void accept(long[] sources, long[] targets, double[] weights, int count);

    /**
     * Takes sources that have no edge here: their list is empty, or all of it was left out. An id
     * may come more than once, or also have edges. A sink that may be given rows or a filtered
     * input must override this.
     */
    default void acceptVertices(long[] ids, int count) {
      throw new UnsupportedOperationException("this reader takes only edges");
    }
  }

  /** Takes edges whose ids are text. The batch is valid only during the call. */
  interface TextSink {
    void accept(TextEdges edges);
  }
}
