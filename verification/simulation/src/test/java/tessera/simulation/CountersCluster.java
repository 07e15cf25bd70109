package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.store.Manifest;
import tessera.core.store.WorkerStore;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobSpec;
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

/** A cluster that serves counters. Each update adds one to keys that no other update has. */
final class CountersCluster implements AutoCloseable {

  private static final long PATIENCE = 200 * SECOND;

  final World world;
  final Cluster cluster;
  private SimulatedClient client;
  private final int keysPerUpdate;
  private int updates;

  CountersCluster(long seed, int controllers, int workers) {
    this(seed, controllers, workers, 20);
  }

  CountersCluster(long seed, int controllers, int workers, int keysPerUpdate) {
    this(seed, controllers, workers, keysPerUpdate, _ -> {});
  }

  /** The action is given the cluster before anything has happened in it. */
  CountersCluster(long seed, int controllers, int workers, Consumer<Cluster> watch) {
    this(seed, controllers, workers, 20, watch);
  }

  private CountersCluster(
      long seed, int controllers, int workers, int keysPerUpdate, Consumer<Cluster> watch) {
    this.keysPerUpdate = keysPerUpdate;
    world = new World(new SeededRandom(seed), Latencies.USUAL);
    cluster =
        new Cluster(
            world,
            new ClusterShape(controllers, workers, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
    watch.accept(cluster);
    client = new SimulatedClient(cluster, "client", 2 * SECOND);
    cluster.offer("job", Counters::new);
    var job =
        new Submission(
            cluster,
            new JobSpec(
                "job", 1, "job", new byte[0], List.of(), World.SHARED, workers, 1, "", 0, 0));
    job.submit();
    await(job::accepted);
    update(1);
  }

  @Override
  public void close() {
    world.close();
  }

  Machine worker(int number) {
    return cluster.workers().get(number);
  }

  /** Returns whether it has been acknowledged by now. */
  BooleanSupplier beginUpdate() {
    return beginUpdate(key -> key);
  }

  /** Adds to the keys of the first update again, which leaves dead segments in earlier files. */
  void overwrite(int times) {
    IntStream.range(0, times).forEach(_ -> await(beginUpdate(key -> key % keysPerUpdate)));
  }

  /** From now on the client waits for an answer, and does not soon ask again. */
  void bePatient() {
    client = new SimulatedClient(cluster, "patient client", PATIENCE);
  }

  private BooleanSupplier beginUpdate(IntUnaryOperator keyOf) {
    int first = keysPerUpdate * updates++;
    List<Reply> replies = new ArrayList<>();
    client.ask(
        call(
            IntStream.range(first, first + keysPerUpdate)
                .mapToObj(
                    key ->
                        new TableRequest.Update(
                            keyOf.applyAsInt(key), 1, new TableRequest.NamedId("id" + key)))),
        replies::add);
    return () -> replies.stream().anyMatch(Reply.Served.class::isInstance);
  }

  void update(int times) {
    IntStream.range(0, times).forEach(_ -> await(beginUpdate()));
  }

  void requireEveryUpdate() {
    requireFirstUpdates(updates);
  }

  void requireFirstUpdates(int count) {
    int step = Math.max(1, 20_000 / keysPerUpdate);
    for (int from = 0; from < count; from += step) {
      assertThat(read(from, Math.min(count, from + step))).containsOnly(new TableReply.Value(1));
    }
  }

  /** The keys of some updates. */
  List<TableReply> read(int fromUpdate, int toUpdate) {
    IntStream keys = IntStream.range(fromUpdate * keysPerUpdate, toUpdate * keysPerUpdate);
    Reply reply = ask(call(keys.mapToObj(TableRequest.Get::new)));
    assertThat(reply).isInstanceOf(Reply.Served.class);
    return ((Reply.Served) reply).replies().stream().map(TableReply.CODEC::decode).toList();
  }

  String detail() {
    return ((Reply.Described) ask(new Request.Describe())).status().jobs().getFirst().detail();
  }

  Manifest manifest() {
    return cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("checkpoint-"))
        .map(entry -> Wire.decode(Manifest.class, entry.getValue()))
        .findAny()
        .orElseThrow();
  }

  List<Manifest.SavedFile> files() {
    return manifest().files();
  }

  static List<String> filesOn(Machine machine) {
    return List.copyOf(machine.disk().filesUnder(Cluster.STATE + "/" + WorkerStore.DIRECTORY));
  }

  /** The machines start again on empty disks. */
  void loseDisks(List<Machine> machines) {
    for (Machine machine : machines) {
      machine.cutPower();
      machine.disk().erase();
    }
    List<Machine> controllers = machines.stream().filter(cluster.controllers()::contains).toList();
    if (!controllers.isEmpty()) {
      cluster.ensemble().loseDisks(controllers);
    }
    machines.forEach(cluster::start);
  }

  Reply ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    await(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  void runFor(long seconds) {
    world.eventQueue().runFor(seconds * SECOND);
  }

  void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, PATIENCE)).isTrue();
  }

  /** In simulated time. */
  double secondsOf(Runnable action) {
    long beforeNanos = world.eventQueue().now();
    action.run();
    return (double) (world.eventQueue().now() - beforeNanos) / SECOND;
  }

  private static Request call(Stream<TableRequest> requests) {
    return new Request.Call(
        "job",
        ServedTable.serviceName("counts"),
        requests.map(TableRequest.CODEC::encode).toList());
  }
}
