package tessera.api;

import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * A table of links that never changes. Made by {@link Tables#links}. Its pages are cut into ranges
 * of equal cost, and a link lives with its source. Ids are unsigned, and no value is reserved.
 */
public record Links(int index, String name, LinkInput input) {
  /**
   * Keys for a table with one entry for each page, held densely beside the page's links. Every page
   * is always present, at first with the merge's identity, to which a removal returns it. Updating
   * a key that is not a page fails the job. For a table of objects, this is the same as {@link
   * #ranges}.
   */
  public Keys pages() {
    return new Keys.PagesOf(this);
  }

  /** Keys for a table of any ids, each in the partition where a page with that id would be. */
  public Keys ranges() {
    return new Keys.Beside(this);
  }

  /** One partition's pages and their links, as a kernel sees them. */
  public interface View {
    /** Visits this partition's pages in the order of their ids. */
    void forEachPage(Consumer<Page> visitor);

    /** Whether the id is one of this partition's pages. */
    default boolean hasPage(long id) {
      return placeOf(id) >= 0;
    }

    /** How many pages this partition has. */
    int size();

    /**
     * A page's place among this partition's, from 0 in the order of their ids, or -1 if it is not
     * one of them. With places, a {@link Derived} value can be plain arrays.
     */
    int placeOf(long id);

    /** The id of the page at a place. */
    long idAt(int place);

    /**
     * Computes a value for each page and sends it as an update to the target of each of the page's
     * links, multiplied by the link's weight if the links are weighted. It does what a loop of
     * updates would, many times faster. The value of a page without links is ignored. Needs {@link
     * LinkInput.Use#SEND_ALONG} and a table on these {@link Links#pages}.
     */
    void sendAlong(DoubleTable table, ToDoubleFunction<Page> value);

    /** As for doubles, but weights play no part. */
    void sendAlong(LongTable table, ToLongFunction<Page> value);

    /** Visits the links of one of this partition's pages. Needs {@link LinkInput.Use#FOLLOW}. */
    void forEachLink(long page, Visitor visitor);
  }

  /** A page being visited. Valid only during the call, and only with tables on its own links. */
  public interface Page {
    long id();

    /** How many links leave the page, repeats and self-links included. */
    long outDegree();

    /** The summed weights of the page's links; the same on every run. */
    double outWeight();

    /** The page's value, as the previous round left it. */
    long get(LongTable table);

    /** The page's value, as the previous round left it. */
    double get(DoubleTable table);

    /** Sends an update to this page itself. */
    void update(LongTable table, long value);

    /** Sends an update to this page itself. */
    void update(DoubleTable table, double value);

    /** Visits the page's links, in no particular order. Needs {@link LinkInput.Use#FOLLOW}. */
    void forEachLink(Visitor visitor);
  }

  /** Takes one link. */
  @FunctionalInterface
  public interface Visitor {
    void visit(long target, double weight);
  }
}
