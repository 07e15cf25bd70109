package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.PublishedInput;
import tessera.api.Tables;
import tessera.core.backup.BackupContents;
import tessera.core.driver.program.History;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** What a job's code sees of its saved values after a restore, with another jar or cluster. */
class RestoredCodeTest extends ServingCluster {
  private static final int KEYS = 20;

  interface Page {
    long fetches();

    long due();
  }

  record First(long fetches, long due) implements Page {}

  record Reordered(long due, long fetches) implements Page {}

  record Renamed(long fetches, long next) implements Page {
    @Override
    public long due() {
      return next;
    }
  }

  private static final Job FIRST = pages(First.class, First::new, false);
  private static final Job REORDERED =
      pages(Reordered.class, (fetches, due) -> new Reordered(due, fetches), false);
  private static final Job RENAMED = pages(Renamed.class, Renamed::new, false);

  /** Numbers the jars, the submissions and the commands. */
  private int count;

  @Test
  void fieldsOfKeysValuesAggregatesAndLoopsAreMatchedByName() {
    serve(pages(First.class, First::new, true));
    backUp("job");

    restore(
        "job",
        "copy",
        pages(Reordered.class, (fetches, due) -> new Reordered(due, fetches), true),
        false);

    checkPages("copy");
    restart();
    checkPages("copy");
  }

  @Test
  void savedOrderOutlastsAChainOfBackups() {
    serve(FIRST);
    backUp("job");
    restore("job", "second", REORDERED, false);
    checkPages("second");
    backUp("second");

    restore("second", "same-jar", Optional.empty(), false, backup -> backup);
    restore("second", "third", FIRST, false);

    checkPages("same-jar");
    checkPages("third");
  }

  @Test
  void renamedFieldNeedsTheUsersWord() {
    serve(FIRST);
    backUp("job");

    assertThatThrownBy(() -> restore("job", "copy", RENAMED, false))
        .hasMessageContainingAll("BAD_INPUT", "had [fetches, due], and now has [fetches, next]");
    restore("job", "copy", RENAMED, true);
    checkPages("copy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void codecThatIsWrittenByHandNeedsTheUsersWordForAnotherJar(boolean onlyInLoop) {
    Codec<Page> byHand =
        Codec.of(
            (page, out) -> {
              out.writeLong(page.fetches());
              out.writeLong(page.due());
            },
            in -> new First(in.readLong(), in.readLong()));
    Job job =
        onlyInLoop
            ? (tables, _) -> {
              serveLongs(tables, (_, key) -> key);
              return controller ->
                  controller.loop(
                      byHand,
                      new First(1, 2),
                      _ -> true,
                      state -> {
                        controller.serve();
                        return state;
                      });
            }
            : pages(byHand, First::new, false);
    serve(job);
    checkPages("job");
    backUp("job");

    assertThatThrownBy(() -> restore("job", "copy", job, false))
        .hasMessageContainingAll("BAD_INPUT", "by hand", "--unchecked");
    restore("job", "copy", job, true);
    checkPages("copy");
    restore("job", "same-jar", Optional.empty(), false, backup -> backup);
    checkPages("same-jar");
  }

  @Test
  void backupWithoutSchemasIsMatchedByRunningItsOwnJar() {
    serve(FIRST);
    backUp("job");

    restore("job", "copy", Optional.of(offer(REORDERED)), false, this::withoutSchemas);

    checkPages("copy");
  }

  @Test
  void backupWithoutSchemasWhoseJarFailsNeedsTheUsersWord() {
    byte[] old = serve(FIRST);
    backUp("job");
    cluster.offer(
        "job",
        old,
        () ->
            (_, _) -> {
              throw new NoClassDefFoundError("a library that has gone");
            });
    Optional<byte[]> jar = Optional.of(offer(FIRST));

    assertThatThrownBy(() -> restore("job", "copy", jar, false, this::withoutSchemas))
        .hasMessageContainingAll("BAD_INPUT", "a library that has gone", "--unchecked");
    restore("job", "copy", jar, true, this::withoutSchemas);
    checkPages("copy");
  }

  @Test
  void loopStateWithoutASchemaNeedsTheUsersWord() {
    Job job = pages(First.class, First::new, true);
    serve(job);
    backUp("job");
    UnaryOperator<BackupContents> older =
        backup ->
            new BackupContents(
                withoutSchemas(backup).subject(),
                backup.data().map(data -> data.withHistory(withoutSchemas(data.history()))));

    assertThatThrownBy(() -> restore("job", "copy", Optional.of(offer(job)), false, older))
        .hasMessageContainingAll("the state of its loop", "--unchecked");
    restore("job", "copy", Optional.empty(), false, older);
    checkPages("copy");
  }

  private static byte[] withoutSchemas(byte[] history) {
    List<byte[]> entries = new ArrayList<>();
    for (byte[] encoded : History.decode(history).entries()) {
      History.Entry entry = Wire.decode(History.Entry.class, encoded);
      if (entry
          instanceof History.Looped(var state, _, var round, var shared, var products, var built)) {
        entry = new History.Looped(state, Optional.empty(), round, shared, products, built);
      }
      entries.add(Wire.encode(History.Entry.class, entry));
    }
    return History.EMPTY.apply(new History.Delta(0, entries)).encode();
  }

  @Test
  void followedVersionGrowsThoughTheJobIsRestoredOnAnotherCluster() {
    for (int night = 0; night < 3; night++) {
      publish();
    }
    serve(
        (tables, _) -> {
          var words = PublishedInput.declare(tables, "words", "words", PublishedInput.Mode.LATEST);
          serveLongs(tables, (partition, _) -> partition.of(words).version());
          return Controller::serveForever;
        });
    long seen = read("job", 0);
    backUp("job");

    String backup = "job";
    for (String restored : List.of("second", "third")) {
      cluster.machines().forEach(Machine::kill);
      cluster.machines().forEach(machine -> machine.disk().erase());
      cluster.ensemble().metadata().clear();
      cluster.machines().forEach(cluster::start);
      publish();
      restore(backup, restored, Optional.empty(), false, same -> same);
      long afterRestore = read(restored, 0);
      publish();
      long afterPublishing = read(restored, 0);

      assertThat(List.of(seen, afterRestore, afterPublishing)).isSorted().doesNotHaveDuplicates();
      seen = afterPublishing;
      backUp(restored);
      backup = restored;
    }
  }

  @Test
  void tableThatOnlyTheNewJarReadsAtOneVersionIsNotEmpty() {
    publish();
    serve(lookingUp(PublishedInput.Mode.LATEST));
    backUp("job");
    restore("job", "restored", lookingUp(PublishedInput.Mode.OPTIONAL), false);
    assertThat(read("restored", 0)).isEqualTo(1);
  }

  private static Job lookingUp(PublishedInput.Mode mode) {
    return (tables, _) -> {
      var words = PublishedInput.declare(tables, "words", "words", mode);
      serveLongs(
          tables,
          (partition, key) ->
              partition
                  .of(words)
                  .getAll(new long[] {key})
                  .getFirst()
                  .map(row -> row.getLong(1))
                  .orElse(0L));
      return Controller::serveForever;
    };
  }

  /** Key k has k fetches, wherever a record is saved. The answer is -1 if any of those disagree. */
  private static <P extends Page> Job pages(
      Class<P> type, BiFunction<Long, Long, P> make, boolean loops) {
    return pages(Codec.ofRecord(type), make, loops);
  }

  private static <P extends Page> Job pages(
      Codec<P> codec, BiFunction<Long, Long, P> make, boolean loops) {
    return (tables, _) -> {
      var pages = tables.objects("pages", codec, Codec.listOf(codec), (one, _) -> one);
      var latest = tables.aggregate("latest", codec, (one, _) -> one);
      var shared = tables.shared("shared", codec);
      var fill =
          tables.kernel(
              "fill",
              codec,
              (partition, page) -> {
                for (long key = 0; key < KEYS; key++) {
                  partition
                      .of(pages)
                      .put(make.apply(key, 7L), List.of(make.apply(key, page.due())));
                }
                partition.update(latest, page);
              });
      serveLongs(
          tables,
          (partition, key) -> {
            P page = partition.of(pages).get(make.apply(key, 7L)).orElseThrow().getFirst();
            return page.due() == partition.get(shared).due() ? page.fetches() : -1;
          });
      return controller -> {
        controller.pass(fill, make.apply(3L, 1800L));
        P page = controller.get(latest).orElseThrow();
        controller.set(shared, page);
        if (!loops) {
          controller.serveForever();
        }
        controller.loop(
            codec,
            page,
            _ -> true,
            state -> {
              controller.set(shared, state);
              controller.serve();
              return make.apply(state.fetches() + 1, state.due());
            });
      };
    };
  }

  private static void serveLongs(Tables tables, BiFunction<Partition, Long, Long> answer) {
    tables.service(
        "read",
        Codec.LONG,
        Codec.LONG,
        key -> key,
        Partitioner.hash(),
        (partition, keys) -> keys.stream().map(key -> answer.apply(partition, key)).toList());
  }

  private void checkPages(String job) {
    for (long key = 0; key < KEYS; key++) {
      assertThat(read(job, key)).isEqualTo(key);
    }
  }

  private BackupContents withoutSchemas(BackupContents backup) {
    var job = (BackupContents.Job) backup.subject();
    return new BackupContents(
        new BackupContents.Job(
            job.spec(), job.inputs(), job.fixedTables(), Optional.empty(), 0, ""),
        backup.data());
  }

  private byte[] offer(Job job) {
    byte[] jar = {(byte) ++count};
    cluster.offer("job", jar, () -> job);
    return jar;
  }

  private byte[] serve(Job job) {
    byte[] jar = offer(job);
    var submission =
        new Submission(
            cluster, new JobSpec("job", 1, "job", jar, List.of(), World.SHARED, 3, 1, "", 3, 0));
    submission.submit();
    await(submission::accepted);
    read("job", 0);
    return jar;
  }

  private void publish() {
    cluster.offer(
        "publish",
        () ->
            (tables, _) -> {
              var output = tables.output();
              var write =
                  tables.kernel(
                      "write",
                      partition -> partition.of(output).add(partition.index()).add(1).endLine());
              return controller -> controller.pass(write);
            });
    var arguments = List.of("--publish", "words");
    var job =
        new Submission(
            cluster,
            new JobSpec(
                "publish",
                ++count,
                "publish",
                new byte[0],
                arguments,
                World.SHARED,
                3,
                1,
                "",
                3,
                0));
    job.submit();
    await(() -> job.state() == JobState.DONE);
  }

  private void restore(String backup, String name, Job job, boolean unchecked) {
    restore(backup, name, Optional.of(offer(job)), unchecked, same -> same);
  }

  private long read(String job, long key) {
    Reply reply = ask(new Request.Call(job, "read", List.of(Codec.LONG.encode(key))));
    assertThat(reply).isInstanceOf(Reply.Served.class);
    return Codec.LONG.decode(((Reply.Served) reply).replies().getFirst());
  }

  /** A backup is named after its job. */
  private void backUp(String job) {
    terminal.location = World.SHARED + "/" + job;
    terminal.backUp(++count, job);
  }

  private void restore(
      String backup,
      String name,
      Optional<byte[]> jar,
      boolean unchecked,
      UnaryOperator<BackupContents> change) {
    terminal.location = World.SHARED + "/" + backup;
    terminal.unchecked = unchecked;
    terminal.restore(++count, name, jar, change);
  }
}
