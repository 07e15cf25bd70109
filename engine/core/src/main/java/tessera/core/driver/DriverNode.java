package tessera.core.driver;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tessera.core.jar.JarDirectory;
import tessera.core.listing.ListedFiles;
import tessera.core.process.ChildEndpoint;
import tessera.core.spi.Environment;
import tessera.core.spi.Launcher;
import tessera.core.spi.ParentChannel;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;
import tessera.protocol.Failure;
import tessera.protocol.Wire;

/**
 * A driver. Under each lease it admits one job, or runs one epoch of a job's program; {@link
 * DriverMessage} has the protocol. It talks only to its controller. Runs on the event loop.
 */
public final class DriverNode implements ChildEndpoint.Role {
  /** Leaves room for the envelope around a message. */
  private static final int MOST_MESSAGE_BYTES = Launcher.MAX_MESSAGE_BYTES - 64;

  private static final String WAITING_FOR_JAR =
      "waiting for a controller that has the job's jar; if all have lost it, submit a job with that jar";

  private final Environment environment;
  private final ChildEndpoint controller;
  private final JarDirectory jars;

  /** Of the present lease. */
  private LeaderProxy leader;

  private volatile ListedFiles.KnownBlocks blocks = new ListedFiles.KnownBlocks();

  public DriverNode(Environment environment, ParentChannel parent, String stateDirectory) {
    jars = new JarDirectory(environment.files(), stateDirectory);
    this.environment = environment;
    controller = new ChildEndpoint(environment.scheduler(), parent, this);
    leader = new LeaderProxy(environment.scheduler(), this::send);
  }

  public void start() {
    controller.start();
  }

  @Override
  public void received(byte[] message) {
    LeaderProxy proxy = leader;
    switch (Wire.decode(DriverMessage.ToDriver.class, message)) {
      case DriverMessage.Admit admit -> proxy.scope.start("admit", () -> admit(admit, proxy));
      case DriverMessage.RunEpoch run -> proxy.scope.start("program", () -> run(run, proxy));
      case DriverMessage.ToDriver answer -> proxy.received(answer);
    }
  }

  @Override
  public CompletableFuture<?> reset() {
    Scope last = leader.scope;
    last.abort();
    blocks = new ListedFiles.KnownBlocks();
    leader = new LeaderProxy(environment.scheduler(), this::send);
    return last.ended();
  }

  private void run(DriverMessage.RunEpoch run, LeaderProxy proxy) throws IOException {
    Environment withJars = withJars(proxy.scope, proxy::note);
    if (run.start().listing().isEmpty()) {
      blocks = new ListedFiles.KnownBlocks();
    }
    new DriverEpoch(withJars, proxy, run.epoch(), run.plan(), blocks).run(run.start());
  }

  private void admit(DriverMessage.Admit admit, LeaderProxy proxy) throws IOException {
    Consumer<String> giveUp =
        why -> {
          throw new Failure.Expected("gave up " + why);
        };
    DriverMessage.Admitted admitted =
        new Admission(withJars(proxy.scope, giveUp)).admit(admit, proxy);
    if (admit.resumed().isEmpty()) {
      jars.copyToCheckpoints(admit.spec(), admit.stamp());
    }
    proxy.tell(admitted);
  }

  /** A controller that lacks a jar fetches it, so its driver waits for the file. */
  private Environment withJars(Scope tasks, Consumer<String> note) {
    return environment.withJars(
        digest -> {
          for (int ticks = 0; ; ticks++) {
            Optional<byte[]> jar = jars.read(digest);
            if (jar.isPresent()) {
              return jar.get();
            }
            if (ticks == 5 * Ticks.PER_SECOND) {
              note.accept(WAITING_FOR_JAR);
            }
            tasks.sleep(Ticks.LENGTH);
          }
        });
  }

  private void send(DriverMessage.ToLeader message) {
    byte[] bytes = Wire.encode(DriverMessage.ToLeader.class, message);
    if (bytes.length > MOST_MESSAGE_BYTES) {
      String why =
          "the program's state and files take %d MiB, and at most %d can be kept for a recovery"
              .formatted(bytes.length >> 20, MOST_MESSAGE_BYTES >> 20);
      send(new DriverMessage.Failed(new Failure(Failure.Kind.ERROR, why, "")));
    } else {
      controller.send(bytes);
    }
  }
}
