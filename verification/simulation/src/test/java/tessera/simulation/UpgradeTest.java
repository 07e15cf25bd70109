package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Column;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.core.store.StoreCopy;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** What the first leader of a release does with the metadata of another. */
class UpgradeTest {
  private static final String OUTPUT = World.SHARED + "/output";
  private static final int ROUNDS = 200;

  private record Table(TableInfo info, Map<String, byte[]> files) {}

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));

  /** What each round adds. It stands for a release that reads the input differently. */
  private long step = 1;

  private String store = "";

  @ParameterizedTest(name = "the cluster dies after {0} writes")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void batchJobsStartAgainWhereverTheConversionIsInterrupted(int writes) {
    List<Submission> jobs =
        List.of(submit("one", "--output", OUTPUT + 1), submit("two", "--output", OUTPUT + 2));
    await(() -> keysUnder("checkpoint-").size() == 2);
    stop();
    OldStore.setFormat(cluster, 8);
    step = 2;

    start();
    for (int write = 0; write < writes; write++) {
      byte[] head = cluster.ensemble().metadata().get("head");
      await(() -> !Arrays.equals(cluster.ensemble().metadata().get("head"), head));
    }
    stop();
    start();

    await(() -> jobs.stream().allMatch(job -> job.state() == JobState.DONE));
    assertThat(partsIn(OUTPUT + 1)).isEqualTo(2 * ROUNDS + "\n");
    assertThat(partsIn(OUTPUT + 2)).isEqualTo(2 * ROUNDS + "\n");
  }

  @Test
  void laterLeadersKeepWhatAJobHasSavedSinceTheUpgrade() {
    Submission job = submit("job", "--output", OUTPUT);
    await(() -> !keysUnder("checkpoint-").isEmpty());
    stop();
    OldStore.setFormat(cluster, 8);
    start();
    await(() -> keysUnder("checkpoint-").isEmpty());
    await(() -> !keysUnder("checkpoint-").isEmpty());

    stop();
    start();

    await(() -> job.state() == JobState.DONE);
    assertThat(job.events()).filteredOn(event -> event.kind().equals("checkpoint_lost")).hasSize(1);
  }

  @Test
  void batchJobNeverTurnsToTheStoresCopyFromBeforeTheUpgrade() {
    store = World.SHARED + "/store";
    submit("job", "--output", OUTPUT);
    await(this::storeHasACopy);
    stop();
    OldStore.setFormat(cluster, 9);
    cluster.controllers().forEach(cluster::start);

    await(() -> keysUnder("checkpoint-").isEmpty() && !storeHasACopy());
  }

  private boolean storeHasACopy() {
    return keysUnder(StoreCopy.KEY).stream()
        .map(key -> Wire.decode(StoreCopy.Recorded.class, cluster.ensemble().metadata().get(key)))
        .anyMatch(recorded -> recorded.copy().isPresent());
  }

  @Test
  void columnsOfATableOfFormat8AreNotAmongItsFiles() {
    Submission job = submit("job", "--publish", "sums");
    await(() -> job.state() == JobState.DONE);
    stop();
    String key = keysUnder("table-contents-").getFirst();
    TableInfo info = Wire.decode(Table.class, cluster.ensemble().metadata().get(key)).info;
    var files = Map.of("_columns", "sum INT64 false".getBytes(UTF_8), "notes", new byte[1]);
    cluster.ensemble().metadata().put(key, Wire.encode(Table.class, new Table(info, files)));
    OldStore.setFormat(cluster, 8);

    start();

    var tables = (Reply.Tables) ask(new Request.ListTables());
    assertThat(tables.tables().getFirst().declaredColumns()).containsExactly(Column.int64("sum"));
    var stored = (Reply.Files) ask(new Request.ReadTableFiles(info.version(), info.fingerprint()));
    assertThat(stored.files()).containsOnlyKeys("notes");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void formatOfADevelopmentBuildIsRefusedByNameAndLeftUnchanged(int format) {
    submit("job", "--output", OUTPUT);
    await(() -> !keysUnder("checkpoint-").isEmpty());
    stop();
    OldStore.setFormat(cluster, format);
    Map<String, byte[]> before = new TreeMap<>(cluster.ensemble().metadata());

    start();
    world.eventQueue().runFor(120 * SECOND);

    assertThat(ask(new Request.ListJobs()).toString())
        .contains("stored format " + format, "development builds");
    assertThat(cluster.ensemble().metadata()).containsExactlyInAnyOrderEntriesOf(before);
  }

  private Program sum(Tables tables, Options options) {
    LongTable sums = tables.longs("sums", Partitioner.hash(), Merge.sum());
    Output output = tables.output();
    var add =
        tables.kernel(
            "add", partition -> partition.of(sums).update(0, partition.index() == 0 ? step : 0));
    var write =
        tables.kernel(
            "write",
            partition ->
                partition.of(sums).forEach((_, sum) -> partition.of(output).add(sum).endLine()));
    return controller -> {
      for (int round = 0; round < ROUNDS; round++) {
        controller.round(add);
      }
      controller.pass(write);
    };
  }

  private Submission submit(String name, String... options) {
    cluster.offer(name, () -> this::sum);
    var spec =
        new JobSpec(name, 1, name, new byte[0], List.of(options), World.SHARED, 3, 1, "", 3, 0);
    Submission submission = new Submission(cluster, spec.withStore(store));
    submission.submit();
    return submission;
  }

  private String partsIn(String output) {
    StringBuilder text = new StringBuilder();
    for (String file : world.shared().filesUnder(output)) {
      if (file.contains("/part-")) {
        text.append(new String(world.shared().read(file).orElseThrow(), UTF_8));
      }
    }
    return text.toString();
  }

  private Reply ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    new SimulatedClient(cluster, "client-" + world.eventQueue().now(), 10 * SECOND)
        .ask(request, replies::add);
    await(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  private List<String> keysUnder(String prefix) {
    return cluster.ensemble().metadata().keySet().stream()
        .filter(key -> key.startsWith(prefix))
        .toList();
  }

  private void stop() {
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
  }

  private void start() {
    cluster.machines().forEach(cluster::start);
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).isTrue();
  }
}
