package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.ServiceConfigurationError;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.api.Tables;
import tessera.core.backup.BackupContents;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.metadata.JobMetadata;
import tessera.core.task.Scope;
import tessera.protocol.Frames;
import tessera.protocol.JarPart;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** What a serving job has acknowledged can be had again, after a restart or from a backup. */
class ServingStateTest extends ServingCluster {
  private List<String> tableNames = List.of("counts", "others");

  @Test
  void restoreWaitsWhileTheLeaderSeesADirectoryOfItsOwn() {
    long mountNanos = backUpAndUnmountTheLeader(30);

    terminal.restore(Optional.empty());

    assertThat(world.eventQueue().now()).isGreaterThan(mountNanos);
    assertThat(get("copy")).isEqualTo(100);
  }

  /** The wait outlasts the command's time limit, and not that of other admissions. */
  @Test
  void restoreThatGivesUpOnTheLeadersMountStartsNoJobLater() {
    long mountNanos = backUpAndUnmountTheLeader(120);

    assertThatThrownBy(() -> terminal.restore(Optional.empty()))
        .hasMessageContaining("gave up after 60 s")
        .hasMessageContaining("mount it there");

    assertThat(world.eventQueue().now()).isLessThan(mountNanos);
    world.eventQueue().runFor(200 * SECOND);
    assertThat(((Reply.Described) ask(new Request.Describe())).status().jobs())
        .noneMatch(job -> job.name().equals("copy"));
    terminal.restore(14, "copy", Optional.empty(), backup -> backup);
    assertThat(get("copy")).isEqualTo(100);
  }

  /** Returns when the mount will be back. */
  private long backUpAndUnmountTheLeader(int seconds) {
    serveWithInput(ServingStateTest::onGraph);
    terminal.backUp();
    Machine leader = cluster.ensemble().leader();
    leader.setMounted(false);
    leader.disk().put(INPUT, LINKS.getBytes(UTF_8));
    leader.disk().put(Cluster.CHECKPOINTS + "/copy-c/saved-by-a-worker-here", new byte[1]);
    long mountNanos = world.eventQueue().now() + seconds * SECOND;
    world.eventQueue().after(seconds * SECOND, () -> leader.setMounted(true));
    terminal.checkpoints = Cluster.CHECKPOINTS;
    return mountNanos;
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
    terminal.run(() -> terminal.backups().backUp(11, "table", Request.BackUp.Kind.TABLE));
    Scope.Body restore =
        () ->
            terminal
                .backups()
                .restoreTable(12, "table", terminal.backups().directory().open(), true);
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

  /**
   * Passes only while its bug shows. A recovery under the same leader checks no keys, and so stands
   * for the restore of an earlier build. The restart stands for the upgrade.
   */
  @Test
  @Tag("known-bug")
  void jobThatTookUpdatesUnderTwoPartitionersGoesOn() {
    Submission job = serve(servingRange(1000), List.of());
    call("job", new TableRequest.Update(700, 5, new TableRequest.NamedId("earlier")));
    cluster.offer("job", () -> servingRange(2000));
    cluster.workers().forEach(Machine::kill);
    cluster.workers().forEach(cluster::start);
    call("job", new TableRequest.Update(700, 1, new TableRequest.NamedId("later")));

    restart();

    await(() -> job.state().stopped());
    assertThat(job.failure().orElseThrow().message()).contains("table \"counts\"", "partitioner");
  }

  private static Job servingRange(long end) {
    return (tables, _) -> {
      ServedTable.declare(tables, tables.longs("counts", Partitioner.range(0, end), Merge.sum()));
      return Controller::serveForever;
    };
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
  @Test
  void jarWithTablesInAnotherOrderIsRefusedForABackupOfFormat5() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    List<String> oldNames = tableNames;
    tableNames = tableNames.reversed();

    assertThatThrownBy(() -> restoreFormat5InPlaceOf((tables, _) -> withTables(tables, oldNames)))
        .hasMessageContainingAll("BAD_INPUT", "differ between the backup and its code", "table");
  }

  @Test
  void backupOfFormat5IsRestoredWithAJarThatAddsATable() {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    List<String> oldNames = tableNames;
    tableNames = List.of("counts", "others", "more");

    restoreFormat5InPlaceOf((tables, _) -> withTables(tables, oldNames));

    assertThat(get("copy")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"does not load", "does not link", "throws an error", "exits", "crashes"})
  void backupOfFormat5WhoseOldJarFailsIsRestoredOnlyOnTheUsersWord(String how) {
    serve(this::withNamedTables, List.of());
    terminal.backUp();
    Job failing =
        (tables, options) -> {
          Program program = withNamedTables(tables, options);
          switch (how) {
            case "does not link" -> throw new NoClassDefFoundError("a library that has gone");
            case "throws an error" ->
                throw new ServiceConfigurationError("a provider that has gone");
            default ->
                endDriver(
                    how.equals("exits") ? ProcessExit.Cause.EXITED : ProcessExit.Cause.CRASHED);
          }
          return program;
        };
    Supplier<Job> old =
        () -> {
          if (how.equals("does not load")) {
            throw new ServiceConfigurationError("a provider that has gone");
          }
          return failing;
        };

    assertThatThrownBy(() -> restoreFormat5InPlaceOfWhatLoads(old))
        .hasMessageContainingAll("BAD_INPUT", "its own jar", "--unchecked");
    terminal.unchecked = true;
    restoreFormat5InPlaceOfWhatLoads(old);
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

  private void endDriver(ProcessExit.Cause cause) {
    world.currentMachine().process().orElseThrow().children().stream()
        .filter(child -> child.job().equals("copy"))
        .findFirst()
        .orElseThrow()
        .end(new ProcessExit(cause, "ended"));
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
              new BackupContents.Job(
                  job.spec().withJar(oldJar),
                  job.inputs(),
                  job.fixedTables(),
                  Optional.empty(),
                  0,
                  ""),
              backup.data());
        });
  }

  private static BackupContents withoutOrigin(BackupContents backup) {
    BackupContents.Job job = (BackupContents.Job) backup.subject();
    JobMetadata.Inputs now = job.inputs().orElseThrow();
    var then =
        new JobMetadata.Inputs(
            now.epoch(), now.loaded(), Optional.empty(), now.saved(), now.earlier());
    return new BackupContents(job.with(job.spec(), Optional.of(then)), backup.data());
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
}
