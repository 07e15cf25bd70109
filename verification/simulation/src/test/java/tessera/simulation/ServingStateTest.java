package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.ServiceConfigurationError;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.Records;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.api.Tables;
import tessera.core.backup.BackupClient;
import tessera.core.backup.BackupContents;
import tessera.core.backup.BackupDirectory;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.job.Origin;
import tessera.core.metadata.JobMetadata;
import tessera.core.task.Scope;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.Failure;
import tessera.protocol.Frames;
import tessera.protocol.JarPart;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/** What a serving job has acknowledged can be had again, after a restart or from a backup. */
class ServingStateTest {
  private static final String INPUT = World.SHARED + "/input/part-0";
  private static final String BACKUP = World.SHARED + "/backup";
  private static final String LINKS = "1 2\n2 3\n";
  private static final List<String> DIRECTORY = List.of("--input", "input");

  /** Only CSV takes the quotes off. */
  private static final byte[] QUOTED = "\"a\"\n".getBytes(UTF_8);

  private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));
  private final SimulatedClient client = new SimulatedClient(cluster, "client", 10 * SECOND);
  private final Terminal terminal = new Terminal();
  private List<String> tableNames = List.of("counts", "others");

  @AfterEach
  void close() {
    world.close();
  }

  /** The longer wait outlasts the command's time limit, and not the leader's. */
  @ParameterizedTest
  @ValueSource(ints = {30, 120})
  void restoreWaitsWhileTheLeaderSeesADirectoryOfItsOwn(int seconds) {
    serveWithInput(ServingStateTest::onGraph);
    terminal.backUp();
    Machine leader = cluster.ensemble().leader();
    leader.setMounted(false);
    leader.disk().put(INPUT, LINKS.getBytes(UTF_8));
    leader.disk().put(Cluster.CHECKPOINTS + "/copy-c/saved-by-a-worker-here", new byte[1]);
    long mountNanos = world.eventQueue().now() + seconds * SECOND;
    world.eventQueue().after(seconds * SECOND, () -> leader.setMounted(true));

    terminal.checkpoints = Cluster.CHECKPOINTS;
    terminal.restore(Optional.empty());

    assertThat(world.eventQueue().now()).isGreaterThan(mountNanos);
    assertThat(get("copy")).isEqualTo(100);
  }

  @Test
  void graphThatIsWrittenAgainWithTheSameBytesStrandsNoUpdate() {
    serveWithInput(ServingStateTest::onGraph);
    terminal.backUp();
    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    restart();
    terminal.restore(Optional.empty());

    assertThat(get("job")).isEqualTo(100);
    assertThat(get("copy")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {".", "part-"})
  void inputOfVeryManyFilesIsServedAndKnownByItsContent(String prefix) {
    // Long names stand in for many files. The hidden ones alone would outgrow a message.
    int files = prefix.equals(".") ? 1300 : 450;
    for (int file = 0; file < files; file++) {
      String name = prefix + file + "x".repeat(40_000);
      world.shared().put(World.SHARED + "/input/" + name, "1 2\n".getBytes(UTF_8));
    }

    Submission job = serveWithInput(ServingStateTest::onGraph);

    assertThat(get("job")).isEqualTo(100);
    assertThat(job.events().toString()).doesNotContain("too many files");

    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    restart();
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void restoredJobSeesTheVersionOfAPublishedTableThatItBeganWith() {
    publish(2);
    serve(
        (tables, _) -> {
          var table = PublishedInput.declare(tables, "in", "table", PublishedInput.Mode.REQUIRED);
          var label = tables.kernel("label", Codec.LONG, (_, _) -> {});
          serveCounts(tables);
          return controller -> {
            controller.pass(label, table.version(controller));
            controller.serveForever();
          };
        },
        List.of());
    terminal.backUp();
    publish(3);

    terminal.restore(Optional.empty());

    assertThat(get("copy")).isEqualTo(100);
  }

  @Test
  void restoreOfATableThatIsAskedForAgainReplacesNoLaterVersion() {
    publish(2);
    terminal.run(() -> terminal.backups.backUp(11, "table", Request.BackUp.Kind.TABLE));
    Scope.Body restore =
        () -> terminal.backups.restoreTable(12, "table", terminal.directory.open(), true);
    terminal.run(restore);
    publish(3);
    byte[] names = cluster.ensemble().metadata().get("table-names");
    restart();

    terminal.run(restore);

    assertThat(cluster.ensemble().metadata().get("table-names")).isNotNull().isEqualTo(names);
  }

  @Test
  void restoreWaitsForWorkersThatLackTheBackupsMount() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    cluster.workers().forEach(worker -> worker.unmount(BACKUP));
    world
        .eventQueue()
        .after(30 * SECOND, () -> cluster.workers().forEach(worker -> worker.setMounted(true)));

    terminal.restore(Optional.empty());

    assertThat(get("copy")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreWaitsForTheStoreOfItsInputUntilItsTimeLimit(boolean returns) {
    serveWithInput(ServingStateTest::onGraph);
    terminal.backUp();
    List<Runnable> recovery = new ArrayList<>();
    terminal.beforeFirstPoll =
        goOn ->
            world
                .eventQueue()
                .after(
                    10 * SECOND,
                    () -> {
                      recovery.add(world.shared().health().takeDown());
                      goOn.run();
                    });

    if (returns) {
      world.eventQueue().after(40 * SECOND, () -> recovery.getFirst().run());
      terminal.restore(Optional.empty());
      assertThat(get("copy")).isEqualTo(100);
    } else {
      assertThatThrownBy(() -> terminal.restore(Optional.empty()))
          .hasMessageContainingAll("gave up after", "cannot use the job's input");
    }
  }

  @Test
  void backupOfAJobThatIsCancelledWithItsDirectorySaysSo() {
    cluster.offer("job", () -> this::withNamedTables);
    String checkpoints = Cluster.CHECKPOINTS;
    Submission job =
        new Submission(
            cluster,
            new JobSpec(
                "job", 1, "job", new byte[0], List.of(), World.SHARED, 3, 1, checkpoints, 3, 0));
    job.submit();
    await(job::accepted);
    call("job", new TableRequest.Update(1, 100, new TableRequest.NamedId("id")));
    cluster.workers().forEach(worker -> worker.unmount(BACKUP));
    terminal.beforeFirstPoll =
        goOn -> {
          world.eventQueue().after(2 * SECOND, job::cancel);
          world
              .eventQueue()
              .after(
                  10 * SECOND,
                  () -> {
                    cluster.workers().forEach(worker -> worker.setMounted(true));
                    goOn.run();
                  });
        };

    assertThatThrownBy(terminal::backUp).hasMessageContaining("cancelled during its backup");
  }

  private void publish(long id) {
    Job publisher =
        (tables, _) -> {
          Output output = tables.output();
          var write =
              tables.kernel("write", each -> each.of(output).add(each.index()).add(1).endLine());
          return controller -> controller.pass(write);
        };
    String name = "publisher-" + id;
    List<String> options = List.of("--publish=table");
    cluster.offer(name, () -> publisher);
    Submission submission =
        new Submission(
            cluster,
            new JobSpec(name, id, name, new byte[0], options, World.SHARED, 3, 1, "", 3, 0));
    submission.submit();
    await(() -> submission.state() == JobState.DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreUnderAMountPointIsRefusedThoughTheWorkersThatHaveTheMountGoAway(boolean goAway) {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    terminal.checkpoints = Cluster.CHECKPOINTS;
    Machine first = cluster.workers().getFirst();
    List.of(terminal.machine, cluster.ensemble().leader(), first)
        .forEach(machine -> machine.unmount(Cluster.CHECKPOINTS));
    terminal.beforeFirstPoll =
        goOn -> {
          // The three are one machine.
          first.disk().makeDirectory(Cluster.CHECKPOINTS + "/copy-c");
          cluster.ensemble().leader().disk().makeDirectory(Cluster.CHECKPOINTS + "/copy-c");
          if (goAway) {
            List<Machine> others = cluster.workers().subList(1, 3);
            world.eventQueue().after(10 * SECOND, () -> others.forEach(Machine::kill));
          }
          goOn.run();
        };

    assertThatThrownBy(() -> terminal.restore(Optional.empty()))
        .hasMessageContaining("see different directories");
  }

  @Test
  void restoreMakesNoCheckpointsOnItsOwnDiskWhereNothingIsKnown() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    terminal.checkpoints = World.SHARED + "/mount/checkpoints";
    terminal.machine.unmount(World.SHARED + "/mount");
    cluster.machines().forEach(machine -> machine.unmount(World.SHARED + "/mount"));

    assertThatThrownBy(() -> terminal.restore(Optional.empty()))
        .hasMessageContaining("is on this machine's own disk");
    assertThat(terminal.machine.disk().exists(terminal.checkpoints)).isFalse();

    terminal.machine.setMounted(true);
    cluster.machines().forEach(machine -> machine.setMounted(true));
    terminal.restore(Optional.empty());
    assertThat(get("copy")).isEqualTo(100);
  }

  @Test
  void restoreFromAMachineWithoutTheCheckpointsMountFailsAtOnce() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    terminal.checkpoints = Cluster.CHECKPOINTS;
    terminal.machine.unmount(Cluster.CHECKPOINTS);
    long begunNanos = world.eventQueue().now();

    assertThatThrownBy(() -> terminal.restore(Optional.empty()))
        .hasMessageContaining("see different directories");
    assertThat(world.eventQueue().now() - begunNanos).isLessThan(10 * SECOND);
  }

  @Test
  void inputWithTooManyFilesToDigestIsStillServed() {
    world.shared().lengthenVersions(40_000);
    for (int file = 0; file < 850; file++) {
      world.shared().put(World.SHARED + "/input/" + file, "1 2\n".getBytes(UTF_8));
    }

    Submission job = serveWithInput(ServingStateTest::onGraph);

    assertThat(get("job")).isEqualTo(100);
    assertThat(job.events().toString()).contains("too many files");
    restart();
    assertThat(get("job")).isEqualTo(100);
    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    restart();
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void addedFileOfVectorsFailsTheJobUntilItIsRemoved() {
    byte[] vector = {1, 0, 0, 0, 0, 0, 0, 0};
    world.shared().put(INPUT + ".fvecs", vector);
    Submission job = serve(ServingStateTest::onVectors, List.of("--input", "input"));
    world.shared().put(INPUT + "1.fvecs", vector);
    restart();
    await(() -> job.state() == JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("1.fvecs: the input changed");

    world.shared().lose(INPUT + "1.fvecs");
    job.resume();
    await(() -> job.state() == JobState.RUNNING);
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void recordsThatAreWrittenAgainWithTheSameBytesAreReadAgain() {
    serveWithInput(onLines(lines -> lines));
    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    restart();

    assertThat(get("job")).isEqualTo(100);
    assertThat(get("job")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"input", "*/part-*"})
  void uncommittedOutputThatAppearsBesideTheInputFailsNoRecovery(String input) {
    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    serve(ServingStateTest::onGraph, List.of("--input", input));
    world.shared().put(World.SHARED + "/input/_temporary/part-1", LINKS.getBytes(UTF_8));
    world.shared().put(World.SHARED + "/other/_temporary/part-1", LINKS.getBytes(UTF_8));
    restart();

    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void inputWithOtherBytesFailsTheJobUntilItIsPutBack() {
    Submission job = serveWithInput(ServingStateTest::onGraph);
    world.shared().put(INPUT, "1 3\n2 3\n".getBytes(UTF_8));
    restart();
    await(() -> job.state() == JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("the input changed");

    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    job.resume();
    await(() -> job.state() == JobState.RUNNING);
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void sharedValuesThatFillMoreThanAFrameAreRecovered() {
    int bytes = Frames.MAX_VALUE_BYTES / 2 + 1;
    serve(
        (tables, _) -> {
          serveCounts(tables);
          var one = tables.shared("one", Codec.BYTES);
          var other = tables.shared("other", Codec.BYTES);
          var idle = tables.kernel("idle", _ -> {});
          var check =
              tables.kernel(
                  "check",
                  partition -> assertThat(partition.get(one)).hasSameSizeAs(partition.get(other)));
          return controller -> {
            controller.set(one, new byte[bytes]);
            controller.round(idle);
            controller.set(other, new byte[bytes]);
            while (true) {
              controller.round(check);
              controller.serve();
            }
          };
        },
        List.of());
    restart();

    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void sharedValueThatStaysTheSameIsNotWrittenAgainForEachCall() {
    byte[] model = new byte[16 * SavedHistory.PAGE_BYTES];
    new Random(1).nextBytes(model);
    serve(
        (tables, _) -> {
          serveCounts(tables);
          var shared = tables.shared("model", Codec.BYTES);
          var check =
              tables.kernel(
                  "check", partition -> assertThat(partition.get(shared)).isEqualTo(model));
          return controller -> {
            controller.set(shared, model);
            controller.loop(
                Codec.LONG,
                0L,
                _ -> true,
                calls -> {
                  controller.round(check);
                  controller.serve();
                  return calls + 1;
                });
          };
        },
        List.of());
    List<byte[]> written = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
            written.addAll(puts.values());
          }
        });

    for (int call = 0; call < 4; call++) {
      assertThat(get("job")).isEqualTo(100);
    }

    assertThat(written.stream().mapToLong(value -> value.length).sum()).isLessThan(model.length);
    restart();
    assertThat(get("job")).isEqualTo(100);
    terminal.backUp();
    terminal.restore(Optional.empty());
    assertThat(get("copy")).isEqualTo(100);
  }

  @Test
  void longHistoryIsBackedUpAndRestoredInSmallMessages() {
    int rounds = 40;
    serve(
        (tables, _) -> {
          serveCounts(tables);
          var model = tables.aggregate("model", Codec.BYTES, (one, _) -> one);
          var train =
              tables.kernel(
                  "train",
                  partition ->
                      partition.update(model, new byte[300_000 + (int) partition.round()]));
          return controller -> {
            for (int round = 1; round <= rounds; round++) {
              controller.round(train);
              assertThat(controller.get(model).orElseThrow()).hasSize(300_000 + round);
            }
            controller.serveForever();
          };
        },
        List.of());
    List<Integer> frames = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            if (from.name().equals("client") || to.name().equals("client")) {
              frames.add(frame.remaining());
            }
          }
        });
    // A new leader has none of the parts, in either direction.
    terminal.restartAtRequests = List.of(Request.ReadBackup.class, Request.PutBackup.class);
    terminal.backUp();
    terminal.restore(Optional.empty());

    assertThat(get("copy")).isEqualTo(100);
    assertThat(terminal.restartAtRequests).isEmpty();
    assertThat(frames).allMatch(bytes -> bytes < 1 << 20);
  }

  @Test
  void tablesInAnotherOrderAreNotRestoredIntoEachOther() {
    Submission job = serve(this::withNamedTables, List.of());
    tableNames = tableNames.reversed();
    restart();

    await(() -> job.state() == JobState.FAILED);
    assertThat(job.failure().orElseThrow().message())
        .containsSubsequence("differ between its saved state and its code", "counts", "others")
        .contains("If an upgrade has changed a batch job's program");
  }

  @Test
  void backupIsRestoredWithAnotherJarThatAddsATable() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    tableNames = List.of("counts", "others", "more");
    JobSpec rebuilt = spec(List.of()).withJar(new byte[] {1, 2, 3});
    terminal.restore(Optional.of(rebuilt.jar()));

    assertThat(get("copy")).isEqualTo(100);
    assertThat(cluster.controllers().getFirst().disk().filesUnder(Cluster.STATE + "/jars"))
        .anyMatch(file -> file.contains(rebuilt.withJarDigest().jarDigest().orElseThrow()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "aggregate", "shared value"})
  void jarThatDeclaresSomethingBeforeTheOldHandlesIsRefusedByRestore(String kind) {
    serve(ServingStateTest::withEveryKind, List.of());
    terminal.backUp();
    Job rebuilt =
        (tables, options) -> {
          var _ =
              switch (kind) {
                case "table" -> tables.longs("new", Partitioner.hash(), Merge.sum());
                case "aggregate" -> tables.longAggregate("new", Merge.sum());
                default -> tables.shared("new", Codec.BYTES);
              };
          return withEveryKind(tables, options);
        };
    cluster.offer("job", () -> rebuilt);

    assertThatThrownBy(() -> terminal.restore(Optional.of(new byte[] {1, 2, 3})))
        .hasMessageContainingAll("BAD_INPUT", "differ between the backup and its code", kind);
  }

  /** The second range moves only the last of the keys. */
  @ParameterizedTest
  @CsvSource({"longs, 1003", "objects, 1003", "longs, 1000", "objects, 1000"})
  void restoredJobFailsIfItsJarPlacesAnySavedKeyElsewhere(String kind, long end) {
    serve(withRange(kind, 1000), List.of());
    terminal.backUp();
    cluster.offer("job", () -> withRange(kind, end));

    terminal.restore(Optional.of(new byte[] {1, 2, 3}));

    if (end == 1000) {
      assertThat(get("copy")).isEqualTo(100);
    } else {
      assertThatThrownBy(() -> get("copy")).hasMessageContaining("Refused");
      world.eventQueue().runFor(SECOND);
      List<Reply> replies = new ArrayList<>();
      client.ask(new Request.Describe(), replies::add);
      await(() -> !replies.isEmpty());
      assertThat(((Reply.Described) replies.getFirst()).status().jobs().toString())
          .contains("table \"ranged\"", "partitioner");
    }
  }

  private static Job withRange(String kind, long end) {
    return (tables, _) -> {
      serveCounts(tables);
      Partitioner range = Partitioner.range(0, end);
      LongTable longs = tables.longs(kind.equals("longs") ? "ranged" : "spare", range, Merge.sum());
      var objects =
          tables.objects(
              kind.equals("objects") ? "ranged" : "spare",
              Codec.STRING,
              Codec.LONG,
              Long::parseLong,
              range,
              Long::sum,
              Lifetime.JOB);
      var fill =
          tables.kernel(
              "fill",
              partition -> {
                for (long key = 0; key <= 334; key++) {
                  if (kind.equals("longs")) {
                    partition.of(longs).update(key, 1);
                  } else {
                    partition.of(objects).update(Long.toString(key), 1L);
                  }
                }
              });
      return controller -> {
        controller.round(fill);
        controller.serveForever();
      };
    };
  }

  /** Such a backup does not say what its job declared, and names each table by its index. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jarWithTablesInAnotherOrderIsRefusedForABackupOfFormat5(boolean oldJarFailsLater) {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    List<String> oldNames = tableNames;
    tableNames = tableNames.reversed();
    Job old =
        (tables, options) -> {
          var program = withTables(tables, oldNames);
          return oldJarFailsLater ? unlinkable(tables, options) : program;
        };

    assertThatThrownBy(() -> restoreFormat5InPlaceOf(old))
        .hasMessageContainingAll("BAD_INPUT", "differ between the backup and its code", "table");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOfFormat5IsRestoredWithAJarThatAddsATable(boolean oldJarFails) {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    List<String> oldNames = tableNames;
    tableNames = List.of("counts", "others", "more");

    restoreFormat5InPlaceOf(
        oldJarFails ? ServingStateTest::unlinkable : (tables, _) -> withTables(tables, oldNames));

    assertThat(get("copy")).isEqualTo(100);
  }

  @Test
  void backupOfFormat5IsRestoredThoughItsOldJarThrowsAnError() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();

    restoreFormat5InPlaceOf(
        (_, _) -> {
          throw new ServiceConfigurationError("a provider that has gone");
        });

    assertThat(get("copy")).isEqualTo(100);
  }

  @Test
  void backupOfFormat5IsRestoredThoughLoadingItsOldJarThrowsAnError() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();

    restoreFormat5InPlaceOfWhatLoads(
        () -> {
          throw new ServiceConfigurationError("a provider that has gone");
        });

    assertThat(get("copy")).isEqualTo(100);
  }

  @Test
  void backupOfFormat5IsRestoredThoughItsOldJarExits() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();

    restoreFormat5InPlaceOf(
        (tables, options) -> {
          endDriver(ProcessExit.Cause.EXITED);
          return withNamedTables(tables, options);
        });

    assertThat(get("copy")).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"KILLED", "CRASHED"})
  void jarWithTablesInAnotherOrderIsRefusedThoughTheDriverIsKilledInTheOldJar(
      ProcessExit.Cause cause) {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    List<String> oldNames = tableNames;
    tableNames = tableNames.reversed();
    int[] runs = {0};
    Job old =
        (tables, _) -> {
          if (runs[0]++ == 0) {
            endDriver(cause);
          }
          return withTables(tables, oldNames);
        };

    assertThatThrownBy(() -> restoreFormat5InPlaceOf(old)).hasMessageContaining("differ");
    assertThat(runs[0]).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"false, EXITED", "true, EXITED", "false, CRASHED", "true, CRASHED"})
  void jarIsComparedWithTheTablesThatTheOldJarDeclaresBeforeItExits(
      boolean reordered, ProcessExit.Cause cause) {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    List<String> oldNames = tableNames;
    tableNames = reordered ? tableNames.reversed() : tableNames;
    Job old =
        (tables, _) -> {
          Program program = withTables(tables, oldNames);
          endDriver(cause);
          return program;
        };

    if (reordered) {
      assertThatThrownBy(() -> restoreFormat5InPlaceOf(old))
          .hasMessageContainingAll("BAD_INPUT", "differ between the backup and its code", "table");
    } else {
      restoreFormat5InPlaceOf(old);
      assertThat(get("copy")).isEqualTo(100);
    }
  }

  @ParameterizedTest
  @CsvSource({"a, true", "a b, true", "b, false", "b a, false"})
  void jarIsComparedWithTheSharedValuesThatTheOldJarDeclaresBeforeItFails(
      String old, boolean fits) {
    serve(
        (tables, options) -> {
          List.of("a", "b").forEach(name -> tables.shared(name, Codec.BYTES));
          return withNamedTables(tables, options);
        },
        List.of());
    terminal.backUp();
    Job failing =
        (tables, options) -> {
          List.of(old.split(" ")).forEach(name -> tables.shared(name, Codec.BYTES));
          return unlinkable(tables, options);
        };

    if (fits) {
      restoreFormat5InPlaceOf(failing);
      assertThat(get("copy")).isEqualTo(100);
    } else {
      assertThatThrownBy(() -> restoreFormat5InPlaceOf(failing))
          .hasMessageContaining("shared value");
    }
  }

  private void endDriver(ProcessExit.Cause cause) {
    world.currentMachine().process().orElseThrow().children().stream()
        .filter(child -> child.job().equals("copy"))
        .findFirst()
        .orElseThrow()
        .end(new ProcessExit(cause, "ended"));
  }

  /** Nothing then says what the job had declared. */
  @Test
  @Tag("known-bug")
  void jarWithTablesInAnotherOrderIsRefusedThoughTheOldJarNoLongerRuns() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    TableReply saved = call("job", new TableRequest.Get(1));
    tableNames = tableNames.reversed();
    Runnable restore = () -> restoreFormat5InPlaceOf(ServingStateTest::unlinkable);

    assertThrows(AssertionError.class, () -> assertThatThrownBy(restore::run));
    assertThat(call("copy", new TableRequest.Get(1))).isNotEqualTo(saved);
  }

  private static Program unlinkable(Tables tables, Options options) {
    throw new NoClassDefFoundError("a library that has gone");
  }

  private void restoreFormat5InPlaceOf(Job old) {
    restoreFormat5InPlaceOfWhatLoads(() -> old);
  }

  private void restoreFormat5InPlaceOfWhatLoads(Supplier<Job> old) {
    byte[] oldJar = new byte[3 * JarPart.MAX_BYTES];
    cluster.offer("job", oldJar, old);
    terminal.restore(
        Optional.of(new byte[] {1, 2, 3}),
        backup -> {
          var job = (BackupContents.Job) withoutOrigin(backup).subject();
          return new BackupContents(
              new BackupContents.Job(job.spec().withJar(oldJar), job.inputs(), job.fixedTables()),
              backup.data());
        });
  }

  private static BackupContents withoutOrigin(BackupContents backup) {
    BackupContents.Job job = (BackupContents.Job) backup.subject();
    JobMetadata.Inputs now = job.inputs().orElseThrow();
    var then = new JobMetadata.Inputs(now.epoch(), now.loaded(), Optional.empty());
    return new BackupContents(
        new BackupContents.Job(job.spec(), Optional.of(then), job.fixedTables()), backup.data());
  }

  @Test
  void aggregateThatAJarAddsAtTheEndIsEmptyInARoundThatIsReplayed() {
    serve(ServingStateTest::withEveryKind, List.of());
    terminal.backUp();
    Job rebuilt =
        (tables, options) -> {
          withEveryKind(tables, options);
          var added = tables.longAggregate("new", Merge.sum());
          return controller ->
              controller.loop(
                  Codec.NOTHING,
                  Codec.Nothing.NOTHING,
                  _ -> true,
                  nothing -> {
                    controller.serve();
                    assertThat(controller.get(added)).isZero();
                    return nothing;
                  });
        };
    cluster.offer("job", () -> rebuilt);
    terminal.restore(Optional.of(new byte[] {1, 2, 3}));

    assertThat(get("copy")).isEqualTo(100);
  }

  @Test
  void restoreDoesNotDiscardTheCheckpointOfAFailedBatchJob() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    Job failing =
        (tables, _) -> {
          var idle = tables.kernel("idle", _ -> {});
          return controller -> {
            for (int round = 0; round < 50; round++) {
              controller.round(idle);
            }
            throw new IllegalStateException("a bug");
          };
        };
    cluster.offer("batch", () -> failing);
    Submission batch =
        new Submission(
            cluster, new JobSpec("copy", 2, "batch", new byte[0], List.of(), "/", 3, 1, "", 3, 0));
    batch.submit();
    await(() -> batch.state() == JobState.FAILED);

    assertThatThrownBy(() -> terminal.restore(Optional.empty()))
        .hasMessageContaining("failed and can be resumed");
  }

  @Test
  void backupDoesNotTurnToALaterJobOfTheSameName() {
    Submission job = serve(this::withNamedTables, List.of());
    terminal.beforeFirstPoll =
        done -> {
          JobSpec later =
              new JobSpec("job", 2, "job", new byte[0], List.of(), World.SHARED, 3, 1, "", 3, 0);
          job.onStop(
              () ->
                  client.ask(
                      new Request.Submit(later),
                      _ -> {
                        restart();
                        done.run();
                      }));
          job.cancel();
        };

    assertThatThrownBy(terminal::backUp).hasMessageContaining("cancelled during its backup");
  }

  @Test
  void restoreGivesUpIfOnlySomeCopiesAreWrittenAgainAndAgain() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    // What the leader says while one disk of three hangs.
    Iterator<Reply> replies =
        IntStream.range(0, 3000)
            .<Reply>mapToObj(
                poll ->
                    poll % 100 < 95
                        ? new Reply.Transferring(2, 3, 0, "", Optional.empty())
                        : new Reply.Transferring(0, 3, 0, "it took too long", Optional.empty()))
            .iterator();
    terminal.leader = Optional.of(replies);

    assertThatThrownBy(() -> terminal.restore(Optional.empty()))
        .hasMessageContaining("without progress: it took too long");
  }

  /** The job is {@link #onGraph}, with {@code --ids text} and a generated input. */
  @Test
  void firstReleasesBackupOfAJobOnTextIdsIsRestored() throws IOException {
    Path backup = Path.of("src/test/backups/text-ids-0.1.0");
    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        world.shared().put(BACKUP + "/" + backup.relativize(file), Files.readAllBytes(file));
      }
    }
    cluster.offer("Visits", () -> ServingStateTest::onGraph);
    terminal.restore(Optional.empty());
    assertThat(get("copy")).isEqualTo(100);

    restart();
    assertThat(get("copy")).isEqualTo(100);
  }

  @Test
  void jobOfTheFirstReleaseFindsItsInputAsItDidThen() {
    world.shared().put(World.SHARED + "/host/links", LINKS.getBytes(UTF_8));
    serve(ServingStateTest::onGraph, List.of("--input", "host/links"));
    restartAsOfTheFirstRelease(List.of("--input", "file://host/links"));
    assertThat(get("job")).isEqualTo(100);

    terminal.backUp();
    terminal.restore(Optional.empty());
    assertThat(get("copy")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"graph", "text ids", "vectors", "cached records"})
  void jobOfTheFirstReleaseKnowsItsInputByItsContent(String kind) {
    boolean vectors = kind.equals("vectors");
    byte[] content = vectors ? new byte[] {1, 0, 0, 0, 0, 0, 0, 0} : LINKS.getBytes(UTF_8);
    byte[] other = vectors ? new byte[] {1, 0, 0, 0, 1, 0, 0, 0} : "2 1\n2 3\n".getBytes(UTF_8);
    List<String> options =
        List.of(
            (kind.equals("text ids") ? "--input input --ids text" : "--input input").split(" "));
    Job code =
        switch (kind) {
          case "vectors" -> ServingStateTest::onVectors;
          case "cached records" -> onLines(lines -> lines.cached(Codec.STRING));
          default -> ServingStateTest::onGraph;
        };
    world.shared().put(INPUT, content);
    Submission job = serve(code, options);

    world.shared().put(INPUT, other);
    restartAsOfTheFirstRelease(options);
    await(() -> job.state() == JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("the input changed");

    world.shared().put(INPUT, content);
    job.resume();
    await(() -> job.state() == JobState.RUNNING);
    assertThat(get("job")).isEqualTo(100);
    world.shared().put(INPUT, content);
    restart();
    assertThat(get("job")).isEqualTo(100);
  }

  /** Allowing bad records gives their splits checksums, which a broadcast does not compare. */
  @Test
  void jobOfTheFirstReleaseBroadcastsNoChangedRecords() {
    List<String> options = List.of("--input", "input", "--max-bad-records", "5");
    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    Job code =
        (tables, given) -> {
          var source = Records.lines(FileInput.from(given), line -> line.getString(0));
          var lines = Records.declare(tables, "lines", source);
          var _ = tables.broadcast("all", lines, Collectors.toList());
          serveCounts(tables);
          return Controller::serveForever;
        };
    Submission job = serve(code, options);

    world.shared().put(INPUT, "2 1\n2 3\n".getBytes(UTF_8));
    restartAsOfTheFirstRelease(options);

    await(() -> job.state() == JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("the input changed");
  }

  /** A change can move the bounds of a split and leave its checksum, so all must be compared. */
  @ParameterizedTest
  @CsvSource({"'', 0", "'', 9", "--ids=text, 0", "--ids=text, 9"})
  void graphThatGoesByChecksumsComparesAllAfterLosingOneWorker(String ids, int edited) {
    List<String> options = List.of(("--input input " + ids).split(" "));
    writeFilesOfOneLink();
    Submission job = serve(ServingStateTest::onGraph, options);
    restartAsOfTheFirstRelease(options);
    assertThat(get("job")).isEqualTo(100);

    world.shared().put(INPUT + edited, LINKS.getBytes(UTF_8));
    cluster.machines().getLast().kill();

    await(() -> job.state() == JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("the input changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--ids=text"})
  void graphWithNewTimesAndNoDigestsSurvivesLosingOneWorker(String ids) {
    List<String> options = List.of(("--input input " + ids).split(" "));
    writeFilesOfOneLink();
    serve(ServingStateTest::onGraph, options);
    writeFilesOfOneLink();
    restartAsOfTheFirstRelease(options);
    assertThat(get("job")).isEqualTo(100);

    cluster.machines().getLast().kill();
    world.eventQueue().runFor(60 * SECOND);

    assertThat(get("job")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--ids=text"})
  void loadedEventCountsTheBadRecordsOfAGraph(String ids) {
    world.shared().put(INPUT, "1 2\n7\n2 3\n8\n3 1\n9\n".getBytes(UTF_8));
    List<String> options = List.of(("--input input --max-bad-records 5 " + ids).split(" "));

    Submission job = serve(ServingStateTest::onGraph, options);

    await(() -> job.events().stream().anyMatch(event -> event.kind().equals("loaded")));
    assertThat(job.events())
        .filteredOn(event -> event.kind().equals("loaded"))
        .map(event -> event.get("bad_records"))
        .containsExactly(Optional.of("3"));
  }

  /** That release recorded nothing about the content of records that only kernels read. */
  @Test
  @Tag("known-bug")
  void jobOfTheFirstReleaseKnowsInputWithoutChecksumsByItsContent() {
    serveWithInput(onLines(lines -> lines));
    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    restartAsOfTheFirstRelease(List.of("--input", "input"));

    assertThatThrownBy(() -> assertThat(get("job")).isEqualTo(100))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Refused");
  }

  /** That release recorded the files' names only in one hash with their times. */
  @Test
  void jobOfTheFirstReleaseNoticesARenameThatChangesHowAFileIsParsed() {
    world.shared().put(INPUT + ".txt", QUOTED);
    Submission job = serve(onColumns("name"), DIRECTORY);

    rename(".txt", ".csv", QUOTED);
    restartAsOfTheFirstRelease(DIRECTORY);
    awaitDoubtAboutNames(job);

    rename(".csv", ".txt", QUOTED);
    confirmNamesAndResume(job);
  }

  @Test
  void jobOfTheFirstReleaseNoticesARenameThatChangesTextIds() {
    List<String> options = List.of("--input", "input", "--ids", "text", "--columns", "0,1");
    byte[] content = "New York\tBoston\n".getBytes(UTF_8);
    world.shared().put(INPUT + ".txt", content);
    Submission job = serve(ServingStateTest::onGraph, options);

    rename(".txt", ".tsv", content);
    restartAsOfTheFirstRelease(options);

    awaitDoubtAboutNames(job);
  }

  @ParameterizedTest
  @ValueSource(strings = {".csv:a,\"b\"", ".tsv:a b\tc", ".tsv:a\tb", ".txt:a b"})
  void copiedFileThatNoOtherSuffixParsesOtherwiseNeedsNoConfirmation(String file) {
    String location = INPUT + file.split(":", -1)[0];
    byte[] content = (file.split(":", -1)[1] + "\n").getBytes(UTF_8);
    world.shared().put(location, content);
    serve(onColumns("from", "to"), DIRECTORY);

    world.shared().put(location, content);
    restartAsOfTheFirstRelease(DIRECTORY);

    assertThat(get("job")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lines", "columns", "filter"})
  void jobOfTheFirstReleaseNoticesARenameOfAFileWhoseNameItReads(String reader) {
    byte[] content = "1 2\n2 1\n".getBytes(UTF_8);
    world.shared().put(INPUT + "-monday", content);
    Job code =
        (tables, options) -> {
          if (reader.equals("filter")) {
            GraphInput links =
                GraphInput.from(options, GraphInput.Use.FOLLOW)
                    .filter(
                        List.of(),
                        link -> link.file().endsWith(link.getLong(0) == 1 ? "y" : "monday"));
            var _ = Graph.declare(tables, "links", links);
          } else {
            FileInput files = FileInput.from(options);
            var source =
                reader.equals("lines")
                    ? Records.lines(files, Fields::file)
                    : Records.columns(files, List.of("from", "to"), Fields::file);
            var _ = Records.declare(tables, "lines", source.cached(Codec.STRING));
          }
          serveCounts(tables);
          return Controller::serveForever;
        };
    Submission job = serve(code, DIRECTORY);

    rename("-monday", "-friday", content);
    restartAsOfTheFirstRelease(DIRECTORY);
    awaitDoubtAboutNames(job);

    rename("-friday", "-monday", content);
    confirmNamesAndResume(job);
  }

  /** As text, each line has two fields, but the job would have refused them. */
  @ParameterizedTest
  @ValueSource(strings = {"graph", "records"})
  void copiedCsvWithTimestampsNeedsNoConfirmation(String kind) {
    byte[] content = "1,2,2026-01-01 10:00:00\n".repeat(500).getBytes(UTF_8);
    List<String> options = List.of("--input", "input", "--columns", "0,1");
    Job parsing =
        (tables, given) -> {
          var source =
              Records.columns(FileInput.from(given), List.of("from", "to"), row -> row.getLong(0));
          var _ = Records.declare(tables, "lines", source.cached(Codec.LONG));
          serveCounts(tables);
          return Controller::serveForever;
        };
    world.shared().put(INPUT + ".csv", content);
    serve(kind.equals("records") ? parsing : ServingStateTest::onGraph, options);

    world.shared().put(INPUT + ".csv", content);
    restartAsOfTheFirstRelease(options);

    assertThat(get("job")).isEqualTo(100);
  }

  /** What that release recorded is the same as after the rename in the next test. */
  @Test
  @Tag("known-bug")
  void copiedCsvThatTheJobWouldAlsoAcceptAsTextNeedsNoConfirmation() {
    byte[] content = "a,2026-01-01 10:00:00\n".repeat(500).getBytes(UTF_8);
    world.shared().put(INPUT + ".csv", content);
    Submission job = serve(onColumns("name", "time"), DIRECTORY);

    world.shared().put(INPUT + ".csv", content);
    restartAsOfTheFirstRelease(DIRECTORY);

    assertThrows(AssertionError.class, () -> get("job"));
    awaitDoubtAboutNames(job);
    confirmNamesAndResume(job);
  }

  @Test
  void jobOfTheFirstReleaseNoticesARenameToCsvIfItsParserTakesBoth() {
    byte[] content = "a,2026-01-01 10:00:00\n".repeat(500).getBytes(UTF_8);
    world.shared().put(INPUT + ".txt", content);
    Submission job = serve(onColumns("name", "time"), DIRECTORY);

    rename(".txt", ".csv", content);
    restartAsOfTheFirstRelease(DIRECTORY);

    awaitDoubtAboutNames(job);
  }

  @Test
  void copiedFileThatTheOptionsNameNeedsNoConfirmation() {
    List<String> options = List.of("--input", "input/part-0.csv");
    world.shared().put(INPUT + ".csv", QUOTED);
    serve(onColumns("name"), options);

    world.shared().put(INPUT + ".csv", QUOTED);
    restartAsOfTheFirstRelease(options);

    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void jobOfTheFirstReleaseLearnsItsFilesNamesAtItsFirstRecovery() {
    world.shared().put(INPUT + ".csv", QUOTED);
    Submission job = serve(onColumns("name"), DIRECTORY);
    restartAsOfTheFirstRelease(DIRECTORY);

    requireCopyPassesAndRenameFails(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobWithTooManyFilesToDigestKnowsTheirNames(boolean ofAnEarlierRelease) {
    world.shared().lengthenVersions(40_000);
    for (int file = 0; file < 850; file++) {
      world.shared().put(World.SHARED + "/input/" + file, "a\n".getBytes(UTF_8));
    }
    world.shared().put(INPUT + ".csv", QUOTED);
    Submission job = serve(onColumns("name"), DIRECTORY);
    assertThat(job.events().toString()).contains("too many files");
    if (ofAnEarlierRelease) {
      restartWithOrigin(
          now -> Optional.of(new Origin(now.outline(), List.of(now.files().getLast()), false)));
    }

    requireCopyPassesAndRenameFails(job);
  }

  private void requireCopyPassesAndRenameFails(Submission job) {
    call("job", new TableRequest.Update(2, 1, new TableRequest.NamedId("later")));
    world.shared().put(INPUT + ".csv", QUOTED);
    restart();
    assertThat(get("job")).isEqualTo(100);

    rename(".csv", ".txt", QUOTED);
    restart();
    awaitDoubtAboutNames(job);

    rename(".txt", ".csv", QUOTED);
    job.resume();
    await(() -> job.state() == JobState.RUNNING);
    assertThat(get("job")).isEqualTo(100);
  }

  private void confirmNamesAndResume(Submission job) {
    world.shared().put(World.SHARED + "/input/_same-names", new byte[0]);
    job.resume();
    await(() -> job.state() == JobState.RUNNING);
    call("job", new TableRequest.Update(2, 1, new TableRequest.NamedId("later")));
    world.shared().lose(World.SHARED + "/input/_same-names");
    restart();
    assertThat(get("job")).isEqualTo(100);
  }

  private void awaitDoubtAboutNames(Submission job) {
    await(() -> job.state() == JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("part-0", "_same-names");
  }

  private void rename(String suffix, String newSuffix, byte[] content) {
    world.shared().lose(INPUT + suffix);
    world.shared().put(INPUT + newSuffix, content);
  }

  private static Job onColumns(String... names) {
    return (tables, options) -> {
      var source =
          Records.columns(FileInput.from(options), List.of(names), line -> line.getString(0));
      var _ = Records.declare(tables, "lines", source.cached(Codec.STRING));
      serveCounts(tables);
      return Controller::serveForever;
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void jobOfADevelopmentBuildIsRefusedByName(boolean hasDigests) {
    world.shared().put(INPUT, new byte[] {1, 0, 0, 0, 0, 0, 0, 0});
    Submission job = serve(ServingStateTest::onVectors, List.of("--input", "input"));
    restartWithOrigin(
        now ->
            Optional.of(
                new Origin(now.outline(), now.files().subList(0, hasDigests ? 1 : 0), false)));

    await(() -> job.state() == JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("development build");
  }

  /** Leaves the job as release 0.1.0 would have recorded it with these options. */
  private void restartAsOfTheFirstRelease(List<String> options) {
    Map<String, byte[]> metadata = cluster.ensemble().metadata();
    restartWithOrigin(_ -> Optional.empty());

    metadata.replaceAll((key, value) -> JobMetadata.mapSpec(key, value, _ -> spec(options)));
  }

  private void restartWithOrigin(Function<Origin, Optional<Origin>> change) {
    restart();
    for (Map.Entry<String, byte[]> entry : cluster.ensemble().metadata().entrySet()) {
      if (entry.getKey().startsWith("inputs-")) {
        JobMetadata.Inputs now = Wire.decode(JobMetadata.Inputs.class, entry.getValue());
        var then = new JobMetadata.Inputs(now.epoch(), now.loaded(), now.origin().flatMap(change));
        entry.setValue(Wire.encode(JobMetadata.Inputs.class, then));
      }
    }
  }

  private void writeFilesOfOneLink() {
    for (int file = 0; file < 10; file++) {
      String link = "%d %d\n".formatted(2 * file + 1, 2 * file + 2);
      world.shared().put(INPUT + file, link.getBytes(UTF_8));
    }
  }

  private static Job onLines(UnaryOperator<Records.Source<String>> settings) {
    return (tables, options) -> {
      var source = Records.lines(FileInput.from(options), line -> line.getString(0));
      var lines = Records.declare(tables, "lines", settings.apply(source));
      var all = tables.broadcast("all", lines, Collectors.toList());
      serveCounts(tables);
      var read =
          tables.kernel(
              "read",
              partition ->
                  partition
                      .of(lines)
                      .forEach(line -> assertThat(partition.get(all)).contains(line)));
      return controller -> {
        while (true) {
          controller.round(read);
          controller.serve();
        }
      };
    };
  }

  private static Program onVectors(Tables tables, Options options) {
    var _ = Points.declare(tables, "vectors", FileInput.from(options));
    serveCounts(tables);
    return Controller::serveForever;
  }

  private Program withNamedTables(Tables tables, Options options) {
    return withTables(tables, tableNames);
  }

  private static Program withTables(Tables tables, List<String> names) {
    for (String name : names) {
      ServedTable.declare(tables, tables.longs(name, Partitioner.hash(), Merge.sum()));
    }
    return Controller::serveForever;
  }

  private static Program withEveryKind(Tables tables, Options options) {
    serveCounts(tables);
    tables.longAggregate("total", Merge.sum());
    tables.shared("model", Codec.BYTES);
    return Controller::serveForever;
  }

  private static Program onGraph(Tables tables, Options options) {
    Graph links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW));
    ServedTable.declare(tables, tables.longs("counts", links.vertices(), Merge.sum()));
    return Controller::serveForever;
  }

  private static void serveCounts(Tables tables) {
    LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    ServedTable.declare(tables, counts);
  }

  private Submission serveWithInput(Job job) {
    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    return serve(job, List.of("--input", "input"));
  }

  /** Returns once the job has acknowledged that key 1 is 100. */
  private Submission serve(Job job, List<String> options) {
    cluster.offer("job", () -> job);
    Submission submission = new Submission(cluster, spec(options));
    submission.submit();
    await(submission::accepted);
    call("job", new TableRequest.Update(1, 100, new TableRequest.NamedId("id")));
    return submission;
  }

  private static JobSpec spec(List<String> options) {
    return new JobSpec("job", 1, "job", new byte[0], options, World.SHARED, 3, 1, "", 3, 0);
  }

  private long get(String job) {
    return ((TableReply.Value) call(job, new TableRequest.Get(1))).value();
  }

  private TableReply call(String job, TableRequest request) {
    List<byte[]> encoded = List.of(TableRequest.CODEC.encode(request));
    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.Call(job, ServedTable.serviceName("counts"), encoded), replies::add);
    await(() -> !replies.isEmpty());
    assertThat(replies.getFirst()).isInstanceOf(Reply.Served.class);
    return TableReply.CODEC.decode(((Reply.Served) replies.getFirst()).replies().getFirst());
  }

  private void restart() {
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(cluster::start);
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).isTrue();
  }

  /** Runs the commands, each as a task that may block. */
  private final class Terminal implements BackupClient.Session {
    final Machine machine = world.addMachine("terminal");
    private final SimulatedProcess process = machine.boot();
    private final List<Optional<Failure>> endings = new ArrayList<>();
    private final Scope scope = new Scope(process, failure -> endings.add(Optional.of(failure)));
    private final BackupDirectory directory = new BackupDirectory(process.files(), BACKUP);
    private final BackupClient backups = new BackupClient(directory, this, Duration.ofMinutes(1));

    /** The cluster restarts after the first answer to each of these in turn. */
    List<Class<?>> restartAtRequests = List.of();

    /** Is given what to call when the command may go on. */
    Consumer<Runnable> beforeFirstPoll = Runnable::run;

    /** Those of a restored job. */
    String checkpoints = "";

    /** Replies in place of the cluster's. */
    Optional<Iterator<Reply>> leader = Optional.empty();

    void backUp() {
      run(() -> backups.backUp(11, "job", Request.BackUp.Kind.JOB));
    }

    void restore(Optional<byte[]> jar) {
      restore(jar, backup -> backup);
    }

    void restore(Optional<byte[]> jar, UnaryOperator<BackupContents> change) {
      var settings =
          new BackupClient.JobSettings(1, checkpoints, Optional.empty(), Optional.empty(), "", jar);
      run(
          () -> {
            BackupDirectory.Stored stored = directory.verify();
            var changed = new BackupDirectory.Stored(stored.id(), change.apply(stored.backup()));
            backups.restoreJob(12, "copy", changed, settings);
          });
    }

    private void run(Scope.Body command) {
      endings.clear();
      scope.start(
          "command",
          () -> {
            command.run();
            endings.add(Optional.empty());
          });
      await(() -> !endings.isEmpty());
      assertThat(endings.getFirst()).isEmpty();
    }

    @Override
    public Reply ask(Request request) {
      if (leader.isPresent()) {
        return leader.get().next();
      }
      CompletableFuture<Reply> answer = new CompletableFuture<>();
      world
          .eventQueue()
          .after(0, () -> client.ask(request, reply -> answered(request, reply, answer)));
      Reply reply = scope.await(answer);
      assertThat(reply).isNotInstanceOf(Reply.Refused.class);
      return reply;
    }

    private void answered(Request request, Reply reply, CompletableFuture<Reply> answer) {
      if (!restartAtRequests.isEmpty() && restartAtRequests.getFirst().isInstance(request)) {
        restartAtRequests = restartAtRequests.subList(1, restartAtRequests.size());
        world.eventQueue().after(0, ServingStateTest.this::restart);
      }
      Consumer<Runnable> before = beforeFirstPoll;
      beforeFirstPoll = Runnable::run;
      before.accept(() -> process.post(() -> answer.complete(reply)));
    }

    @Override
    public void sleep(Duration delay) {
      scope.sleep(delay);
    }
  }
}
