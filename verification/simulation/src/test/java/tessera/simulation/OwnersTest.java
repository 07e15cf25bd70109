package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.protocol.KeptInfo.BASE;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.protocol.Failure;
import tessera.protocol.Identity;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Role;
import tessera.protocol.TableInfo;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Several people save, replace and drop one table and one graph. */
class OwnersTest {
  private static final Identity NIGHT = new Identity(Role.SUBMIT, 1, Integer.MAX_VALUE, "night");
  private static final Identity ANALYST =
      new Identity(Role.SUBMIT, 2, Integer.MAX_VALUE, "analyst");
  private static final Identity ADMINISTRATOR =
      new Identity(Role.NODE, 3, Integer.MAX_VALUE, "nodes");

  /** It has no name, so what it saves is as an earlier release left it. */
  private static final Identity EARLIER = Identity.ANY_NODE;

  private static final String TABLE = "the table";
  private static final String RANK =
      "pagerank --input links --no-header --iterations 2 --publish ranks";

  private int submissions;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void onlyThoseWhoMayChangeANameDoSoUnderAnyLeader(long seed) {
    SeededRandom random = new SeededRandom(seed);
    Map<String, String> owners = new TreeMap<>();
    int refused = 0;
    try (KeptGraphs graphs = new KeptGraphs(seed)) {
      graphs.writeCrawl(false);
      for (int step = 0; step < 60; step++) {
        Identity who =
            random.among(List.of(NIGHT, NIGHT, ANALYST, ANALYST, ADMINISTRATOR, EARLIER));
        boolean anyOwner = random.oneIn(5);
        String key =
            random.among(
                owners.containsKey(BASE) ? List.of(TABLE, BASE, "a", "b") : List.of(TABLE, BASE));
        boolean drops = owners.containsKey(key) && random.oneIn(3);
        String owner = owners.getOrDefault(key, "");
        boolean may =
            anyOwner
                || who.isNode()
                || List.of("", who.name()).contains(owner)
                || (!key.equals(TABLE) && who.name().equals(owners.get(BASE)));

        graphs.client.actAs(who, anyOwner);
        if (random.oneIn(4)) {
          graphs
              .world
              .eventQueue()
              .after(random.span(1000, 300_000_000), () -> restartControllers(graphs));
        }
        Optional<String> error =
            drops ? errorOf(graphs.ask(dropOf(graphs, key))) : save(graphs, key);

        assertThat(error.isEmpty()).as("step %d: %s", step, error).isEqualTo(may);
        error.ifPresent(why -> assertThat(why).contains("belongs to " + owner));
        refused += may ? 0 : 1;
        if (may && key.equals(BASE)) {
          owners.keySet().retainAll(List.of(TABLE, BASE));
        }
        if (may && drops) {
          owners.remove(key);
        } else if (may
            && List.of("", "nodes").contains(owner)
            && !(owners.containsKey(key) && who.isNode())) {
          owners.put(key, who.name());
        }
        assertThat(ownersIn(graphs)).as("step %d", step).isEqualTo(owners);
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aJobDoesNotReplaceWhatAnotherHasSavedSinceItWasAccepted() {
    try (KeptGraphs graphs = new KeptGraphs(2)) {
      graphs.writeCrawl(false);
      graphs.client.actAs(ANALYST, false);
      assertThat(submit(graphs, "late", RANK, 6)).isEmpty();
      graphs.client.actAs(NIGHT, false);
      assertThat(save(graphs, TABLE)).isEmpty();
      List<TableInfo> published = tablesIn(graphs);

      graphs.cluster.addWorker();

      assertThat(endOf(graphs, "late").failure().orElseThrow().message())
          .startsWith("the table ranks belongs to night");
      assertThat(tablesIn(graphs)).isEqualTo(published);
      // The failed job is the analyst's.
      assertThat(submit(graphs, "late", RANK, 1)).get().asString().contains("belongs to analyst");
    }
  }

  @Test
  void aJobIsCancelledOnlyOnPurposeAndItsLastEventSaysByWhom() {
    try (KeptGraphs graphs = new KeptGraphs(2)) {
      graphs.writeCrawl(false);
      graphs.client.actAs(NIGHT, false);
      assertThat(submit(graphs, "nightly", RANK, 6)).isEmpty();
      restartControllers(graphs);

      graphs.client.actAs(ANALYST, false);
      assertThat(errorOf(graphs.ask(new Request.Cancel("nightly"))))
          .contains(
              "the job nightly belongs to night, and these credentials are those of analyst; add --any-owner if you mean it");
      graphs.client.actAs(ANALYST, true);
      assertThat(errorOf(graphs.ask(new Request.Cancel("nightly")))).isEmpty();

      Reply.Progress end = endOf(graphs, "nightly");
      assertThat(end.state()).isEqualTo(JobState.CANCELLED);
      assertThat(end.events().getLast().get("by")).contains("analyst");
    }
  }

  private static void restartControllers(KeptGraphs graphs) {
    graphs.cluster.controllers().forEach(Machine::kill);
    graphs.cluster.controllers().forEach(graphs.cluster::start);
  }

  private Optional<String> save(KeptGraphs graphs, String key) {
    String command =
        switch (key) {
          case TABLE -> RANK;
          case BASE -> "import --input links --no-header --keep web";
          default -> "pagerank --graph web --iterations 2 --into " + key;
        };
    return submit(graphs, "job", command, 1)
        .or(() -> endOf(graphs, "job").failure().map(Failure::message));
  }

  private Optional<String> submit(KeptGraphs graphs, String name, String command, int workers) {
    List<String> words = List.of(command.split(" ", 0));
    List<String> options = words.subList(1, words.size());
    var spec =
        new JobSpec(
            name,
            ++submissions,
            words.getFirst(),
            new byte[0],
            options,
            World.SHARED,
            workers,
            2,
            "",
            3,
            0);
    return errorOf(graphs.ask(new Request.Submit(spec)));
  }

  private static Reply.Progress endOf(KeptGraphs graphs, String job) {
    long seen = 0;
    while (true) {
      var progress = (Reply.Progress) graphs.ask(new Request.Watch(job, seen));
      if (progress.state().stopped()) {
        return progress;
      }
      seen = progress.events().isEmpty() ? seen : progress.events().getLast().serial();
    }
  }

  private static Request dropOf(KeptGraphs graphs, String key) {
    return key.equals(TABLE)
        ? new Request.DropTable("ranks", tablesIn(graphs).getFirst().version())
        : graphs.drop(key);
  }

  private static Optional<String> errorOf(Reply reply) {
    return reply instanceof Reply.Refused(Failure why)
        ? Optional.of(why.message())
        : Optional.empty();
  }

  private static List<TableInfo> tablesIn(KeptGraphs graphs) {
    return ((Reply.Tables) graphs.ask(new Request.ListTables())).tables();
  }

  private static Map<String, String> ownersIn(KeptGraphs graphs) {
    Map<String, String> owners = new TreeMap<>();
    tablesIn(graphs).forEach(table -> owners.put(TABLE, table.owner()));
    graphs.web().stream()
        .flatMap(web -> Stream.concat(Stream.of(web.base()), web.columns().stream()))
        .forEach(piece -> owners.put(piece.name(), piece.owner()));
    return owners;
  }
}
