import static tessera.api.Partitioner.mix;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

/**
 * Writes a graph's vertices with a kernel that any worker may run. Each run leaves a file in the
 * directory --runs as it begins and ends. The first run of a partition that has a file "P.stalls"
 * there waits for a rival run, as that file says: part of the way through, until the rival has
 * reached its "begin" or its "end"; or if "late", until it begins, and again after the last line.
 *
 * <p>checker/references/lending.py works the lines out. Change the two together.
 */
public final class Lending implements Job {
  private static final int ROUNDS = 3;
  private static final long RUN_NANOS = 400_000_000;
  private static final long PATIENCE_NANOS = 15_000_000_000L;

  @Override
  public Program declare(Tables tables, Options options) {
    String runs = options.text("--runs");
    Output output = tables.output();
    GraphInput input = GraphInput.from(options, GraphInput.Use.SEND_ALONG).writtenTo(output);
    Graph links = Graph.declare(tables, "links", input);
    LongTable sums = tables.longs("sums", links.vertices(), Merge.sum());
    LongAggregate count = tables.longAggregate("count", Merge.sum());
    LongAggregate total = tables.longAggregate("total", Merge.sum());

    var stir =
        tables.kernel(
            "stir",
            partition ->
                partition.of(links).sendAlong(sums, it -> mix(it.get(sums) + it.outDegree())));
    var write =
        tables.kernel(
            "write",
            partition -> {
              var run = new Run(Path.of(runs), partition.index());
              Graph.View graph = partition.of(links);
              Output.Lines lines = partition.of(output);
              graph.forEachVertex(
                  vertex -> {
                    long sum = vertex.get(sums);
                    graph.ids().write(lines, vertex.id()).add(vertex.outDegree());
                    lines.add(sum >>> 1).endLine();
                    partition.update(count, 1);
                    partition.update(total, sum);
                    if (vertex.index() == graph.size() / 10) {
                      run.linger();
                    }
                  });
              run.end();
            });

    return controller -> {
      for (int round = 0; round < ROUNDS; round++) {
        controller.round(stir);
      }
      controller.pass(write);
      controller.note("wrote " + controller.get(count) + " " + controller.get(total));
    };
  }

  /** Its files are named PARTITION.WORKER.NANOS.begin and .end. */
  private static final class Run {
    private final Path directory;
    private final int partition;
    private final String name;
    private final String stall;

    Run(Path directory, int partition) {
      this.directory = directory;
      this.partition = partition;
      var worker = Pattern.compile("worker-\\d+").matcher(read(Path.of("/proc/self/cmdline")));
      name = partition + "." + (worker.find() ? worker.group() : "") + "." + System.nanoTime();
      Path stalls = directory.resolve(partition + ".stalls");
      stall = others("begin").isEmpty() && Files.exists(stalls) ? read(stalls) : "";
      mark("begin");
    }

    void linger() {
      if (!stall.isEmpty()) {
        awaitRival(stall.equals("end") ? "end" : "begin");
      }
      if (stall.isEmpty() || stall.equals("begin")) {
        LockSupport.parkNanos(RUN_NANOS);
      }
    }

    void end() {
      if (stall.equals("late")) {
        awaitRival("end");
        LockSupport.parkNanos(2 * RUN_NANOS);
      }
      mark("end");
    }

    private void awaitRival(String step) {
      long deadline = System.nanoTime() + PATIENCE_NANOS;
      while (others(step).isEmpty() && System.nanoTime() < deadline) {
        LockSupport.parkNanos(2_000_000);
      }
    }

    private void mark(String step) {
      try {
        Files.createFile(directory.resolve(name + "." + step));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private List<String> others(String step) {
      try (Stream<Path> files = Files.list(directory)) {
        return files
            .map(file -> file.getFileName().toString())
            .filter(it -> it.startsWith(partition + ".") && it.endsWith(step))
            .filter(it -> !it.startsWith(name))
            .toList();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static String read(Path file) {
      try {
        return Files.readString(file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
