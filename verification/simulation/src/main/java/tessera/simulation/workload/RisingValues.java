package tessera.simulation.workload;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import tessera.api.Controller;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.api.Tables;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.simulation.invariant.ConfirmedOutlivesTheCluster;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.World;

/**
 * The clients of one cluster. They add to a serving job's counters, publish a table with one more
 * row each time, and read both, also after their cluster has been replaced.
 */
public final class RisingValues {
  private static final String JOB = "counters";
  private static final byte[] JAR = {1, 2, 3};
  private static final int KEYS = 3;
  private static final int MOST_PUBLICATIONS = 4;

  private final Cluster cluster;
  private final World world;
  private final String store;
  private final ConfirmedOutlivesTheCluster invariant;
  private final SimulatedClient client;
  private final List<String> tables;
  private final String table;
  private long updates;
  private boolean writing = true;
  private boolean reading = true;
  private boolean replaced;
  private boolean metOutage;
  private int publications;

  /** Offers the jobs. {@code before} is the clients of the cluster that this one replaces. */
  public RisingValues(
      Cluster cluster,
      String store,
      ConfirmedOutlivesTheCluster invariant,
      Optional<RisingValues> before) {
    this.cluster = cluster;
    this.store = store;
    this.invariant = invariant;
    world = cluster.world();
    client = new SimulatedClient(cluster, cluster.id() + "client", 5 * SECOND);
    table = "table" + cluster.id();
    tables = before.map(each -> each.tables).orElseGet(ArrayList::new);
    tables.add(table);
    before.ifPresent(each -> each.replaced = true);
    metOutage = before.filter(each -> each.metOutage).isPresent();
    cluster.offer(JOB, JAR, () -> RisingValues::serve);
    cluster.offer("rows", () -> RisingValues::writeRows);
  }

  private static Program serve(Tables tables, Options options) {
    ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
    return Controller::serveForever;
  }

  private static Program writeRows(Tables tables, Options options) {
    long rows = Long.parseLong(options.text("--rows"));
    var output = tables.output();
    var write =
        tables.kernel(
            "write",
            partition -> {
              for (long row = partition.index(); row < rows; row += partition.count()) {
                partition.of(output).add(row).add(row).endLine();
              }
            });
    return controller -> controller.pass(write);
  }

  /** The serving job, whose code is only in its jar. */
  public Submission submit(String checkpoints) {
    var spec = new JobSpec(JOB, 1, JOB, JAR, List.of(), World.SHARED, 1, 1, checkpoints, 3, 0);
    Submission submission = new Submission(cluster, spec.withStore(store));
    submission.submit();
    return submission;
  }

  public void start() {
    IntStream.range(0, KEYS).forEach(this::update);
    read();
    publish();
  }

  public void storeFails() {
    metOutage = true;
  }

  public void stop() {
    writing = false;
    reading = false;
  }

  private void soon(Runnable action) {
    world.eventQueue().after(world.random().span(20 * MILLISECOND, SECOND), action);
  }

  private void update(int key) {
    if (writing) {
      invariant.sent("counter " + key);
      var id = new TableRequest.NamedId(cluster.id() + ++updates);
      call(
          new TableRequest.Update(key, 1, id),
          _ -> {
            world.reach("outside updates acknowledged");
            invariant.confirmed("counter " + key);
          },
          () -> soon(() -> update(key)));
    }
  }

  private void call(TableRequest request, Consumer<TableReply> served, Runnable then) {
    List<byte[]> encoded = List.of(TableRequest.CODEC.encode(request));
    client.ask(
        new Request.Call(JOB, ServedTable.serviceName("counts"), encoded),
        reply -> {
          if (reply instanceof Reply.Served(List<byte[]> replies)) {
            served.accept(TableReply.CODEC.decode(replies.getFirst()));
          } else {
            refused("its serving job", reply);
          }
          then.run();
        });
  }

  private void refused(String what, Reply reply) {
    if (replaced) {
      world.reach("a replaced cluster refused a request");
    } else if (reply.toString().matches("(?s).*there is no .*")) {
      invariant.lost(cluster.id(), what + ": " + reply);
    }
  }

  private void publish() {
    if (!writing || ++publications > MOST_PUBLICATIONS) {
      return;
    }
    String name = "rows" + cluster.id() + publications;
    List<String> arguments =
        List.of("--rows", "" + publications, "--publish", table, "--output", "out-" + name);
    var spec =
        new JobSpec(
            name,
            world.random().bits(),
            "rows",
            new byte[0],
            arguments,
            World.SHARED,
            1,
            1,
            "",
            2,
            0);
    Submission job = new Submission(cluster, spec.withStore(store));
    invariant.sent(table);
    job.onStop(
        () -> {
          if (job.state() == JobState.DONE) {
            invariant.confirmed(table);
            world.eventQueue().after(world.random().span(SECOND, 10 * SECOND), this::publish);
          }
        });
    job.submit();
  }

  private void read() {
    if (reading) {
      Runnable next = () -> soon(this::read);
      if (world.random().oneIn(2)) {
        readCounter(world.random().below(KEYS), _ -> {}, next);
      } else {
        readTable(world.random().among(tables), _ -> {}, next);
      }
    }
  }

  private void readCounter(int key, LongConsumer found, Runnable then) {
    long least = invariant.least("counter " + key);
    long seen = invariant.mostSeen("counter " + key);
    call(
        new TableRequest.Get(key),
        reply -> {
          long value = reply instanceof TableReply.Value(long number) ? number : 0;
          invariant.read(cluster.id(), "counter " + key, least, value);
          invariant.seen(cluster.id(), "counter " + key, seen, value);
          found.accept(value);
        },
        then);
  }

  private void readTable(String name, Consumer<TableInfo> found, Runnable then) {
    long least = invariant.least(name);
    client.ask(
        new Request.DescribeTable(name),
        reply -> {
          if (reply instanceof Reply.Tables(List<TableInfo> versions)) {
            invariant.read(cluster.id(), name, least, versions.getFirst().rows());
            found.accept(versions.getFirst());
          } else if (reply.toString().contains(TableInfo.noSuchTable(name))) {
            invariant.read(cluster.id(), name, least, 0);
          }
          then.run();
        });
  }

  /** Returns once the cluster has answered for every counter, and its workers hold every table. */
  public void requireAll() {
    List<String> missing = new ArrayList<>();
    for (int attempt = 0; attempt == 0 || (attempt < 30 && !missing.isEmpty()); attempt++) {
      if (attempt > 2 && metOutage) {
        // A read may have shown an update that the store lacked. Only an operator gives that up.
        invariant.giveUpWhatWasSeen();
        client.ask(new Request.Resume(JOB, Optional.empty(), /* fromStore= */ true), _ -> {});
      }
      missing.clear();
      for (int key = 0; key < KEYS; key++) {
        String name = "counter " + key;
        missing.add(name);
        readCounter(key, _ -> missing.remove(name), () -> {});
      }
      for (String name : tables.stream().filter(each -> invariant.least(each) > 0).toList()) {
        missing.add(name);
        readTable(
            name,
            info -> missing.removeIf(each -> each.equals(name) && info.copies() > 0),
            () -> {});
      }
      world.eventQueue().runUntil(missing::isEmpty, 10 * SECOND);
    }
    if (!missing.isEmpty()) {
      List<Reply> status = new ArrayList<>();
      client.ask(new Request.Describe(), status::add);
      world.eventQueue().runUntil(() -> !status.isEmpty(), 10 * SECOND);
      invariant.lost(
          cluster.id(), missing + "; " + (status.isEmpty() ? client.lastProblem() : status));
    }
    world.eventQueue().runFor(0);
  }
}
