package tessera.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadRecordException;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Records;
import tessera.api.ServedTable;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.testkit.JobTester;

/** What a serving job saves of DuckDB's Parquet reads as the files do. */
class SavedParquetIT {
  private static final int ROWS = 3000;

  @TempDir Path directory;

  /** Writes lines of one partition. */
  private interface Writer {
    void write(Partition partition, Output.Lines lines);
  }

  @Test
  void recordsKeepEveryTypeOfField() throws Exception {
    String rows =
        """
        SELECT (-i)::INT a, (18446744073709551615 - i)::UBIGINT b, nullif(i % 7, 0) / 3 c,
          (12345678901234567890.1200 + i)::DECIMAL(30, 4) d, i % 2 = 0 e, nullif(repeat('é', i % 4), 'é') f,
          CASE WHEN i % 5 > 0 THEN [nullif(j, 1)::DECIMAL(9, 2) FOR j IN range(i % 4)] END g,
          [nullif('u' || j, 'u2') FOR j IN range(i % 6)] h
        """;
    List<String> columns = List.of("a", "b", "c", "d", "e", "f", "g", "h");

    List<String> lines =
        sameWhenSaved(
            rows,
            (tables, options) -> {
              var source =
                  Records.columns(
                      FileInput.from(options), columns, row -> row.position() + show(row));
              Records<String> records = Records.declare(tables, "rows", source);
              return (partition, out) ->
                  partition.of(records).forEach(text -> out.add(text).endLine());
            });

    assertThat(lines)
        .hasSize(ROWS)
        .contains(
            "4[-3,18446744073709551612,1.0,12345678901234567893.1200,false,ééé,[0.00,null,2.00],[u0,u1,null]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"'sku-' || i; sku-7 7.0", "(-i)::INT; -7 7.0"},
      quoteCharacter = '"')
  void vectorsKeepTheirIds(String id, String line) throws Exception {
    List<String> lines =
        sameWhenSaved(
            "SELECT " + id + " id, [i / 3, i]::FLOAT[] v",
            (tables, options) -> {
              Points points = Points.declare(tables, "points", options);
              return (partition, out) -> {
                Points.View own = partition.of(points);
                own.forEach(
                    (number, values, at) ->
                        own.writeId(out, number).add(Float.toString(values[at + 1])).endLine());
              };
            });

    assertThat(lines).hasSize(ROWS).contains(line);
  }

  @Test
  void graphKeepsTheSignOfItsIds() throws Exception {
    List<String> lines =
        sameWhenSaved(
            "SELECT (i - 1500)::INT src, (i - 1499)::INT dst",
            (tables, options) -> {
              Graph graph =
                  Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW));
              return (partition, out) -> {
                Graph.View own = partition.of(graph);
                own.forEachVertex(
                    vertex -> own.ids().write(out, vertex.id()).add(vertex.outDegree()).endLine());
              };
            });

    assertThat(lines).hasSize(ROWS + 1).contains("-1500 1", "1500 0");
  }

  private static String show(Fields fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(column -> fields.isNull(column) ? "null" : show(fields, column))
        .collect(Collectors.joining(",", "[", "]"));
  }

  private static String show(Fields fields, int column) {
    try {
      return fields.getString(column);
    } catch (BadRecordException _) {
      return show(fields.getList(column));
    }
  }

  /** A job that declares a service saves its input, although this one never serves. */
  private List<String> sameWhenSaved(String select, BiFunction<Tables, Options, Writer> input)
      throws Exception {
    Path file = directory.resolve("in.parquet");
    DuckDb.run(
        "COPY (%s FROM range(%d) t(i)) TO '%s' (FORMAT parquet, ROW_GROUP_SIZE 2048)",
        select, ROWS, file);
    Supplier<Job> job =
        () ->
            (tables, options) -> {
              Writer writer = input.apply(tables, options);
              if (options.flag("--serve")) {
                ServedTable.declare(tables, tables.longs("n", Partitioner.hash(), Merge.sum()));
              }
              Output output = tables.output();
              Consumer<Partition> body = partition -> writer.write(partition, partition.of(output));
              var write = tables.kernel("write", body);
              return controller -> controller.pass(write);
            };
    JobTester tester = new JobTester().crashRuns(2).copy(file, "in.parquet");
    List<String> lines = tester.run(job, "--input=in.parquet", "--serve").lines();
    assertThat(lines).isEqualTo(tester.run(job, "--input=in.parquet").lines());
    return lines;
  }
}
