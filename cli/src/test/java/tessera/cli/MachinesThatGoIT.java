package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.ProtocolClient;
import tessera.net.cluster.FreePorts;
import tessera.protocol.Status;

/** Notice and {@code --store}, on real processes. */
class MachinesThatGoIT {
  private static final List<String> LEDGER =
      List.of("ledger --rounds 300 --senders 9 --updates 500 --keys 5000".split(" "));

  @TempDir Path work;
  private int workers;

  @AfterEach
  void stop() {
    Results.processesUsing(work).forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void ledgerIsExactThroughNoticesAKillDuringOneAndTheLossOfEveryWorker() throws Exception {
    Command expected = Command.start(work, "run", LEDGER, "--output", "expected", "--workers", 1);
    String address = "127.0.0.1:" + FreePorts.take(1).getFirst();
    Command.start(work, "cluster", "init", "cluster", "--controllers", address, "--store", "store")
        .succeeds();
    start("controller", "--state", "controller", "--id", 0);
    try (ProtocolClient client = ProtocolClient.connect(work.resolve("cluster"))) {
      List<Command> first = startWorkers(5);
      Command job =
          start(
              "run",
              LEDGER,
              "--output=out",
              "--min-workers=5",
              "--checkpoint-every=5",
              "--events=events");
      eventually().until(() -> isInStore(client.status()));

      first.subList(0, 3).forEach(MachinesThatGoIT::giveNotice);
      first
          .subList(0, 3)
          .forEach(worker -> assertThat(worker.succeeds().err()).contains("handed over"));
      eventually().until(() -> events().contains("\"moved\""));
      assertThat(events()).doesNotContain("\"fault\"");

      // Nobody can take over, so they would work on until their grace ends.
      first.subList(3, 5).forEach(MachinesThatGoIT::giveNotice);
      eventually().until(() -> first.get(3).err().contains("given notice"));
      giveNotice(first.get(3));
      first.get(4).process().destroyForcibly();
      first.get(3).exitsWith(143);
      startWorkers(1);

      job.succeeds();
      expected.succeeds();
      assertThat(events()).contains("from the store").doesNotContain("checkpoint_lost");
      assertThat(Results.lines(work.resolve("out")))
          .isEqualTo(Results.lines(work.resolve("expected")));
      assertThat(work.resolve("store").toFile().list()).containsExactly("records");
    }
  }

  /** As a scheduler does, to all of the worker's processes. */
  private static void giveNotice(Command worker) {
    worker.process().descendants().forEach(ProcessHandle::destroy);
    worker.process().toHandle().destroy();
  }

  private static boolean isInStore(Status status) {
    return status.saved().stream().anyMatch(saved -> saved.inStore() != Status.InStore.NOT_YET);
  }

  private String events() throws IOException {
    return Files.readString(work.resolve("events"));
  }

  private List<Command> startWorkers(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> start("worker", "--state", "worker-" + workers++, "--threads", 1))
        .toList();
  }

  private Command start(Object... words) {
    return Command.start(
        work,
        Stream.concat(Stream.of(words), Stream.of("--cluster", work.resolve("cluster"))).toArray());
  }
}
