package tessera.simulation.workload;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import tessera.api.Broadcast;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.ServedTable;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexValues;

/**
 * Serves counters, and before each round of serving hashes all that its kernels see of its input.
 * It fails if that is ever other than at first, down to the numbers of text ids, the partition of
 * every key and the order of records.
 *
 * <p>The part of the hash that does not depend on the cluster is the counter {@link #CONTENT}. With
 * {@code --batch} the job only writes that to the file {@code content} of its output.
 *
 * <p>The backups in {@code src/test/backups} are of this job, so its declarations and its hashes
 * must not change, and it uses only what their releases had.
 */
public final class InputProbe implements Job {
  public static final long CONTENT = -1;

  /** Sums of one kernel. {@code placed} also depends on where and in which order it sees things. */
  private static final class Hashes {
    long content;
    long placed;

    void add(long... parts) {
      long hash = 0;
      for (long part : parts) {
        hash = Partitioner.mix(hash + part);
      }
      content += hash >>> 24;
    }

    void place(long part) {
      placed = Partitioner.mix(placed + part);
    }
  }

  /** Looks at one input in one partition. */
  private interface Probe {
    void look(Partition partition, Hashes hashes);
  }

  @Override
  public Program declare(Tables tables, Options options) {
    LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    List<Probe> probes = new ArrayList<>();
    switch (options.choice("--kind", "graph", "records", "vectors").orElse("graph")) {
      case "records" -> probes.add(ofRecords(tables, FileInput.from(options)));
      case "vectors" -> probes.add(ofPoints(Points.declare(tables, "points", options)));
      default -> probes.addAll(ofGraph(tables, options));
    }
    LongAggregate content = tables.longAggregate("content", Merge.sum());
    LongAggregate placed = tables.longAggregate("placed", Merge.sum());
    Kernel<Codec.Nothing> look =
        tables.kernel(
            "look",
            partition -> {
              Hashes hashes = new Hashes();
              probes.forEach(probe -> probe.look(partition, hashes));
              hashes.place(partition.index());
              partition.update(content, hashes.content);
              partition.update(placed, hashes.placed >>> 24);
              if (partition.round() == 1) {
                partition.of(counts).update(CONTENT, hashes.content);
              }
            });
    if (options.flag("--batch")) {
      Output output = tables.output();
      return controller -> {
        controller.round(look);
        byte[] text = Long.toString(controller.get(content)).getBytes(StandardCharsets.UTF_8);
        controller.write(output, "content", text);
      };
    }
    ServedTable.declare(tables, counts);
    return controller -> {
      // The first round marks the vertices.
      controller.round(look);
      List<Long> first = see(controller, look, content, placed);
      controller.loop(
          Codec.NOTHING,
          Codec.Nothing.NOTHING,
          _ -> true,
          nothing -> {
            controller.serve();
            if (!see(controller, look, content, placed).equals(first)) {
              throw new AssertionError("the job's kernels see another input than at first");
            }
            return nothing;
          });
    };
  }

  private static List<Long> see(
      Controller controller, Kernel<Codec.Nothing> look, LongAggregate one, LongAggregate other) {
    controller.round(look);
    return List.of(controller.get(one), controller.get(other));
  }

  private static List<Probe> ofGraph(Tables tables, Options options) {
    GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW);
    Graph graph =
        Graph.declare(tables, "links", options.flag("--weighted") ? input.withWeights() : input);
    LongTable marks = tables.longs("marks", graph.vertices(), Merge.sum());
    List<Probe> probes = new ArrayList<>();
    probes.add(
        (partition, hashes) -> {
          Graph.View own = partition.of(graph);
          own.forEachVertex(
              vertex -> {
                long name = Codec.STRING.hash(own.ids().format(vertex.id()));
                hashes.add(name, vertex.outDegree());
                hashes.place(vertex.id() + vertex.get(marks));
                if (partition.round() == 1) {
                  vertex.update(marks, name >>> 8);
                }
                vertex.forEachEdge(
                    (target, weight) ->
                        hashes.add(
                            name,
                            Codec.STRING.hash(own.ids().format(target)),
                            Double.doubleToLongBits(weight)));
              });
        });
    Optional<String> values = options.optionalLocation("--values");
    Optional<String> listed = options.optionalLocation("--listed");
    values.ifPresent(at -> probes.add(ofValues(VertexValues.declare(tables, "values", at), graph)));
    listed.ifPresent(at -> probes.add(ofValues(VertexValues.declareIds(tables, "ids", at), graph)));
    return probes;
  }

  private static Probe ofValues(VertexValues values, Graph graph) {
    return (partition, hashes) -> {
      var ids = partition.of(graph).ids();
      partition
          .of(values)
          .forEach(
              ids,
              (id, value) ->
                  hashes.add(Codec.STRING.hash(ids.format(id)), Double.doubleToLongBits(value)));
    };
  }

  private static Probe ofRecords(Tables tables, FileInput files) {
    Records.Source<String> rows =
        Records.columns(
            files,
            List.of("name", "count"),
            row -> row.position() + (row.isNull(0) ? "" : row.getString(0)) + row.getLong(1));
    Records<String> cached = Records.declare(tables, "cached", rows.cached(Codec.STRING));
    Records<String> lines =
        Records.declare(
            tables, "lines", Records.lines(files, line -> line.file() + line.getString(0)));
    Broadcast<List<String>> all = tables.broadcast("all", cached, Collectors.toList());
    return (partition, hashes) -> {
      for (Records<String> records : List.of(cached, lines)) {
        partition
            .of(records)
            .forEach(
                record -> {
                  hashes.add(Codec.STRING.hash(record));
                  hashes.place(Codec.STRING.hash(record));
                });
      }
      if (partition.index() == 0) {
        hashes.add(partition.get(all).hashCode());
      }
    };
  }

  private static Probe ofPoints(Points points) {
    return (partition, hashes) -> {
      Points.View own = partition.of(points);
      own.forEach(
          (number, values, offset) -> {
            hashes.place(number);
            for (int i = 0; i < own.dimensions(); i++) {
              hashes.add(number, i, Float.floatToRawIntBits(values[offset + i]));
            }
          });
    };
  }
}
