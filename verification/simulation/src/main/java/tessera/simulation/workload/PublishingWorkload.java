package tessera.simulation.workload;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.core.backup.BackupContents;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.EncodedRow;
import tessera.protocol.rows.KeyList;
import tessera.simulation.fault.Damage;
import tessera.simulation.invariant.BackupsAreExact;
import tessera.simulation.invariant.JobsFinish;
import tessera.simulation.invariant.LatestIsNeverStale;
import tessera.simulation.invariant.PublishedMeansDurable;
import tessera.simulation.invariant.PublishedRowsAreExact;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * Publishes a {@link NightlyTable} several times, while clients look keys up in it. When the faults
 * are over, the last version must be repaired and read whole, and is then dropped.
 */
public final class PublishingWorkload implements Restorable {
  private final Cluster cluster;
  private final World world;
  private final SeededRandom random;
  private final String name;
  private final NightlyTable job;
  private final Submission submission;
  private final PublishedRowsAreExact exact;
  private final LatestIsNeverStale latest;
  private final SimulatedClient operator;
  private final Optional<String> output;
  private final List<Long> versions = new ArrayList<>();
  private @Nullable PublishedMeansDurable durable;
  private int nights;
  private int night = 1;
  private boolean over;

  public PublishingWorkload(Cluster cluster, String name) {
    this.cluster = cluster;
    this.name = name;
    world = cluster.world();
    random = world.random();
    exact = new PublishedRowsAreExact(world);
    latest = new LatestIsNeverStale(world);
    job =
        new NightlyTable((int) random.span(2, 300), random.oneIn(2), exact, this::isUnrecoverable);
    nights = random.between(1, 5);
    output = Optional.of(World.SHARED + "/output/" + name).filter(_ -> random.oneIn(3));
    world.shared().makeDirectory(World.SHARED + "/output");
    cluster.offer(name, () -> job);
    submission = Workload.submissionOf(cluster, name, arguments(), Workload.anyPartitions(cluster));
    submission.onEvent(
        event -> event.get("version").map(Long::parseLong).ifPresent(this::published));
    submission.onStop(this::runNextNight);
    operator = new SimulatedClient(cluster, "operator-of-" + name, SECOND);
    for (int reader = random.between(1, 3); reader > 0; reader--) {
      describe(
          new SimulatedClient(
              cluster, "reader-" + reader + "-of-" + name, random.span(SECOND / 10, 3 * SECOND)));
    }
  }

  private List<String> arguments() {
    List<String> arguments = new ArrayList<>(List.of("--publish=" + name, "--night=" + night));
    output.ifPresent(location -> arguments.addAll(List.of("--output=" + location, "--overwrite")));
    return arguments;
  }

  private void published(long version) {
    versions.add(version);
    exact.check("the number of versions", versions.size(), night);
    latest.check(version, 0);
  }

  private void runNextNight() {
    if (submission.state() == JobState.DONE && night < nights) {
      night++;
      JobSpec last = submission.spec();
      submission.replace(
          new JobSpec(
              name,
              random.bits(),
              name,
              last.jar(),
              arguments(),
              last.directory(),
              1,
              last.checkpointEvery(),
              last.checkpoints(),
              Workload.anyPartitions(cluster),
              0));
    }
  }

  /** A reader may see a version before the submitter has heard of it. */
  private long nightOf(TableInfo table) {
    return 1 + versions.stream().filter(version -> version < table.version()).count();
  }

  private void later(Runnable action) {
    if (!over) {
      world.eventQueue().after(random.span(20 * MILLISECOND, 2 * SECOND), action);
    }
  }

  private void describe(SimulatedClient reader) {
    long known = latest.known();
    reader.ask(
        new Request.DescribeTable(name),
        reply -> {
          if (reply instanceof Reply.Tables(List<TableInfo> tables)) {
            latest.check(tables.getFirst().version(), known);
            lookUp(reader, tables.getFirst());
          } else if (!over) {
            latest.check(0, known);
            later(() -> describe(reader));
          }
        });
  }

  private void lookUp(SimulatedClient reader, TableInfo table) {
    List<Long> keys =
        LongStream.range(0, random.between(1, 6))
            .map(_ -> random.below(job.keys()))
            .boxed()
            .toList();
    KeyList list = KeyList.split(table, keys.stream().map(job::keyOf).toList()).getFirst();
    boolean latestOnly = !random.oneIn(3);
    long known = latestOnly ? latest.known() : 0;
    reader.ask(
        list.request(latestOnly),
        reply -> {
          if (reply instanceof Reply.Rows(byte[] values)) {
            world.reach(
                table.version() < latest.known()
                    ? "a replaced version was read"
                    : "a table was read");
            latest.check(table.version(), known);
            exact.check(
                "a lookup in version " + table.version(),
                list.rows(values).stream().map(row -> row.map(Row::toString)).toList(),
                keys.stream().map(key -> job.lineOf(nightOf(table), key)).toList());
            later(() -> lookUp(reader, table));
          } else {
            exact.check("the reply to a lookup", reply, new Reply.VersionGone());
            later(() -> describe(reader));
          }
        });
  }

  @Override
  public Submission submission() {
    return submission;
  }

  @Override
  public void watch(Damage damage) {
    durable = new PublishedMeansDurable(cluster, damage);
  }

  private boolean isUnrecoverable(long version) {
    return Objects.requireNonNull(durable).isUnrecoverable(version);
  }

  /** As with an output's store, a job fails if a table's disks stay full or out of reach. */
  @Override
  public boolean failsOnPurpose(String message) {
    return message.contains("cannot write: ") || message.contains("of the published table");
  }

  @Override
  public void windDown() {
    nights = night;
  }

  @Override
  public void checkResult() {
    if (over) {
      return;
    }
    over = true;
    exact.check("the number of versions", versions.size(), night);
    output.ifPresent(
        location ->
            exact.check(
                "the output",
                Lines.ofParts(world.shared().filesIn(location)),
                job.sortedLines(night)));
    world.eventQueue().runFor(0);
    long version = versions.getLast();
    Objects.requireNonNull(durable).awaitRepair(version);
    if (ask(new Request.DescribeTable(name)).orElseThrow()
        instanceof Reply.Tables(List<TableInfo> tables)) {
      latest.check(tables.getFirst().version(), version);
      checkWhole(tables.getFirst());
    } else {
      latest.check(0, version);
    }
    exact.check(
        "the reply to a drop",
        ask(new Request.DropTable(name, version)),
        Optional.of(new Reply.Accepted()));
  }

  private void checkWhole(TableInfo table) {
    List<String> lines = new ArrayList<>();
    for (int shard = 0; shard < table.shards().size(); shard++) {
      for (int segment = 0; segment < table.shards().get(shard).segments(); segment++) {
        if (isUnrecoverable(table.version())) {
          world.reach("faults destroyed every copy of a table's rows");
          return;
        }
        Request read = new Request.ReadSegment(table, shard, segment, Integer.MAX_VALUE);
        if (ask(read).orElse(null) instanceof Reply.Rows(byte[] rows)) {
          EncodedRow.forEach(table.columns(), rows, row -> lines.add(row.toString()));
        }
      }
    }
    exact.check("the last version", lines.stream().sorted().toList(), job.sortedLines(night));
  }

  private Optional<Reply> ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    operator.ask(request, replies::add);
    world.eventQueue().runUntil(() -> !replies.isEmpty(), JobsFinish.PATIENCE);
    return replies.stream().findFirst();
  }

  @Override
  public boolean exists() {
    return !versions.isEmpty();
  }

  @Override
  public boolean hasLostItsTable() {
    return isUnrecoverable(versions.getLast()) || isUnrecoverable(latest.known());
  }

  @Override
  public Check beginBackup(BackupsAreExact invariant) {
    long known = latest.known();
    return (backup, copyName, cluster) -> {
      TableInfo original = ((BackupContents.Table) backup.subject()).info();
      invariant.check(
          "the version in a backup", original.version(), Math.max(known, original.version()));
      TableInfo copy =
          ((Reply.Tables) cluster.apply(new Request.DescribeTable(copyName))).tables().getFirst();
      List<Long> keys = LongStream.range(0, job.keys()).boxed().toList();
      List<Optional<String>> lines = new ArrayList<>();
      for (KeyList list : KeyList.split(copy, keys.stream().map(job::keyOf).toList())) {
        byte[] values = ((Reply.Rows) cluster.apply(list.request(true))).bytes();
        list.rows(values).forEach(row -> lines.add(row.map(Row::toString)));
      }
      invariant.check(
          "a restored table",
          lines,
          keys.stream().map(key -> job.lineOf(nightOf(original), key)).toList());
    };
  }
}
