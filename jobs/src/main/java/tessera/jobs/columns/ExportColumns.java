package tessera.jobs.columns;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphColumn;
import tessera.graph.GraphInput;
import tessera.graph.VertexCondition;
import tessera.jobs.output.VertexOutput;

/** Writes a line for each vertex of a kept graph: its id, and its values in some columns. */
public final class ExportColumns implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    options.describe("--graph", "The kept graph.");
    options.describe("--columns", "Its columns, as A,B; or id, for the ids alone.");
    GraphInput input = GraphInput.kept(options.text("--graph"), GraphInput.Use.VERTICES);
    boolean writesAll =
        Stream.of("--top", "--where").allMatch(name -> options.optionalText(name).isEmpty());
    Graph graph =
        Graph.declare(tables, "graph", writesAll ? input.writtenTo(tables.output()) : input);
    List<String> names =
        options
            .optionalText("--columns")
            .filter(all -> !all.equals("id"))
            .map(all -> List.of(all.split(",", -1)))
            .orElse(List.of());
    if (names.stream().distinct().count() < names.size()) {
      throw new BadInputException("--columns names a column twice: " + String.join(",", names));
    }
    List<GraphColumn> columns =
        names.stream().map(name -> GraphColumn.declare(tables, graph, name)).toList();
    Output output =
        tables.output(
            Stream.concat(
                    Stream.of(Column.id("id")),
                    outputNames(names).stream().map(name -> new Column(name, Column.Type.ANY)))
                .toList());
    options.describe(
        "--top", "Only so many vertices, with the greatest values in the first column.");
    options.describe("--ascending", "Has --top take the least values.");
    long count = options.integer("--top", 1, Long.MAX_VALUE, 0);
    boolean ascending = options.flag("--ascending");
    if (count == 0 ? ascending : columns.isEmpty()) {
      throw new BadInputException(count == 0 ? "--ascending needs --top" : "--top needs --columns");
    }
    options.describe(
        "--where", "Only the vertices for which this SQL condition on columns is true.");
    Optional<VertexCondition> where =
        options
            .optionalText("--where")
            .map(text -> VertexCondition.declare(tables, graph, text, columns));
    Function<Partition, IntStream> candidates =
        partition ->
            IntStream.range(0, partition.of(graph).size())
                .filter(where.map(each -> each.in(partition)).orElse(_ -> true));
    Optional<Top> top =
        count == 0
            ? Optional.empty()
            : Optional.of(new Top(tables, columns.getFirst(), candidates, count, ascending));
    Kernel<Top.Key> write =
        tables.kernel(
            "write",
            Codec.ofRecord(Top.Key.class),
            (partition, last) ->
                write(
                    partition.of(graph),
                    top.map(some -> some.upTo(last, partition))
                        .or(() -> where.map(_ -> candidates.apply(partition).toArray())),
                    columns.stream().map(partition::of).toList(),
                    partition.of(output)));
    return controller ->
        controller.pass(write, top.map(some -> some.findLast(controller)).orElse(Top.Key.LAST));
  }

  /** An output's names must differ in more than case, as Spark's must. So A,a becomes A,a_. */
  private static List<String> outputNames(List<String> columns) {
    List<String> names = new ArrayList<>();
    for (String column : columns) {
      String name = column;
      while (names.stream().anyMatch(name::equalsIgnoreCase)
          || (!name.equals(column) && columns.contains(name))) {
        name += "_";
      }
      names.add(name);
    }
    return names;
  }

  private static void write(
      Graph.View own, Optional<int[]> chosen, List<GraphColumn.View> columns, Output.Lines lines) {
    int count = chosen.map(some -> some.length).orElse(own.size());
    IntUnaryOperator indexAt = chosen.isPresent() ? at -> chosen.get()[at] : at -> at;
    List<GraphColumn.View> labels =
        columns.stream().filter(each -> each.type() == Column.Type.ID).toList();
    int batch = Math.max(1, VertexOutput.LABELS_PER_BATCH / Math.max(1, labels.size()));
    for (int first = 0; first < count; first += batch) {
      int from = first;
      int end = Math.min(count, first + batch);
      long[] named =
          labels.stream()
              .flatMapToLong(
                  each -> IntStream.range(from, end).map(indexAt).mapToLong(each::getLong))
              .toArray();
      own.ids().prefetch(named, named.length);
      for (int at = from; at < end; at++) {
        int index = indexAt.applyAsInt(at);
        own.ids().write(lines, own.idAt(index));
        for (GraphColumn.View column : columns) {
          column.write(lines, index);
        }
        lines.endLine();
      }
    }
  }
}
