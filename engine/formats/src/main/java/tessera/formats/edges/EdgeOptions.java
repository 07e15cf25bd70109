package tessera.formats.edges;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.Fields;
import tessera.api.Output;
import tessera.core.spi.InputRules;

/**
 * How records become edges.
 *
 * @param rows whether each line of text is a source and then all its targets
 * @param relativeWeights whether weights are a source's proportions, among which a null has no
 *     meaning
 * @param savesWeights whether weights are only kept for other jobs. An edge is then bad only if it
 *     would be for a job that uses none, and a weight that no job could use is negative
 * @param filters an edge is kept if all of them accept it
 * @param grouping gives the id that replaces a text id. Edges within a group are left out
 * @param outputFormat a text id that it cannot hold is a bad record. {@code BINARY} holds any
 */
public record EdgeOptions(
    boolean rows,
    boolean relativeWeights,
    boolean savesWeights,
    List<Filter> filters,
    Optional<Grouping> grouping,
    Output.Format outputFormat,
    IdChoice idChoice,
    LinkRules links) {
  public static final EdgeOptions NONE =
      new EdgeOptions(
          false,
          false,
          false,
          List.of(),
          Optional.empty(),
          Output.Format.BINARY,
          IdChoice.USUAL,
          LinkRules.NONE);

  /** How a graph came by its kind of ids. */
  public enum IdChoice {
    USUAL,
    /** The user has said that they are numbers, and not left that to the input. */
    STATED_NUMBERS,
    /** They are text only because one of the {@link LinkRules} needs URLs. */
    TEXT_FOR_RULES
  }

  /** A test of an edge's fields: its source, its target and then these columns. */
  public record Filter(List<String> columns, Predicate<Fields> keeps) {}

  public EdgeOptions withRows(boolean inRows) {
    return new EdgeOptions(
        inRows, relativeWeights, savesWeights, filters, grouping, outputFormat, idChoice, links);
  }

  public EdgeOptions withIdChoice(IdChoice choice) {
    return new EdgeOptions(
        rows, relativeWeights, savesWeights, filters, grouping, outputFormat, choice, links);
  }

  public EdgeOptions withLinks(LinkRules rules) {
    return new EdgeOptions(
        rows, relativeWeights, savesWeights, filters, grouping, outputFormat, idChoice, rules);
  }

  public EdgeOptions withShaping(LinkRules.Shaping shaping) {
    return withLinks(new LinkRules(links.reading(), shaping));
  }

  /** How the table of redirects is read. */
  public EdgeOptions ofRedirects() {
    var spelling =
        new LinkRules.Reading(
            Optional.empty(),
            links.reading().normalize(),
            Optional.empty(),
            Optional.empty(),
            List.of());
    return NONE.withOutputFormat(outputFormat)
        .withLinks(new LinkRules(spelling, LinkRules.Shaping.NONE));
  }

  public EdgeOptions savingWeights() {
    return new EdgeOptions(rows, false, true, filters, grouping, outputFormat, idChoice, links);
  }

  public EdgeOptions withRelativeWeights() {
    return new EdgeOptions(rows, true, false, filters, grouping, outputFormat, idChoice, links);
  }

  public EdgeOptions withFilter(Filter filter) {
    List<Filter> all = Stream.concat(filters.stream(), Stream.of(filter)).toList();
    return new EdgeOptions(
        rows, relativeWeights, savesWeights, all, grouping, outputFormat, idChoice, links);
  }

  /** Groups what any earlier grouping gives. */
  public EdgeOptions withGrouping(Grouping group) {
    Grouping both = grouping.isPresent() ? new Grouping.Nested(grouping.get(), group) : group;
    LinkRules.Shaping shaping = links.shaping();
    if (shaping.internalWeight() != 1 && group instanceof Grouping.Custom) {
      throw new BadInputException(
          "--internal-weight does not apply to a job's own groups of pages");
    }
    // No link within a host is left to weigh.
    return with(Optional.of(both), outputFormat)
        .withShaping(
            new LinkRules.Shaping(shaping.unitWeights(), shaping.distinct(), 1, shaping.reverse()));
  }

  public EdgeOptions withOutputFormat(Output.Format format) {
    return with(grouping, format);
  }

  /** For a reader of edges that are to be grouped later, by {@link #group}. */
  public EdgeOptions ungrouped() {
    return with(Optional.empty(), Output.Format.BINARY);
  }

  /** As the release that had these rules read them. */
  public EdgeOptions under(InputRules rules) {
    return with(
        grouping.map(each -> each.under(rules)),
        rules.isEarlier() ? Output.Format.BINARY : outputFormat);
  }

  private EdgeOptions with(Optional<Grouping> groups, Output.Format format) {
    return new EdgeOptions(
        rows, relativeWeights, savesWeights, filters, groups, format, idChoice, links);
  }

  /** Groups edges on their way to a sink, for one thread. An id without a group fails the job. */
  public EdgeReader.TextSink group(EdgeReader.TextSink sink) {
    if (grouping.isEmpty() && !links.reading().normalize()) {
      return sink;
    }
    TextEdgeBuilder grouped =
        new TextEdgeBuilder(
            grouping, links.reading().normalize(), Optional.empty(), outputFormat, sink);
    return edges -> {
      byte[] text = edges.bytes();
      try {
        for (int i = 0; i < edges.count(); i++) {
          if (!edges.repeatsSource(i)) {
            grouped.setSource(text, edges.sourceStarts[i], edges.sourceEnds[i]);
          }
          if (!edges.hasTarget(i)
              || !grouped.addEdge(
                  text, edges.targetStarts[i], edges.targetEnds[i], edges.weights[i])) {
            grouped.addVertex();
          }
        }
      } catch (BadRecordException e) {
        throw new BadInputException(
            "expected %s, found %s".formatted(e.getMessage(), grouped.lastId()));
      }
      grouped.flush(text);
    };
  }

  /** Weights are not read if each link starts with the weight 1. */
  EdgeReader.Columns asRead(EdgeReader.Columns columns) {
    return columns == EdgeReader.Columns.WEIGHTED_LINKS && links.shaping().unitWeights()
        ? EdgeReader.Columns.LINKS
        : columns;
  }

  /** The columns that the filters and rules read, each once. */
  List<String> filterColumns() {
    return Stream.concat(
            filters.stream().flatMap(filter -> filter.columns.stream()),
            links.reading().columns().stream())
        .distinct()
        .toList();
  }
}
