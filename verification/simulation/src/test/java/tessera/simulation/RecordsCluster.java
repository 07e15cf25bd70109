package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.core.records.Inheritance;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/** A cluster with a store, for tests of the records there. */
abstract class RecordsCluster extends CountingCluster {
  static final String STORE = World.SHARED + "/store";
  static final String RECORDS = STORE + "/records";
  static final String IMPORTING = "records-importing";
  static final Job SERVING = ServingCluster::onGraph;

  static final Job PUBLISHER =
      (tables, _) -> {
        var output = tables.output();
        var write = tables.kernel("write", it -> it.of(output).add(it.index()).add(1).endLine());
        return controller -> controller.pass(write);
      };

  final List<Reply> replies = new ArrayList<>();

  @BeforeEach
  void giveStore() {
    cluster.setDefaultStore(STORE);
    cluster.offer("job", () -> SERVING);
    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    world.eventQueue().runFor(SECOND);
  }

  void loseAllBut(List<String> kept) {
    world.shared().filesUnder(RECORDS).stream()
        .filter(file -> !kept.contains(file))
        .forEach(world.shared()::lose);
  }

  Submission publish(String table) {
    return publish(table, STORE);
  }

  Submission publish(String table, String store, String... more) {
    cluster.offer("publisher", () -> PUBLISHER);
    long id = world.random().bits();
    List<String> options = new ArrayList<>(List.of("--publish", table));
    options.addAll(List.of(more));
    String name = "publisher" + Long.toHexString(id);
    return submit(
        new JobSpec(name, id, "publisher", new byte[0], options, World.SHARED, 1, 1, "", 4, 0)
            .withStore(store));
  }

  long versionOf(String table) {
    return ((Reply.Tables) ask(new Request.DescribeTable(table))).tables().getFirst().version();
  }

  /** Of the same cluster, on other machines, with workers of their own. */
  Cluster startEmptyControllers() {
    Cluster others = new Cluster(world, ClusterShape.plain(3), cluster.id(), STORE, "");
    others.offer("job", () -> SERVING);
    return others;
  }

  Map<String, byte[]> copyOfRecords() {
    Map<String, byte[]> backup = new TreeMap<>();
    for (String file : world.shared().filesUnder(RECORDS)) {
      backup.put(file, world.shared().read(file).orElseThrow());
    }
    return backup;
  }

  void serve() {
    submit(spec(List.of("--input", "input")).withStore(STORE));
    call("job", new TableRequest.Update(1, 100, new TableRequest.NamedId("first")));
  }

  static Request.Call adding(int id) {
    return callOf("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("id" + id)));
  }

  Machine leader() {
    return cluster.controllers().getFirst();
  }

  String takeOver() {
    return takeOver("heir", STORE, "");
  }

  /** Returns the name of the records, or why they cannot be had. */
  String takeOver(String heir, String store, String records) {
    SimulatedProcess process = world.addMachine("operator").boot();
    List<String> outcome = new ArrayList<>();
    process.start(
        "from-store",
        () -> {
          try {
            Optional<Inheritance> found = Inheritance.find(process.files(), store, records);
            found.orElseThrow().passTo(heir);
            outcome.add(found.get().records().name());
          } catch (IOException | BadInputException e) {
            outcome.add(e.toString());
          }
        });
    await(() -> !outcome.isEmpty());
    return outcome.getFirst();
  }

  TableReply valueInHeir(long key) {
    cluster.machines().forEach(CountingCluster::takeAway);
    return valueIn(startHeir("heir"), key);
  }

  Cluster startHeir(String name) {
    return startHeir(name, STORE, "");
  }

  Cluster startHeir(String name, String store, String records) {
    Cluster heir =
        new Cluster(world, ClusterShape.plain(3), name, store, takeOver(name, store, records));
    heir.offer("job", () -> SERVING);
    return heir;
  }

  TableReply valueIn(Cluster heir, long key) {
    List<Reply> answers = new ArrayList<>();
    new SimulatedClient(heir, "later-client", 10 * SECOND)
        .ask(callOf("job", new TableRequest.Get(key)), answers::add);
    await(() -> !answers.isEmpty());
    assertThat(answers.getFirst()).isInstanceOf(Reply.Served.class);
    return TableReply.CODEC.decode(((Reply.Served) answers.getFirst()).replies().getFirst());
  }
}
