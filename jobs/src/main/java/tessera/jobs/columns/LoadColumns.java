package tessera.jobs.columns;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.api.BadInputException;
import tessera.api.ByteSlice;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;

/** Saves columns of a kept graph from files, whose records are an id and some numbers. */
public final class LoadColumns implements Job {
  private static final int BATCH = 1 << 14;

  /** A record. Its values are doubles, as their bits. */
  private record Entry(byte[] id, long[] values) {}

  @Override
  public Program declare(Tables tables, Options options) {
    FileInput files = FileInput.from(options);
    options.describe("--graph", "The kept graph.");
    options.describe("--columns", "ID,VALUE[,VALUE...], by name or position from 0.");
    options.describe(
        "--into", "The names that the values get in the graph, if not those in --columns.");
    options.describe("--default", "The value of a vertex that has no record, and of a null.");
    if (files.columns().size() < 2) {
      throw new BadInputException(
          "--columns: expected the column of ids, and then those to load, as id,spam");
    }
    boolean byPosition = files.columns().stream().anyMatch(name -> name.matches("[0-9]+"));
    List<String> names =
        options
            .optionalText("--into")
            .map(all -> List.of(all.split(",", -1)))
            .orElse(byPosition ? List.of() : files.columns().subList(1, files.columns().size()));
    if (names.size() != files.columns().size() - 1) {
      throw new BadInputException("--into needs a name for each of --columns after the first");
    }
    long fallback =
        Double.doubleToLongBits(
            options.number("--default", -Double.MAX_VALUE, Double.MAX_VALUE, 0));
    Graph graph =
        Graph.declare(
            tables,
            "graph",
            GraphInput.kept(options.text("--graph"), GraphInput.Use.VERTICES).into(names));
    // As the job's own names, which a file without a header has in this order.
    FileInput named = byPosition ? files : files.withColumns(List.of());
    Records<Entry> entries =
        Records.declare(
            tables,
            "records",
            Records.columns(
                named, files.columns(), fields -> parse(fields, names.size(), fallback)));
    // A vertex has 1 here, and 1 more for each of its records.
    LongTable marks = tables.longs("marks", graph.vertices(), Merge.sum());
    List<LongTable> values =
        names.stream()
            .map(name -> tables.longs("values of " + name, graph.vertices(), Merge.sum()))
            .toList();
    LongAggregate read = tables.longAggregate("read", Merge.sum());
    LongAggregate matched = tables.longAggregate("matched", Merge.sum());
    Output output = tables.output();

    var mark =
        tables.kernel(
            "mark",
            partition -> partition.of(graph).forEachVertex(vertex -> vertex.update(marks, 1)));
    var send =
        tables.kernel(
            "send",
            partition -> {
              List<Entry> batch = new ArrayList<>();
              Runnable flush =
                  () -> {
                    partition.update(read, batch.size());
                    partition.update(
                        matched,
                        send(
                            batch,
                            partition.of(graph).ids(),
                            partition.of(marks),
                            values.stream().map(partition::of).toList()));
                    batch.clear();
                  };
              partition
                  .of(entries)
                  .forEach(
                      entry -> {
                        batch.add(entry);
                        if (batch.size() == BATCH) {
                          flush.run();
                        }
                      });
              flush.run();
            });
    var write =
        tables.kernel(
            "write",
            partition -> {
              VertexIds ids = partition.of(graph).ids();
              Output.Lines lines = partition.of(output);
              partition
                  .of(graph)
                  .forEachVertex(
                      vertex -> {
                        long records = vertex.get(marks) - 1;
                        if (records > 1) {
                          throw new BadInputException(
                              "%s has %d records for %s, and a column takes one"
                                  .formatted(files.name(), records, ids.format(vertex.id())));
                        }
                        ids.write(lines, vertex.id());
                        for (LongTable table : values) {
                          lines.add(
                              Double.longBitsToDouble(records == 0 ? fallback : vertex.get(table)));
                        }
                        lines.endLine();
                      });
            });

    return controller -> {
      controller.pass(mark);
      controller.pass(send);
      long unknown = controller.get(read) - controller.get(matched);
      if (unknown > 0 && controller.get(matched) == 0) {
        throw new BadInputException(
            "none of the %d ids in %s is a vertex of the graph".formatted(unknown, files.name()));
      } else if (unknown > 0) {
        controller.note(
            "Left out %d of %d records, whose ids are not in the graph"
                .formatted(unknown, controller.get(read)));
      }
      controller.pass(write);
    };
  }

  private static Entry parse(Fields fields, int count, long fallback) {
    long[] values = new long[count];
    Arrays.setAll(
        values,
        at -> fields.isNull(at + 1) ? fallback : Double.doubleToLongBits(fields.getDouble(at + 1)));
    ByteSlice id = fields.getBytes(0);
    return new Entry(
        Arrays.copyOfRange(id.array(), id.offset(), id.offset() + id.length()), values);
  }

  /** Returns how many of the ids are vertices. */
  private static long send(
      List<Entry> entries, VertexIds ids, LongTable.View marks, List<LongTable.View> values) {
    List<OptionalLong> numbers = ids.parseAll(entries.stream().map(Entry::id).toList());
    int[] known =
        IntStream.range(0, entries.size()).filter(at -> numbers.get(at).isPresent()).toArray();
    long[] vertices = IntStream.of(known).mapToLong(at -> numbers.get(at).orElseThrow()).toArray();
    long[] marked = marks.fetch(vertices).await();
    for (int at = 0; at < known.length; at++) {
      if (marked[at] > 0) {
        marks.update(vertices[at], 1);
        for (int column = 0; column < values.size(); column++) {
          values.get(column).update(vertices[at], entries.get(known[at]).values[column]);
        }
      }
    }
    return LongStream.of(marked).sum();
  }
}
