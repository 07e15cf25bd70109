package tessera.simulation.workload;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.simulation.invariant.BackupsAreExact;
import tessera.simulation.invariant.NeverServedStale;
import tessera.simulation.invariant.OnlyForgottenIdsExpire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * The bundled counters, with outside clients that read and update a few of them at once. When the
 * faults are over and every update has been answered, all are read once more.
 *
 * <p>{@link #withExpiringIds} serves a table that remembers only a few update ids instead.
 */
public final class CountersWorkload implements Restorable {
  private static final int NEVER = Integer.MIN_VALUE;

  private final Supplier<Job> code;
  private final BreakableService counters;
  private final Optional<ExpiringIds> expiringIds;
  private final int callsLeftAtFailure;
  private final World world;
  private final SeededRandom random;
  private final Submission submission;
  private final NeverServedStale history;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<String> inputFiles = new ArrayList<>();
  private final int[] updates;
  private final Map<TableRequest, BackupsAreExact.Update> sent = new LinkedHashMap<>();
  private final long thinkingNanos;
  private int callsLeft;
  private int busyClients;
  private boolean windingDown;

  /** A request, and what to make of its reply. */
  private record Operation(TableRequest request, Consumer<TableReply> check) {}

  public CountersWorkload(Cluster cluster, String name) {
    this(cluster, name, OptionalInt.empty(), Optional.empty(), 1);
  }

  /** It has enough keys and calls for its files to be given spare copies. */
  public static CountersWorkload busy(Cluster cluster, String name) {
    return new CountersWorkload(cluster, name, OptionalInt.empty(), Optional.empty(), 8);
  }

  /** The job is an {@link InputProbe}, whose files are lost or changed once it has answered. */
  public static CountersWorkload withInput(Cluster cluster, String name) {
    ProbedInput input = cluster.world().random().among(List.of(ProbedInput.values()));
    return new CountersWorkload(cluster, name, OptionalInt.empty(), Optional.of(input), 1);
  }

  /** Its clients ask for stamps, use old and forged ones, and repeat updates long afterwards. */
  public static CountersWorkload withExpiringIds(Cluster cluster, String name) {
    return new CountersWorkload(
        cluster, name, OptionalInt.of(cluster.world().random().between(1, 6)), Optional.empty(), 1);
  }

  private CountersWorkload(
      Cluster cluster,
      String name,
      OptionalInt rememberedIds,
      Optional<ProbedInput> input,
      int scale) {
    world = cluster.world();
    random = world.random();
    expiringIds = rememberedIds.stream().mapToObj(ExpiringIds::new).findAny();
    code = input.isPresent() ? InputProbe::new : Counters::new;
    counters = new BreakableService(() -> expiringIds.map(ExpiringIds::job).orElseGet(code));
    String directory = World.SHARED + "/input-of-" + name;
    if (input.isPresent()) {
      ProbedInput.files(directory).forEach(world.shared()::put);
      inputFiles.addAll(ProbedInput.files(directory).keySet());
    }
    history = new NeverServedStale(world);
    updates = new int[scale * random.between(1, 6)];
    thinkingNanos = random.span(MILLISECOND, SECOND);
    callsLeft = scale * random.between(10, 50);
    cluster.offer(name, counters);
    callsLeftAtFailure = random.oneIn(2) ? random.below(callsLeft) : NEVER;
    // Each partition forgets for itself, so with many of them few ids would expire.
    int partitions =
        expiringIds.isPresent() ? random.between(1, 3) : Workload.anyPartitions(cluster);
    submission =
        Workload.submissionOf(
            cluster,
            name,
            input.map(each -> each.options(directory)).orElse(List.of()),
            partitions);
    for (busyClients = 0;
        busyClients == 0 || (busyClients < 4 && !random.oneIn(3));
        busyClients++) {
      long patience = random.span(20 * MILLISECOND, 3 * SECOND);
      clients.add(new SimulatedClient(cluster, "client-" + busyClients + "-of-" + name, patience));
    }
    clients.forEach(this::think);
  }

  private void think(SimulatedClient client) {
    long pause = submission.accepted() ? random.around(thinkingNanos) : SECOND / 4;
    world.eventQueue().after(pause, () -> act(client));
  }

  private void act(SimulatedClient client) {
    if (!submission.accepted()) {
      think(client);
    } else if (callsLeft-- > 0) {
      if (callsLeft == callsLeftAtFailure) {
        counters.setBroken(true);
      }
      List<Operation> operations = new ArrayList<>();
      for (int left = random.between(1, 3); left > 0; left--) {
        int key = random.below(updates.length);
        boolean updating = random.oneIn(2) && updates[key] < NeverServedStale.MOST_UPDATES;
        if (!updating) {
          operations.add(read(key));
        } else if (expiringIds.isPresent()) {
          operations.addAll(expiringIds.get().operationsOn(key));
        } else {
          operations.add(update(key));
        }
      }
      call(client, operations, () -> think(client));
    } else {
      busyClients--;
      finishIfQuiet();
    }
  }

  private Operation update(int key) {
    updates[key]++;
    long amount = history.beginUpdate(key);
    TableRequest.Id id =
        random.oneIn(2)
            ? new TableRequest.NamedId(key + "-" + amount)
            : new TableRequest.StampedId(world.eventQueue().now() / MILLISECOND, random.bits());
    TableRequest request = new TableRequest.Update(key, amount, id);
    var update = new BackupsAreExact.Update(key, amount, world.eventQueue().now());
    sent.put(request, update);
    return new Operation(
        request,
        reply -> {
          if (!(reply instanceof TableReply.Saved)) {
            throw new IllegalStateException("an update was answered with " + reply);
          }
          world.reach("outside updates acknowledged");
          history.acknowledged(key, amount);
          update.acknowledged(world.eventQueue().now());
        });
  }

  private Operation read(int key) {
    long known = history.beginRead(key);
    return new Operation(
        new TableRequest.Get(key),
        reply -> {
          world.reach("outside reads answered");
          history.checkRead(key, known, reply instanceof TableReply.Value(long value) ? value : 0);
        });
  }

  /**
   * A job that refuses has stopped, and may be resumed. {@code FailureChecker} decides whether that
   * was allowed.
   */
  private void call(SimulatedClient client, List<Operation> operations, Runnable then) {
    List<byte[]> requests =
        operations.stream().map(each -> TableRequest.CODEC.encode(each.request)).toList();
    client.ask(
        new Request.Call(submission.spec().name(), ServedTable.serviceName("counts"), requests),
        reply -> {
          if (reply instanceof Reply.Served(List<byte[]> replies)) {
            spoilInput();
            for (int i = 0; i < operations.size(); i++) {
              operations.get(i).check.accept(TableReply.CODEC.decode(replies.get(i)));
            }
            then.run();
          } else if (submission.state() != JobState.CANCELLED) {
            world.eventQueue().after(SECOND, () -> call(client, operations, then));
          }
        });
  }

  private void spoilInput() {
    for (String file : inputFiles) {
      world.reach("files of a serving job's input lost or changed");
      if (random.oneIn(2)) {
        world.shared().lose(file);
      } else {
        world.shared().put(file, new byte[] {'1', ' ', '2'});
      }
    }
    inputFiles.clear();
  }

  private void finishIfQuiet() {
    if (windingDown && busyClients == 0) {
      List<Operation> reads = new ArrayList<>();
      for (int key = 0; key < updates.length; key++) {
        reads.add(read(key));
      }
      call(clients.getFirst(), reads, submission::cancel);
    }
  }

  @Override
  public Submission submission() {
    return submission;
  }

  @Override
  public boolean serves() {
    return true;
  }

  @Override
  public boolean failsOnPurpose(String message) {
    boolean onPurpose = message.contains(BreakableService.MESSAGE);
    if (onPurpose) {
      counters.setBroken(false);
    }
    return onPurpose;
  }

  @Override
  public boolean idle() {
    return busyClients == 0 || submission.state() == JobState.CANCELLED;
  }

  @Override
  public void windDown() {
    windingDown = true;
    callsLeft = Math.min(callsLeft, 5);
    finishIfQuiet();
  }

  @Override
  public void checkResult() {
    throw new IllegalStateException("a job that serves for ever was done");
  }

  @Override
  public Supplier<Job> code() {
    return code;
  }

  @Override
  public boolean exists() {
    // Until it has answered, a backup may hold no input.
    return submission.accepted()
        && submission.state() != JobState.CANCELLED
        && inputFiles.isEmpty();
  }

  /** Reads the copy, and sends it every update again: each must then have counted once. */
  @Override
  public Check beginBackup(BackupsAreExact invariant) {
    long begunNanos = world.eventQueue().now();
    return (_, name, cluster) -> {
      Map<Long, Long> values = readAll(name, cluster);
      invariant.checkCut(List.copyOf(sent.values()), begunNanos, values);
      // A stamp from after the backup is rightly refused, so only named ids are sure to count.
      List<TableRequest> again = List.copyOf(sent.keySet());
      List<TableReply> replies = callCopy(name, cluster, again);
      for (int i = 0; i < again.size(); i++) {
        TableRequest.Update update = (TableRequest.Update) again.get(i);
        if (update.id() instanceof TableRequest.NamedId
            || replies.get(i) instanceof TableReply.Saved) {
          values.merge(update.key(), update.value(), (one, other) -> one | other);
        }
      }
      invariant.check("the copy after every update was sent again", readAll(name, cluster), values);
    };
  }

  private Map<Long, Long> readAll(String job, Function<Request, Reply> cluster) {
    List<TableRequest> reads =
        LongStream.range(0, updates.length).<TableRequest>mapToObj(TableRequest.Get::new).toList();
    Map<Long, Long> values = new TreeMap<>();
    for (TableReply reply : callCopy(job, cluster, reads)) {
      values.put((long) values.size(), reply instanceof TableReply.Value(long value) ? value : 0L);
    }
    return values;
  }

  private static List<TableReply> callCopy(
      String job, Function<Request, Reply> cluster, List<TableRequest> requests) {
    if (requests.isEmpty()) {
      return List.of();
    }
    List<byte[]> encoded = requests.stream().map(TableRequest.CODEC::encode).toList();
    Reply reply = cluster.apply(new Request.Call(job, ServedTable.serviceName("counts"), encoded));
    return ((Reply.Served) reply).replies().stream().map(TableReply.CODEC::decode).toList();
  }

  /** The job and the updates of {@link #withExpiringIds}. */
  private final class ExpiringIds {
    private final int rememberedIds;
    private final OnlyForgottenIdsExpire invariant;
    private final List<TableReply.Stamp> stamps = new ArrayList<>();
    private final List<Operation> earlier = new ArrayList<>();

    ExpiringIds(int rememberedIds) {
      this.rememberedIds = rememberedIds;
      invariant = new OnlyForgottenIdsExpire(world, rememberedIds);
    }

    Job job() {
      return (tables, _) -> {
        LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
        ServedTable.declare(tables, counts, rememberedIds);
        return Controller::serveForever;
      };
    }

    List<Operation> operationsOn(int key) {
      List<Operation> operations = new ArrayList<>();
      if (stamps.isEmpty() || random.oneIn(2)) {
        operations.add(
            new Operation(
                new TableRequest.GetStamp(), reply -> stamps.add((TableReply.Stamp) reply)));
      }
      if (!earlier.isEmpty() && random.oneIn(2)) {
        operations.add(random.among(earlier));
      }
      if (!stamps.isEmpty()) {
        operations.add(random.oneIn(10) ? forgedUpdate(key) : stampedUpdate(key));
      }
      return operations;
    }

    private Operation stampedUpdate(int key) {
      updates[key]++;
      long amount = history.beginUpdate(key);
      TableReply.Stamp given = random.oneIn(5) ? random.among(stamps) : stamps.getLast();
      long stamp = given.after(random.below(3));
      invariant.sending(stamp);
      TableRequest.Id id = new TableRequest.StampedId(stamp, random.bits());
      earlier.add(
          new Operation(
              new TableRequest.Update(key, amount, id),
              reply -> {
                if (reply instanceof TableReply.Saved) {
                  world.reach("outside updates acknowledged");
                  history.acknowledged(key, amount);
                } else {
                  invariant.checkExpiry(stamp);
                }
              }));
      return earlier.getLast();
    }

    /** Its amount is in no history, so a later read would show it if it counted. */
    private Operation forgedUpdate(int key) {
      TableRequest.Id id = new TableRequest.StampedId(Long.MAX_VALUE, random.bits());
      return new Operation(
          new TableRequest.Update(key, 1L << 61, id),
          reply -> invariant.checkForgedStamp(reply instanceof TableReply.Expired));
    }
  }
}
