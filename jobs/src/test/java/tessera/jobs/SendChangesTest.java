package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.graph.Graph;
import tessera.graph.Graph.Scope;
import tessera.graph.GraphInput;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** Sending changes gives the bits that sending whole values does, or fails the job. */
@ExtendWith(TesseraExtension.class)
class SendChangesTest {
  private record Sender(Partition partition, Graph.View pages, DoubleTable sums, long round) {
    double value(Graph.Vertex page) {
      return Math.sin((double) page.id()) / 1e4 + page.get(sums) / 30;
    }

    void sendChanges(Scope scope) {
      pages.sendChanges(sums, scope, this::value, _ -> {});
    }

    void sendAlong(Scope scope) {
      pages.sendAlong(sums, scope, this::value, _ -> {});
    }
  }

  private interface Body {
    void run(Sender sender);
  }

  /** The series is broken by other scopes, a round that keeps, one that is silent, and updates. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyRoundHasTheBitsOfSendAlong(boolean weighted, JobTester tester) {
    List<String> whole = run(tester.crashRuns(0), weighted, sender -> vary(sender, false));
    assertThat(run(tester.crashRuns(5), weighted, sender -> vary(sender, true)))
        .hasSizeGreaterThan(190)
        .isEqualTo(whole);
  }

  /** Totals are then kept for the sources alone, and routes are long enough to be predicted. */
  @Test
  void soDoesEveryRoundOnAGraphOfMostlySinks(JobTester tester) {
    Random random = new Random(2);
    StringBuilder links = new StringBuilder();
    for (int link = 0; link < 8000; link++) {
      int target = link % 2 == 0 ? 5 * random.nextInt(600) : random.nextInt(3000);
      links.append(5 * random.nextInt(600)).append(' ').append(target).append('\n');
    }
    tester.partitions(4).file("links", links.toString());
    List<String> whole =
        tester
            .crashRuns(0)
            .run(() -> job(false, sender -> vary(sender, false)), "--input", "links")
            .lines();
    assertThat(
            tester
                .crashRuns(5)
                .run(() -> job(false, sender -> vary(sender, true)), "--input", "links")
                .lines())
        .hasSizeGreaterThan(2000)
        .isEqualTo(whole);
  }

  private static void vary(Sender sender, boolean asChanges) {
    Scope scope = sender.round / 3 % 2 == 0 ? Scope.SOURCES : Scope.ALL_VERTICES;
    if (sender.round == 10) {
      sender.partition.keep(sender.sums);
    } else if (sender.round == 13 || (!asChanges && sender.round != 16)) {
      sender.sendAlong(scope);
    } else if (sender.round != 16) {
      sender.sendChanges(scope);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"skip", "twice", "scope", "along", "update", "put", "remove", "keep"})
  void aKernelThatBreaksTheRulesFailsTheJob(String breach, JobTester tester) {
    Body body =
        sender -> {
          String what = sender.round == 2 && sender.partition.index() == 1 ? breach : "";
          if (!what.equals("skip")) {
            sender.sendChanges(what.equals("scope") ? Scope.SOURCES : Scope.ALL_VERTICES);
          }
          switch (what) {
            case "twice" -> sender.sendChanges(Scope.ALL_VERTICES);
            case "along" -> sender.sendAlong(Scope.ALL_VERTICES);
            case "update" -> sender.partition.of(sender.sums).update(3, 0.001);
            case "put" -> sender.partition.of(sender.sums).put(3, 0.001);
            case "remove" -> sender.partition.of(sender.sums).remove(3);
            case "keep" -> sender.partition.keep(sender.sums);
            default -> {}
          }
        };
    for (int partitions : new int[] {3, 6}) {
      assertThatThrownBy(() -> run(tester.crashRuns(0).partitions(partitions), false, body))
          .hasMessageContaining("in a round that calls sendChanges on \"sums\"");
    }
  }

  /** Nothing arrives at the worker that drops out, so only its receivers can notice. */
  @Test
  void aSenderThatDropsOutIsMissed(JobTester tester) {
    StringBuilder links = new StringBuilder();
    for (int page = 0; page < 300; page++) {
      links.append(page).append(" 299\n");
    }
    tester.crashRuns(0).partitions(3).file("links", links.toString());
    Body body =
        sender -> {
          if (sender.round < 2 || sender.pages.hasVertex(299)) {
            sender.pages.sendChanges(sender.sums, _ -> 0.001);
          }
        };
    assertThatThrownBy(() -> tester.run(() -> job(false, body), "--input", "links"))
        .hasMessageContaining("in a round that calls sendChanges");
  }

  private static List<String> run(JobTester tester, boolean weighted, Body body) {
    Random random = new Random(1);
    tester.file(
        "links",
        Stream.generate(
                () -> random.nextInt(150) + " " + random.nextInt(200) + " " + random.nextDouble())
            .limit(1500)
            .collect(Collectors.joining("\n")));
    return tester.run(() -> job(weighted, body), "--input", "links").lines();
  }

  private static Job job(boolean weighted, Body body) {
    return (tables, options) -> {
      GraphInput input = GraphInput.from(options, GraphInput.Use.SEND_ALONG);
      Graph links = Graph.declare(tables, "links", weighted ? input.withWeights() : input);
      var sums = tables.doubles("sums", links.vertices(), Merge.exactSum(1), Lifetime.ROUND);
      var seen = tables.longs("seen", links.vertices(), Merge.sum());
      Output output = tables.output();
      Kernel<Long> send =
          tables.kernel(
              "send",
              Codec.LONG,
              (partition, round) -> {
                Graph.View pages = partition.of(links);
                pages.forEachVertex(
                    page -> page.update(seen, Double.doubleToLongBits(page.get(sums))));
                body.run(new Sender(partition, pages, sums, round));
              });
      Kernel<Codec.Nothing> write =
          tables.kernel(
              "write",
              partition ->
                  partition
                      .of(links)
                      .forEachVertex(
                          page ->
                              partition.of(output).add(page.id()).add(page.get(seen)).endLine()));
      return controller -> {
        for (long round = 0; round < 21; round++) {
          controller.round(send, round);
        }
        controller.pass(write);
      };
    };
  }
}
