package tessera.jobs.columns;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
import tessera.api.Partition;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;

/** Saves columns of a kept graph from files, whose records are an id and some numbers. */
public final class LoadColumns implements Job {
  private static final int BATCH = 1 << 14;
  private static final int BYTE_ORDER_MARK_BYTES = 3;

  /** The unit in which a vertex's mark counts the records that were withdrawn. */
  private static final long WITHDRAWN = 1L << 32;

  /** A record. Its values are doubles, as their bits. A header has none. */
  private record Entry(byte[] id, long[] values) {}

  /** A record of a vertex, which had so many records when the pass began. */
  private record Match(Entry entry, long vertex, long records) {
    void add(
        int sign,
        Partition partition,
        LongTable marks,
        List<LongTable> values,
        LongAggregate matched) {
      partition.update(matched, sign);
      partition.of(marks).update(vertex, sign > 0 ? 1 : WITHDRAWN - 1);
      for (int column = 0; column < values.size(); column++) {
        partition.of(values.get(column)).update(vertex, sign * entry.values[column]);
      }
    }
  }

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
    boolean byPosition = isByPosition(files.columns());
    List<String> names =
        options
            .optionalText("--into")
            .map(all -> List.of(all.split(",", -1)))
            .orElse(byPosition ? List.of() : files.columns().subList(1, files.columns().size()));
    if (names.size() != files.columns().size() - 1) {
      throw new BadInputException(
          "--into needs a name for each of --columns after the first"
              + (byPosition ? ", since a graph's column cannot be named by a number" : ""));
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
                named, files.columns(), fields -> parse(fields, files.columns(), fallback)));
    var lookup =
        new VertexLookup(
            tables,
            graph,
            (partition, ids) ->
                partition
                    .of(entries)
                    .forEach(
                        entry -> {
                          if (entry.values.length > 0) {
                            ids.accept(entry.id);
                          }
                        }));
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
            partition ->
                partition.update(
                    read,
                    match(
                        partition.of(entries),
                        batch -> lookup.find(partition, batch),
                        partition.of(marks),
                        found ->
                            found.forEach(
                                each -> each.add(1, partition, marks, values, matched)))));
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
                        long standing = vertex.get(marks) % WITHDRAWN - 1;
                        long records = standing > 0 ? standing : vertex.get(marks) / WITHDRAWN;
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

    LongAggregate contested = tables.longAggregate("contested", Merge.sum());
    var countContested =
        tables.kernel(
            "count-contested",
            partition ->
                partition
                    .of(marks)
                    .forEach((_, count) -> partition.update(contested, count > 2 ? 1 : 0)));
    // In a normalized graph several spellings name one page. Its own then counts, if it is there.
    var withdraw =
        tables.kernel(
            "withdraw",
            partition -> {
              VertexIds ids = partition.of(graph).ids();
              var _ =
                  match(
                      partition.of(entries),
                      batch -> lookup.find(partition, batch),
                      partition.of(marks),
                      found ->
                          otherSpellings(found, ids)
                              .forEach(each -> each.add(-1, partition, marks, values, matched)));
            });
    return controller -> {
      lookup.prepare(controller);
      controller.pass(mark);
      controller.pass(send);
      long all = controller.get(read);
      long unknown = all - controller.get(matched);

      if (unknown > 0 && unknown == all) {
        throw new BadInputException(
            "none of the %d ids in %s is a vertex of the graph".formatted(unknown, files.name()));
      } else if (unknown > 0) {
        controller.note(
            "Left out %d of %d records, whose ids are not in the graph".formatted(unknown, all));
      }
      controller.pass(countContested);
      long withdrawn = 0;
      if (controller.get(contested) > 0) {
        controller.pass(withdraw);
        withdrawn = -controller.get(matched);
      }
      controller.pass(write);
      if (withdrawn > 0) {
        controller.note(
            "Left out %d of %d records, whose pages have a record in their normal spelling"
                .formatted(withdrawn, all));
      }
    };
  }

  private static boolean isHeader(Fields fields, List<String> columns) {
    return fields.position() <= BYTE_ORDER_MARK_BYTES
        && !isByPosition(columns)
        && IntStream.range(0, columns.size())
            .allMatch(
                at -> !fields.isNull(at) && fields.getString(at).equalsIgnoreCase(columns.get(at)));
  }

  private static boolean isByPosition(List<String> columns) {
    return columns.stream().anyMatch(name -> name.matches("[0-9]+"));
  }

  private static Entry parse(Fields fields, List<String> columns, long fallback) {
    long[] values = new long[isHeader(fields, columns) ? 0 : columns.size() - 1];
    Arrays.setAll(
        values,
        at -> fields.isNull(at + 1) ? fallback : Double.doubleToLongBits(fields.getDouble(at + 1)));
    ByteSlice id = fields.getId(0);
    return new Entry(
        Arrays.copyOfRange(id.array(), id.offset(), id.offset() + id.length()), values);
  }

  /** Hands over the records whose ids are vertices, in batches. Returns how many it has read. */
  private static long match(
      Records.View<Entry> entries,
      Function<List<byte[]>, List<OptionalLong>> ids,
      LongTable.View marks,
      Consumer<List<Match>> visitor) {
    List<Entry> batch = new ArrayList<>();
    long[] read = {0};
    Runnable flush =
        () -> {
          read[0] += batch.size();
          visitor.accept(matchesOf(batch, ids, marks));
          batch.clear();
        };
    entries.forEach(
        entry -> {
          if (entry.values.length > 0) {
            batch.add(entry);
          }
          if (batch.size() == BATCH) {
            flush.run();
          }
        });
    flush.run();
    return read[0];
  }

  private static List<Match> matchesOf(
      List<Entry> entries, Function<List<byte[]>, List<OptionalLong>> ids, LongTable.View marks) {
    List<OptionalLong> numbers = ids.apply(entries.stream().map(Entry::id).toList());
    int[] known =
        IntStream.range(0, entries.size()).filter(at -> numbers.get(at).isPresent()).toArray();
    long[] vertices = IntStream.of(known).mapToLong(at -> numbers.get(at).orElseThrow()).toArray();
    long[] marked = marks.fetch(vertices).await();
    return IntStream.range(0, known.length)
        .filter(at -> marked[at] > 0)
        .mapToObj(at -> new Match(entries.get(known[at]), vertices[at], marked[at] - 1))
        .toList();
  }

  /** The records that compete for a page, and do not spell its URL as the graph does. */
  private static Stream<Match> otherSpellings(List<Match> all, VertexIds ids) {
    List<Match> rivals = all.stream().filter(each -> each.records > 1).toList();
    ids.prefetch(rivals.stream().mapToLong(Match::vertex).toArray(), rivals.size());
    return rivals.stream()
        .filter(
            each -> {
              String page = ids.format(each.vertex);
              return page.contains("://")
                  && !page.equals(new String(each.entry.id, StandardCharsets.UTF_8));
            });
  }
}
