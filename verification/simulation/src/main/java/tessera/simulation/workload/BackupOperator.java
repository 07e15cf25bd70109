package tessera.simulation.workload;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import tessera.api.BadInputException;
import tessera.core.backup.BackupClient;
import tessera.core.backup.BackupContents;
import tessera.core.backup.BackupDirectory;
import tessera.core.store.Manifest;
import tessera.core.task.Scope;
import tessera.protocol.Failure;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.simulation.invariant.BackupsAreExact;
import tessera.simulation.invariant.JobsFinish;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/**
 * Backs up one workload again and again during the faults, and restores some of the backups beside
 * it. Faults may destroy such a copy before it is read. So afterwards every backup is also restored
 * on a new cluster of another size, where no failure is allowed.
 */
public final class BackupOperator {
  private static final Duration TIMEOUT = Duration.ofSeconds(150);
  private static final long READ_TIMEOUT_NANOS = 30 * SECOND;

  private record Completed(String location, Restorable.Check check) {}

  private final Restorable workload;
  private final World world;
  private final SeededRandom random;
  private final BackupsAreExact invariant;
  private final Terminal terminal;
  private final List<Completed> completed = new ArrayList<>();
  private int backupsLeft;
  private int begun;

  public BackupOperator(Cluster cluster, Restorable workload) {
    this.workload = workload;
    world = cluster.world();
    random = world.random();
    invariant = new BackupsAreExact(world);
    terminal = new Terminal(cluster, "backups-of-" + name());
    backupsLeft = random.between(2, 6);
    terminal.start(this::backUpDuringFaults);
  }

  public boolean idle() {
    return !terminal.busy;
  }

  private String name() {
    return workload.submission().spec().name();
  }

  private void backUpDuringFaults() {
    while (backupsLeft > 0) {
      terminal.sleep(Duration.ofNanos(random.span(100 * MILLISECOND, 4 * SECOND)));
      if (workload.exists()) {
        backupsLeft--;
        try {
          Completed backup = backUp();
          if (random.oneIn(2)) {
            terminal.restoreAndCheck(backup, "copy-" + begun + "-of-" + name());
            world.reach("a backup was restored and read during faults");
          }
        } catch (IOException | Failure.Expected | BadInputException e) {
          world.log("a backup or restore failed: " + e);
          world.reach("a backup or restore failed during faults");
        }
      }
    }
  }

  private Completed backUp() throws IOException {
    String location = World.SHARED + "/backups/" + name() + "-" + ++begun;
    Restorable.Check check = workload.beginBackup(invariant);
    terminal.clientFor(location).backUp(random.bits(), name(), Request.BackUp.Kind.ANY);
    completed.add(new Completed(location, check));
    world.reach("backups completed");
    return completed.getLast();
  }

  /**
   * Once the faults are over: makes a last backup, and checks them all.
   *
   * @param checkpointIsLost whether faults destroyed the job's checkpoint
   */
  public void finish(BooleanSupplier checkpointIsLost) {
    backupsLeft = 0;
    terminal.awaitIdle();
    terminal.start(
        () -> {
          try {
            if (workload.exists()) {
              backUp();
            }
          } catch (Failure.Expected | BadInputException e) {
            // A job that lost its checkpoint may just have been cancelled.
            terminal.sleep(Duration.ofSeconds(10));
            if (workload.exists()
                && !checkpointIsLost.getAsBoolean()
                && !workload.hasLostItsTable()) {
              throw e;
            }
          }
        });
    terminal.awaitIdle();
    if (!completed.isEmpty()) {
      restoreElsewhere();
    }
    world.eventQueue().runFor(0);
  }

  private void restoreElsewhere() {
    try (World other = new World(new SeededRandom(random.bits()), Latencies.USUAL)) {
      Cluster cluster = new Cluster(other, ClusterShape.plain(random.between(1, 5)));
      cluster.offer(name(), workload.code());
      for (Completed backup : completed) {
        for (String file : world.shared().filesUnder(backup.location)) {
          other.shared().put(file, world.shared().read(file).orElseThrow());
        }
      }
      Terminal there = new Terminal(cluster, "operator");
      there.start(
          () -> {
            for (Completed backup : completed) {
              there.restoreAndCheck(backup, name());
              world.reach("backups restored on another cluster");
            }
            there.checkRefusalOfDamage(random.among(completed).location);
          });
      there.awaitIdle();
    }
  }

  /** A machine on which commands run, one at a time, as a task that may block. */
  private final class Terminal implements BackupClient.Session {
    private final World here;
    private final SimulatedProcess process;
    private final SimulatedClient client;
    private final Scope scope;
    private boolean busy;

    Terminal(Cluster cluster, String name) {
      here = cluster.world();
      process = here.addMachine(name).boot();
      client = new SimulatedClient(cluster, "client-" + name, random.span(SECOND / 10, 3 * SECOND));
      scope =
          new Scope(
              process,
              failure -> {
                busy = false;
                invariant.failed("a command", failure.message() + "\n" + failure.stack());
              });
    }

    void start(Scope.Body commands) {
      busy = true;
      scope.start(
          "commands",
          () -> {
            commands.run();
            busy = false;
          });
    }

    void awaitIdle() {
      if (!here.eventQueue().poll(() -> !busy, 2 * JobsFinish.PATIENCE)) {
        invariant.failed("a command", "it never ended");
      }
    }

    BackupClient clientFor(String location) {
      return new BackupClient(new BackupDirectory(process.files(), location), this, TIMEOUT);
    }

    BackupContents restore(String location, String name) throws IOException {
      BackupDirectory.Stored stored = new BackupDirectory(process.files(), location).open();
      if (stored.backup().subject() instanceof BackupContents.Table) {
        clientFor(location).restoreTable(random.bits(), name, stored, false);
      } else {
        String checkpoints = random.oneIn(3) ? World.SHARED + "/restored-checkpoints" : "";
        var settings =
            new BackupClient.JobSettings(1, checkpoints, Optional.empty(), Optional.empty(), "");
        clientFor(location).restoreJob(random.bits(), name, stored, settings);
      }
      return stored.backup();
    }

    void restoreAndCheck(Completed completed, String name) throws IOException {
      BackupContents backup = restore(completed.location, name);
      try {
        completed.check.run(backup, name, request -> ask(request, READ_TIMEOUT_NANOS));
        if (random.oneIn(3)) {
          checkRefused(completed.location, name, "already");
        }
      } finally {
        if (backup.subject() instanceof BackupContents.Job) {
          ask(new Request.Cancel(name));
        } else {
          TableInfo table =
              ((Reply.Tables) ask(new Request.DescribeTable(name))).tables().getFirst();
          ask(new Request.DropTable(name, table.version()));
        }
      }
    }

    /** Changes one byte of one file, or cuts it short, or removes it. */
    void checkRefusalOfDamage(String location) throws IOException {
      // A worker that was given up may have added a file that is no part of the backup.
      BackupDirectory directory = new BackupDirectory(process.files(), location);
      BackupDirectory.Stored stored = directory.verify();
      List<String> files = new ArrayList<>(List.of(location + "/_MANIFEST"));
      for (var each : stored.backup().data().orElse(Manifest.EMPTY).files()) {
        files.add(directory.dataLocation(stored.id()) + "/" + each.name().fileName());
      }
      String file = random.among(files);
      byte[] bytes = here.shared().read(file).orElseThrow();
      int at = random.below(bytes.length);
      bytes[at] ^= 1;
      switch (random.below(4)) {
        case 0 -> process.files().delete(file);
        case 1 -> here.shared().put(file, Arrays.copyOf(bytes, at));
        default -> here.shared().put(file, bytes);
      }
      checkRefused(location, "damaged", "is damaged|is incomplete|is no backup");
      world.reach("a damaged backup was refused");
    }

    private void checkRefused(String location, String name, String reasons) throws IOException {
      try {
        restore(location, name);
        invariant.check("a restore", "accepted", "refused: " + reasons);
      } catch (BadInputException e) {
        if (!String.valueOf(e.getMessage()).matches(".*(" + reasons + ").*")) {
          throw e;
        }
      }
    }

    @Override
    public Reply ask(Request request) {
      return ask(request, Long.MAX_VALUE);
    }

    private Reply ask(Request request, long timeoutNanos) {
      CompletableFuture<Optional<Reply>> answer = new CompletableFuture<>();
      Function<Optional<Reply>, Runnable> settle =
          reply -> () -> process.post(() -> answer.complete(reply));
      here.eventQueue()
          .after(0, () -> client.ask(request, reply -> settle.apply(Optional.of(reply)).run()));
      if (timeoutNanos != Long.MAX_VALUE) {
        here.eventQueue().after(timeoutNanos, settle.apply(Optional.empty()));
      }
      Reply reply =
          scope.await(answer).orElseThrow(() -> new Failure.Expected("no answer to " + request));
      if (reply instanceof Reply.Refused(Failure failure)) {
        throw failure.kind() == Failure.Kind.BAD_INPUT
            ? new BadInputException(failure.message())
            : new Failure.Expected(failure.message());
      }
      return reply;
    }

    @Override
    public void sleep(Duration delay) {
      scope.sleep(delay);
    }
  }
}
