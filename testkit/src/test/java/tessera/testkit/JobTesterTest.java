package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

@ExtendWith(TesseraExtension.class)
class JobTesterTest {
  /** Labels each vertex with the least id that is at most two edges away. */
  private static final Job LEAST_LABEL =
      (tables, options) -> {
        Graph graph =
            Graph.declare(
                tables, "edges", GraphInput.from(options, GraphInput.Use.SEND_ALONG).bothWays());
        LongTable labels = tables.longs("labels", graph.vertices(), Merge.min());
        Output output = tables.output();
        var start =
            tables.kernel(
                "start",
                partition ->
                    partition
                        .of(graph)
                        .forEachVertex(vertex -> vertex.update(labels, vertex.id())));
        var spread =
            tables.kernel(
                "spread",
                partition -> partition.of(graph).sendAlong(labels, vertex -> vertex.get(labels)));
        var write =
            tables.kernel(
                "write",
                partition ->
                    partition
                        .of(labels)
                        .forEach((id, label) -> partition.of(output).add(id).add(label).endLine()));
        return controller -> {
          controller.pass(start);
          controller.round(spread);
          controller.round(spread);
          controller.pass(write);
        };
      };

  @Test
  void aGraphJobRunsFromTextToLines(JobTester tester) {
    JobResult result =
        tester.file("links.txt", "1 2\n3 2\n7 8\n").run(() -> LEAST_LABEL, "--input", "links.txt");

    assertThat(result.lines()).containsExactly("1 1", "2 1", "3 1", "7 7", "8 7");
    assertThat(result.byKey()).containsEntry("8", "7");
    assertThat(result.rounds()).isPositive();
  }

  @Test
  void aRealDirectoryCanBeTheInput(JobTester tester, @TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("a"), "1 2\n");
    Files.writeString(directory.resolve("b"), "2 3\n");

    JobResult result =
        tester.copy(directory, "links").crashRuns(0).run(() -> LEAST_LABEL, "--input", "links");

    assertThat(result.lines()).containsExactly("1 1", "2 1", "3 1");
  }

  @Test
  void badInputIsThrownAsSuch(JobTester tester) {
    tester.file("links.txt", "1 2\n17 abc\n");

    assertThatThrownBy(() -> tester.run(() -> LEAST_LABEL, "--input", "links.txt"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("links.txt:2");
  }

  @Test
  void aKernelThatThrowsFailsTheTestWithItsStack(JobTester tester) {
    LongSupplier broken =
        () -> {
          throw new ArithmeticException("no such luck");
        };

    assertThatThrownBy(() -> tester.run(() -> counting(Merge.sum(), broken)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("no such luck", "JobTesterTest");
  }

  @Test
  void aLawfulMergePasses(JobTester tester) {
    JobResult result = tester.run(() -> counting(Merge.ofLongs(0, (a, b) -> a | b), () -> 8));

    assertThat(result.lines()).containsExactly("0 15");
  }

  @Test
  void aMergeThatIsNotCommutativeIsNamed(JobTester tester) {
    assertThatThrownBy(() -> tester.run(() -> counting(Merge.ofLongs(0, (_, b) -> b), () -> 1)))
        .hasMessageStartingWith("the merge of \"counts\" is not commutative");
  }

  @Test
  void aMergeOfObjectsIsCheckedToo(JobTester tester) {
    Job job =
        (tables, _) -> {
          ObjectTable<Long, String> names =
              tables.objects("names", Codec.LONG, Codec.STRING, String::concat);
          Kernel<Codec.Nothing> send =
              tables.kernel("send", each -> each.of(names).update(0L, "p" + each.index()));
          return controller -> controller.round(send);
        };

    assertThatThrownBy(() -> tester.run(() -> job))
        .hasMessageContainingAll("\"names\" is not commutative", "skipMergeCheck(\"names\")");
    assertThat(tester.skipMergeCheck("names").run(() -> job).lines()).isEmpty();
  }

  @Test
  void stateOutsideTheTablesIsCaughtAndItsSeedRepeatsIt(JobTester tester) {
    Runnable test =
        () ->
            tester
                .partitions(3)
                .run(() -> counting(Merge.sum(), new AtomicLong()::incrementAndGet));

    String message = catchThrowable(test::run).getMessage();
    assertThat(message).contains("works without faults, but not after crashes of");

    tester.seed(Long.parseLong(message.substring(message.lastIndexOf('=') + 1)));
    assertThatThrownBy(test::run).hasMessage(message);

    tester.crashRuns(0);
    assertThatCode(test::run).as("no crash runs, whatever the seed").doesNotThrowAnyException();
  }

  @Test
  void aProgramThatIsNotDeterministicIsCaught(JobTester tester) {
    AtomicLong clock = new AtomicLong();
    Job job =
        (tables, _) -> {
          Kernel<Long> idle = tables.kernel("idle", Codec.LONG, (_, _) -> {});
          return controller -> {
            for (int round = 0; round < 10; round++) {
              controller.round(idle, clock.incrementAndGet());
            }
          };
        };

    assertThatThrownBy(() -> tester.run(() -> job)).hasMessageContaining("works without faults");
  }

  @Test
  void aPlainSumOfDoublesNeedsATolerance(JobTester tester) {
    Job job =
        (tables, _) -> {
          DoubleTable sums = tables.doubles("sums", Partitioner.hash(), Merge.sum());
          Output output = tables.output();
          Kernel<Codec.Nothing> send =
              tables.kernel(
                  "send",
                  each -> {
                    for (int key = 0; key < 20; key++) {
                      each.of(sums).update(key, 1 / (0.3 + key + each.index()));
                    }
                  });
          Kernel<Codec.Nothing> write =
              tables.kernel(
                  "write",
                  each ->
                      each.of(sums)
                          .forEach((key, sum) -> each.of(output).add(key).add(sum).endLine()));
          return controller -> {
            controller.round(send);
            controller.pass(write);
            controller.note("summed");
            controller.write(output, "about", "sums".getBytes(StandardCharsets.UTF_8));
          };
        };

    assertThatThrownBy(() -> tester.run(() -> job)).hasMessageContaining("in place of");
    JobResult result = tester.tolerance(1e-12).run(() -> job);
    assertThat(result.notes()).containsExactly("summed");
    assertThat(result.file("about")).asString(StandardCharsets.UTF_8).isEqualTo("sums");
  }

  /** For ten rounds, each partition sends one key its own number plus the next of the extras. */
  private static Job counting(Merge.OfLongs merge, LongSupplier extras) {
    return (tables, _) -> {
      LongTable counts = tables.longs("counts", Partitioner.hash(), merge);
      Output output = tables.output();
      Kernel<Codec.Nothing> send =
          tables.kernel(
              "send", each -> each.of(counts).update(0, each.index() + extras.getAsLong()));
      Kernel<Codec.Nothing> write =
          tables.kernel(
              "write",
              each ->
                  each.of(counts)
                      .forEach((key, count) -> each.of(output).add(key).add(count).endLine()));
      return controller -> {
        for (int round = 0; round < 10; round++) {
          controller.round(send);
        }
        controller.pass(write);
      };
    };
  }
}
