package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Partition;
import tessera.api.Records;
import tessera.api.Tables;
import tessera.graph.EdgeTexts;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexValues;
import tessera.protocol.Failure;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** Inputs that kernels read in every round, and an edit that keeps their size and time. */
class SameSizeAndTimeTest {
  private static final String LINKS = World.SHARED + "/links";
  private static final String VALUES = World.SHARED + "/values";
  private static final String IDS = World.SHARED + "/ids";

  @ParameterizedTest
  @CsvSource({
    "records, numbers",
    "broadcast, numbers",
    "values, numbers",
    "values, text",
    "ids, numbers",
    "ids, text",
    "weighted, numbers",
    "weighted, text",
    "anchors, text"
  })
  void editIsNoticedByWorkersThatHaveNotReadTheFileYet(String input, String ids) {
    run(input, ids, _ -> {}).requireDone();

    SingleJobRun.Ending edited =
        run(
            input,
            ids,
            disk ->
                (input.equals("anchors") ? List.of(LINKS) : List.of(VALUES, IDS))
                    .forEach(file -> disk.editKeepingVersion(file, "3".getBytes(UTF_8))));

    assertThat(edited.failure().map(Failure::message).orElse("done")).contains("the input changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"anchors", "records"})
  void editBetweenTheLoadsOfTwoInputsOfOneFileIsNoticed(String second) {
    assertThat(editBetweenLoads(second)).contains("the input changed");
  }

  @Test
  @Tag("known-bug")
  void editBetweenTheLoadsOfTwoParsedInputsIsNoticed() {
    assertThat(editBetweenLoads("cached")).isEqualTo("done");
  }

  /** The parser of a third input, which is loaded between the two, makes the edit. */
  private static String editBetweenLoads(String second) {
    List<Disk> disk = new ArrayList<>();
    Job job =
        (tables, options) -> {
          Graph graph =
              Graph.declare(tables, "graph", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
          Records.Source<String> editor =
              Records.lines(
                  FileInput.of(IDS),
                  _ -> {
                    disk.getFirst().editKeepingVersion(LINKS, "2".getBytes(UTF_8));
                    return "";
                  });
          var _ = Records.declare(tables, "editor", editor.cached(Codec.STRING));
          Consumer<Partition> reader;
          if (second.equals("anchors")) {
            reader = reader(second, tables, graph);
          } else {
            var source = Records.lines(FileInput.of(LINKS), line -> line.getString(0));
            var lines =
                Records.declare(
                    tables,
                    "lines",
                    second.equals("cached") ? source.cached(Codec.STRING) : source);
            reader = own -> own.of(lines).forEach(_ -> {});
          }
          var read = tables.kernel("read", reader);
          return controller -> controller.round(read);
        };
    return new SingleJobRun(
            () -> job,
            List.of("--input", LINKS, "--ids", "text", "--columns", "0,1"),
            Map.of(LINKS, "1 2 a\n2 3 b\n".getBytes(UTF_8), IDS, "1\n".getBytes(UTF_8)))
        .run(3, 6, 1, stage -> disk.add(stage.cluster().world().shared()))
        .failure()
        .map(Failure::message)
        .orElse("done");
  }

  private static SingleJobRun.Ending run(String input, String ids, Consumer<Disk> edit) {
    // A recovery would read the graph again, which notices the edit by itself.
    boolean recovers = !input.equals("anchors");
    Job job =
        (tables, options) -> {
          Graph graph =
              Graph.declare(tables, "graph", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
          var read = tables.kernel("read", reader(input, tables, graph));
          var idle = tables.kernel("idle", _ -> {});
          return controller -> {
            for (int round = 1; round <= 8; round++) {
              controller.round(recovers || round == 8 ? read : idle);
            }
          };
        };
    Map<String, byte[]> files =
        Map.of(
            LINKS, "1 2 a\n2 3 b\n".getBytes(UTF_8),
            VALUES, "1 5\n2 6\n".getBytes(UTF_8),
            IDS, "1\n2\n".getBytes(UTF_8));
    return new SingleJobRun(
            () -> job, List.of("--input", LINKS, "--ids", ids, "--columns", "0,1"), files)
        .run(
            3,
            6,
            1,
            stage ->
                stage
                    .submission()
                    .onRound(
                        4,
                        () -> {
                          edit.accept(stage.cluster().world().shared());
                          if (recovers) {
                            stage.cluster().workers().forEach(Machine::kill);
                            stage.cluster().workers().forEach(stage.cluster()::start);
                          }
                        }));
  }

  private static Consumer<Partition> reader(String input, Tables tables, Graph graph) {
    return switch (input) {
      case "records" -> {
        var lines = lines(tables);
        yield own -> own.of(lines).forEach(_ -> {});
      }
      case "broadcast" -> {
        var all = tables.broadcast("all", lines(tables), Collectors.toList());
        yield own -> assertThat(own.get(all)).hasSize(2);
      }
      case "anchors" -> {
        var texts = EdgeTexts.declare(tables, graph, "2");
        yield own -> own.of(texts).forEach(own.of(graph).ids(), (_, _, _) -> {});
      }
      case "weighted" -> {
        var list = VertexValues.declareIds(tables, "list", VALUES);
        yield own -> own.of(list).forEachWeighted(own.of(graph).ids(), (_, _, _) -> {});
      }
      default -> {
        var list =
            input.equals("ids")
                ? VertexValues.declareIds(tables, "list", IDS)
                : VertexValues.declare(tables, "list", VALUES);
        yield own -> own.of(list).forEach(own.of(graph).ids(), (_, _) -> {});
      }
    };
  }

  private static Records<String> lines(Tables tables) {
    return Records.declare(
        tables, "lines", Records.lines(FileInput.of(VALUES), line -> line.getString(0)));
  }
}
