package tessera.storage.links;

import java.io.IOException;
import java.util.List;

/**
 * Reads links in any supported format. Methods block. Wrong or missing data, and a file that
 * changed since it was split, throw {@link tessera.api.BadInputException} naming the place.
 */
public interface LinkSource {
  /** Cuts a file, directory or generated graph into splits, in input order. Never empty. */
  List<Split> split(String location, long targetBytes) throws IOException;

  /**
   * Hands over each link of the split exactly once, the same ones on every machine.
   *
   * @return a checksum that differs from an earlier read's if the content has changed behind an
   *     unchanged version
   */
  int read(Split split, Columns columns, Sink sink) throws IOException;

  /** Roughly how many links the splits hold, from a small sample. */
  long estimateLinks(List<Split> splits) throws IOException;

  /**
   * A part of an input that can be read alone.
   *
   * @param start where it begins, in units that only the source interprets
   * @param bytes its size as plain text, roughly: the cost of reading it
   * @param version the file's version when it was split
   * @param hosts names and addresses of the machines that hold it, if the store knows
   */
  record Split(
      String location, long start, long end, long bytes, String version, List<String> hosts) {}

  /** What each line holds, and so which arrays are filled. */
  enum Columns {
    /** One id a line, delivered as sources. */
    IDS,
    /** Source and target. A weight is checked and ignored. */
    LINKS,
    /** Source, target and a finite weight that is not negative, 1 where missing. */
    WEIGHTED_LINKS,
    /** An id and a number, as graph jobs write them, delivered as sources and weights. */
    VALUES
  }

  /** Takes links a few thousand at a time. It may overwrite the arrays, but not keep them. */
  interface Sink {
    void accept(long[] sources, long[] targets, double[] weights, int count);
  }
}
