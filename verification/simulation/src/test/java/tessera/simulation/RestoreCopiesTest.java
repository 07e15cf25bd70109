package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.Output;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.core.store.Manifest;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** How many copies a table or a job has at the moment when its restore is reported as done. */
class RestoreCopiesTest {
  private static final String BACKUP = World.SHARED + "/backup";
  private static final long PATIENCE = 120 * SECOND;
  private static final Job PUBLISHER =
      (tables, _) -> {
        Output output = tables.output();
        var write =
            tables.kernel(
                "write", partition -> partition.of(output).add(partition.index()).add(1).endLine());
        return controller -> controller.pass(write);
      };

  private final Site source = new Site(3);

  @AfterEach
  void close() {
    source.world.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "counters"})
  void newLeaderThatHasHeardFromOneWorkerWaitsForTheOthers(String name) {
    Site site = new Site(5);
    try (World world = site.world) {
      world.eventQueue().runFor(60 * SECOND);
      Machine controller = site.cluster.controllers().getFirst();
      controller.kill();
      for (Machine late : site.cluster.workers().subList(1, 5)) {
        late.kill();
        world.eventQueue().after(9 * SECOND, () -> site.cluster.start(late));
      }
      site.cluster.start(controller);

      assertThat(restore(name, site).files())
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file.holders()).hasSize(3));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "counters"})
  void clusterOfTwoWorkersGetsTwoCopies(String name) {
    Site site = new Site(2);
    try (World _ = site.world) {
      assertThat(restore(name, site).files())
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file.holders()).hasSize(2));
    }
  }

  @ParameterizedTest
  @CsvSource({"table, true", "counters, true", "table, false", "counters, false"})
  void restoreWaitsUntilAControllerHasTakenTheCopyOfALostWorker(String name, boolean hasRoom) {
    Site site = new Site(3);
    try (World world = site.world) {
      world.eventQueue().runFor(60 * SECOND);
      site.cluster.workers().getLast().cutPower();
      Machine controller = site.cluster.controllers().getFirst();
      if (!hasRoom) {
        controller.disk().health().setFreeBytes(200 << 20);
        world
            .eventQueue()
            .after(90 * SECOND, () -> controller.disk().health().setFreeBytes(1 << 30));
      }

      Manifest restored = restore(name, site);

      assertThat(restored.files())
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file.holders()).hasSize(3));
      world.eventQueue().runFor(PATIENCE);
      assertThat(CountersCluster.filesOn(controller)).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "counters"})
  void controllerTakesTheCopyOfAFullDisk(String name) {
    Site site = new Site(3);
    try (World _ = site.world) {
      var _ = site.cluster.workers().getLast().disk().health().fill();

      assertThat(restore(name, site).files())
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file.holders()).hasSize(3));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "counters"})
  void workersThatWereReleasedMeanwhileHoldNoOnlyCopy(String name) {
    Site site = new Site(8);
    try (World world = site.world) {
      world.eventQueue().runFor(20 * SECOND);
      List<String> workers = site.cluster.workers().stream().map(site.cluster::nameOf).toList();
      site.cluster.workers().forEach(each -> each.disk().health().stall(5 * SECOND));
      for (String leaver : workers.subList(1, 8)) {
        Request notice = new Request.GiveNotice(leaver);
        world.eventQueue().after(2 * SECOND, () -> site.client.ask(notice, _ -> {}));
      }

      assertThat(restore(name, site).files())
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file.holders()).contains(workers.getFirst()));
    }
  }

  /** Returns the manifest that the site has recorded. */
  private Manifest restore(String name, Site site) {
    byte[] backup = backUp(name);
    for (String file : source.world.shared().filesUnder(BACKUP)) {
      site.world.shared().put(file, source.world.shared().read(file).orElseThrow());
    }
    assertThat(site.transfer(new Request.Restore(2, name, BACKUP, backup, false)))
        .isInstanceOf(Reply.Accepted.class);
    return site.cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().matches("(checkpoint|table-manifest)-.*"))
        .map(entry -> Wire.decode(Manifest.class, entry.getValue()))
        .findFirst()
        .orElseThrow();
  }

  private byte[] backUp(String name) {
    boolean table = name.equals("table");
    String code = table ? "publisher" : "counters";
    List<String> options = table ? List.of("--publish=table") : List.of();
    Submission job =
        new Submission(
            source.cluster,
            new JobSpec(code, 1, code, new byte[0], options, World.SHARED, 1, 1, "", 4, 0));
    job.submit();
    source.await(() -> table ? job.state() == JobState.DONE : job.accepted());
    if (!table) {
      var update = new TableRequest.Update(7, 1, new TableRequest.NamedId("id"));
      List<byte[]> requests = List.of(TableRequest.CODEC.encode(update));
      source.ask(new Request.Call(name, ServedTable.serviceName("counts"), requests));
    }
    source.world.shared().makeDirectory(BACKUP);
    Reply reply = source.transfer(new Request.BackUp(1, name, Request.BackUp.Kind.ANY, BACKUP));
    return ((Reply.BackedUp) reply).backup();
  }

  /** A cluster in a world of its own, and a client. */
  private static final class Site {
    final World world = new World(new SeededRandom(1), Latencies.USUAL);
    final Cluster cluster;
    final SimulatedClient client;

    Site(int workers) {
      cluster = new Cluster(world, ClusterShape.plain(workers));
      cluster.offer("publisher", () -> PUBLISHER);
      cluster.offer("counters", Counters::new);
      client = new SimulatedClient(cluster, "client", SECOND);
    }

    Reply transfer(Request.OfBackups request) {
      Reply reply = ask(request);
      for (int polls = 0; reply instanceof Reply.Transferring && polls < 600; polls++) {
        world.eventQueue().runFor(SECOND / 5);
        reply = ask(new Request.PollTransfer(request.id()));
      }
      return reply;
    }

    Reply ask(Request request) {
      List<Reply> replies = new ArrayList<>();
      client.ask(request, replies::add);
      await(() -> !replies.isEmpty());
      return replies.getFirst();
    }

    void await(BooleanSupplier condition) {
      assertThat(world.eventQueue().runUntil(condition, PATIENCE)).as("in time").isTrue();
    }
  }
}
