package tessera.formats.edges;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Options;
import tessera.formats.expressions.Expression;

/**
 * The rules that clean a crawl's links while it is loaded.
 *
 * @param reading those that are applied to records, and so are part of a saved graph
 * @param shaping those that are applied to a graph, after its changes and its grouping
 */
public record LinkRules(Reading reading, Shaping shaping) {
  public static final LinkRules NONE = new LinkRules(Reading.NONE, Shaping.NONE);

  /**
   * In the order in which they apply.
   *
   * @param redirectColumns those of the old id and the new, or none if their names are to tell
   */
  public record Reading(
      Optional<Expression> where,
      boolean normalize,
      Optional<Expression> latestBy,
      Optional<String> redirects,
      List<String> redirectColumns) {
    public static final Reading NONE =
        new Reading(Optional.empty(), false, Optional.empty(), Optional.empty(), List.of());

    public Reading {
      if (!redirectColumns.isEmpty() && redirects.isEmpty()) {
        throw new BadInputException("--redirects-columns does not apply without --redirects");
      } else if (!redirectColumns.isEmpty()
          && (redirectColumns.size() != 2 || redirectColumns.contains(""))) {
        throw new BadInputException(
            "--redirects-columns: expected OLD,NEW, found \"%s\""
                .formatted(String.join(",", redirectColumns)));
      }
    }

    /** The columns that they read. */
    public List<String> columns() {
      return Stream.concat(where.stream(), latestBy.stream())
          .flatMap(Expression::columns)
          .distinct()
          .toList();
    }
  }

  /**
   * In the order in which they apply.
   *
   * @param unitWeights whether each link starts with the weight 1, whatever the input says
   */
  public record Shaping(
      boolean unitWeights, boolean distinct, double internalWeight, boolean reverse) {
    public static final Shaping NONE = new Shaping(false, false, 1, false);

    /** Whether links within a host are kept, with another weight. */
    public boolean reweighs() {
      return internalWeight != 0 && internalWeight != 1;
    }

    public Shaping reversed() {
      return new Shaping(unitWeights, distinct, internalWeight, !reverse);
    }

    public Shaping withUnitWeights() {
      return new Shaping(true, distinct, internalWeight, reverse);
    }
  }

  /** Throws if a rule needs URLs. */
  public void refuseForNumbers(String input) {
    if (reading.normalize || shaping.internalWeight != 1) {
      throw new BadInputException(
          "%s: %s needs URLs, and these ids are numbers"
              .formatted(input, reading.normalize ? "--normalize" : "--internal-weight"));
    }
  }

  /** Reads their options. */
  public static LinkRules from(Options options) {
    options.describe(
        "--where",
        "Keeps the records for which this SQL condition is true; of --graph, the vertices.");
    options.describe(
        "--normalize", "Merges the spellings of a URL, and drops links to what is none.");
    options.describe(
        "--latest-by",
        "Of a source's records, keeps those greatest in this column, or in a CAST of it.");
    options.describe(
        "--redirects", "Pairs of ids. The first is replaced by the second everywhere.");
    options.describe(
        "--redirects-columns", "OLD,NEW: names in its header, or positions from 0 if it has none.");
    options.describe("--distinct", "Repeated links count once, with their greatest weight.");
    options.describe(
        "--internal-weight", "Multiplies the weight of links within a host. 0 drops them.");
    options.describe("--reverse", "Every link leads the other way.");
    return new LinkRules(
        new Reading(
            options.optionalText("--where").map(text -> Expression.condition("--where", text)),
            options.flag("--normalize"),
            options.optionalText("--latest-by").map(text -> Expression.column("--latest-by", text)),
            options.optionalLocation("--redirects"),
            options
                .optionalText("--redirects-columns")
                .map(names -> List.of(names.split(",", -1)))
                .orElse(List.of())),
        new Shaping(
            false,
            options.flag("--distinct"),
            options.number("--internal-weight", 0, 1000, 1),
            options.flag("--reverse")));
  }
}
