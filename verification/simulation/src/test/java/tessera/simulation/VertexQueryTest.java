package tessera.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.core.step.KeptInput;
import tessera.core.store.WorkerStore;
import tessera.graph.kept.VertexQuery;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;

/** {@code graph get}. The references are the text of the links, and the lines that jobs write. */
class VertexQueryTest {
  /** More with -Dkept.seeds=N. */
  private static final int SEEDS = Integer.getInteger("kept.seeds", 6);

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void everyVertexHasItsLinksAndColumnsBeforeAndAfterChanges(int seed, boolean urls) {
    try (KeptGraphs graphs = new KeptGraphs(seed)) {
      graphs.writeCrawl(urls);
      Map<String, List<String>> links = graphs.linksIn("links");
      graphs.run("import --input links --keep web" + (urls ? " --ids text" : ""));
      Map<String, String> values =
          new TreeMap<>(graphs.outputOf("components --graph web --into a"));
      graphs.partitions = 7;
      graphs
          .outputOf("pagerank --graph web --into b")
          .forEach((id, rank) -> values.merge(id, " " + rank, String::concat));
      check(graphs, links, values);

      graphs.run("import --graph web --changes changes --removed removed");
      links.putAll(graphs.linksIn("changes"));
      check(graphs, links, graphs.export("a,b"));
      for (int page : new int[] {0, 3, 11, 999}) {
        assertThat(get(graphs, KeptGraphs.idOf(page, urls), 1)).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsAndNamesAreFoundAcrossPages(boolean urls) {
    SeededRandom random = new SeededRandom(5);
    List<String> ids =
        IntStream.range(0, 30_000)
            .mapToObj(
                page ->
                    urls
                        ? "http://s%d.example/%x/%d".formatted(page % 5, page * 0x9e3779b1, page)
                        : Long.toString((page - 15_000) * 300_000_000_000_007L))
            .toList();
    StringBuilder text = new StringBuilder();
    for (int page = 0; page < ids.size(); page++) {
      for (int link = page % 10_000 == 77 ? 70_000 : page % 1000 == 5 ? 3000 : 1;
          link > 0;
          link--) {
        text.append(ids.get(page) + " " + ids.get(random.below(ids.size())) + "\n");
      }
    }
    try (KeptGraphs graphs = new KeptGraphs(2)) {
      graphs.write("links", text.toString());
      graphs.partitions = 2;
      graphs.run("import --input links --keep web" + (urls ? " --ids text" : ""));
      Map<String, List<String>> links = graphs.linksIn("links");

      for (int page = 5; page < ids.size(); page += 500) {
        VertexQuery.Vertex found = get(graphs, ids.get(page), 3000).orElseThrow();
        assertThat(sorted(found.links())).isEqualTo(sorted(links.get(ids.get(page))));
        assertThat(found.hasMoreLinks()).isFalse();
      }
      VertexQuery.Vertex hub = get(graphs, ids.get(77), 500).orElseThrow();
      assertThat(hub.hasMoreLinks()).isTrue();
      assertThat(sorted(hub.links())).hasSize(500).isSubsetOf(links.get(ids.get(77)));
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  /** Each night gives one page another link and another value, while machines die and return. */
  @ParameterizedTest
  @MethodSource("seeds")
  void answersAreWholeAndNeverStaleUnderFaults(int seed) {
    SeededRandom random = new SeededRandom(seed);
    boolean urls = seed % 4 < 2;
    String page = KeptGraphs.idOf(10, urls);
    try (KeptGraphs graphs = new KeptGraphs(seed)) {
      graphs.writeCrawl(urls);
      graphs.run("import --input links --keep web" + (urls ? " --ids text" : ""));
      List<String> before = sorted(graphs.linksIn("links").get(page));
      for (int night = 1; night <= 3; night++) {
        graphs.write("value-" + night, page + " " + night + "\n");
        graphs.run("load --graph web --columns 0,1 --into night --input value-" + night);
        List<String> after = List.of(KeptGraphs.idOf(2 * night + 1, urls));
        graphs.write("night-" + night, page + " " + after.getFirst() + "\n");
        List<Machine> machines =
            random.oneIn(3) ? graphs.cluster.controllers() : graphs.cluster.workers();
        Machine victim = machines.get(random.below(machines.size()));
        Submission change = graphs.start("import --graph web --changes night-" + night);
        graphs.world.eventQueue().runFor(random.below(200) * SECOND / 1000);
        victim.kill();

        for (boolean ended = false; !ended; ) {
          ended = change.state().stopped();
          VertexQuery.Vertex found = get(graphs, page, 100).orElseThrow();
          before = ended || sorted(found.links()).equals(after) ? after : before;
          assertThat(sorted(found.links())).isEqualTo(before);
          assertThat(found.columns()).isEqualTo(Map.of("night", (double) night));
        }
        graphs.cluster.start(victim);
        graphs.runFor(20);
      }
    }
  }

  /** The files are so small that a query reads a good part of their bits. */
  @ParameterizedTest
  @MethodSource("seeds")
  void damagedCopiesArePassedOver(int seed) {
    try (KeptGraphs graphs = new KeptGraphs(seed)) {
      graphs.write("links", "a b\nb c\nc a\na c\n");
      graphs.run("import --input links --ids text --no-header --keep web");
      Map<String, String> ranks = graphs.outputOf("pagerank --graph web --into pr");
      for (Machine worker : graphs.cluster.workers().subList(seed % 4, seed % 4 + 2)) {
        worker.disk().filesUnder(Cluster.STATE).stream()
            .filter(file -> file.contains(WorkerStore.DIRECTORY))
            .forEach(worker.disk()::corrupt);
      }

      check(graphs, graphs.linksIn("links"), ranks);
    }
  }

  @Test
  void queryWhoseVersionGoesStartsAgain() throws IOException {
    try (KeptGraphs graphs = new KeptGraphs(1)) {
      graphs.write("old", "1 2\n");
      graphs.write("new", "1 3\n");
      graphs.run("import --input old --keep web");
      boolean[] replaced = {false};
      VertexQuery.Leader slow =
          requests -> {
            List<Reply> replies = requests.stream().map(graphs::ask).toList();
            if (!replaced[0]) {
              replaced[0] = true;
              graphs.run("import --input new --keep web");
              graphs.runFor(600);
            }
            return replies;
          };

      assertThat(VertexQuery.get(slow, "web", "1", 9).vertex().orElseThrow().links())
          .containsExactly(3L);
    }
  }

  @Test
  void badRequestsAreRefusedAndHarmNoCopy() {
    try (KeptGraphs graphs = new KeptGraphs(1)) {
      graphs.write("links", "1 18446744073709551615\n");
      graphs.partitions = 1;
      graphs.run("import --input links --keep web");
      var opened = (Reply.OpenedKept) graphs.ask(new Request.OpenKept("web"));
      KeptInput.Part part =
          Wire.decode(KeptInput.class, opened.input()).partsOf(KeptInfo.BASE).get(0);
      long fingerprint = opened.fingerprints().get(part.version());
      long version = part.version();
      Consumer<Request> refused =
          request -> assertThat(graphs.ask(request)).isInstanceOf(Reply.Refused.class);

      refused.accept(new Request.OpenKept("other"));
      refused.accept(new Request.ReadKept(version, fingerprint, 9, 0, 1, Optional.empty()));
      refused.accept(new Request.ReadKept(version, fingerprint, 0, -1, 1, Optional.empty()));
      refused.accept(
          new Request.ReadKept(version, fingerprint, 0, part.bytes(), 1, Optional.empty()));
      assertThat(graphs.ask(new Request.ReadKept(version, 1, 0, 0, 1, Optional.empty())))
          .isInstanceOf(Reply.VersionGone.class);
      assertThat(graphs.ask(new Request.ReadKept(version, fingerprint, 0, 0, 4, Optional.of(7))))
          .isInstanceOf(Reply.Rows.class);
      assertThatThrownBy(() -> get(graphs, "one", 1)).isInstanceOf(BadInputException.class);
      assertThatThrownBy(() -> get(graphs, "1", -1)).isInstanceOf(BadInputException.class);
      assertThat(sorted(get(graphs, "1", 1).orElseThrow().links()))
          .containsExactly("18446744073709551615");
      assertThat(graphs.web().orElseThrow().base().copies()).isEqualTo(3);
    }
  }

  private static void check(
      KeptGraphs graphs, Map<String, List<String>> links, Map<String, String> values) {
    values.forEach(
        (id, expected) -> {
          VertexQuery.Vertex found = get(graphs, id, 100).orElseThrow();
          assertThat(found.id()).hasToString(id);
          assertThat(found.columns().values().stream().map(String::valueOf).collect(joining(" ")))
              .isEqualTo(expected);
          assertThat(sorted(found.links())).isEqualTo(sorted(links.getOrDefault(id, List.of())));
        });
  }

  private static Optional<VertexQuery.Vertex> get(KeptGraphs graphs, String id, int links) {
    try {
      return VertexQuery.get(asks -> asks.stream().map(graphs::ask).toList(), "web", id, links)
          .vertex();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> sorted(List<?> ids) {
    List<String> texts = new ArrayList<>(ids.stream().map(String::valueOf).toList());
    Collections.sort(texts);
    return texts;
  }
}
