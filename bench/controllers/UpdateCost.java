import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import tessera.client.ProtocolClient;
import tessera.client.TableClient;
import tessera.protocol.Status;

/** Times acknowledged updates of the job "counters", and checks its counts. See {@code run}. */
public final class UpdateCost {
  private static final int KEYS = 1000;
  private static final int CLIENTS = 32;

  private final AtomicLongArray expected = new AtomicLongArray(KEYS);
  private final TableClient counts;
  private final Random random;

  private UpdateCost(TableClient counts, long seed) {
    this.counts = counts;
    random = new Random(seed);
  }

  public static void main(String[] arguments) throws Exception {
    try (ProtocolClient client = ProtocolClient.connect(Path.of(arguments[0]))) {
      new UpdateCost(client.table("counters", "counts"), Long.parseLong(arguments[1])).run(client);
    }
  }

  private void run(ProtocolClient client) throws Exception {
    inTurn(1000);
    double[] usual = inTurn(1000);
    long began = System.nanoTime();
    var clients =
        IntStream.range(0, CLIENTS).mapToObj(_ -> Thread.startVirtualThread(() -> inTurn(200)));
    for (Thread each : clients.toList()) {
      each.join();
    }
    double rate = CLIENTS * 200 / ((System.nanoTime() - began) / 1e9);

    long standby = pidOf(client, false);
    signal("STOP", standby);
    double afterPause = update();
    double[] paused = inTurn(300);
    signal("CONT", standby);
    Thread.sleep(8000);
    signal("KILL", pidOf(client, true));
    double afterKill = update();

    for (int key = 0; key < KEYS; key += 1 + key / 10) {
      if (counts.get(key).join().orElse(0) != expected.get(key)) {
        throw new AssertionError("key " + key + " is not " + expected.get(key));
      }
    }
    System.out.printf(
        "median %.1f ms, 99th percentile %.1f; %d clients %.0f/s; standby paused: first %.0f ms, median %.1f; leader killed: first %.0f ms%n",
        usual[500], usual[990], CLIENTS, rate, afterPause, paused[150], afterKill);
  }

  /** The milliseconds of each update, sorted. */
  private double[] inTurn(int updates) {
    double[] millis = new double[updates];
    Arrays.setAll(millis, _ -> update());
    Arrays.sort(millis);
    return millis;
  }

  /** A third of all updates go to the first ten keys. */
  private double update() {
    int key = (int) Math.pow(KEYS, random.nextDouble()) - 1;
    long began = System.nanoTime();
    counts.update(key, 1).join();
    expected.incrementAndGet(key);
    return (System.nanoTime() - began) / 1e6;
  }

  private static long pidOf(ProtocolClient client, boolean leader) {
    return client.status().controllers().stream()
        .filter(each -> each.leader() == leader)
        .mapToLong(Status.ControllerInfo::pid)
        .findFirst()
        .orElseThrow();
  }

  private static void signal(String name, long pid) throws Exception {
    new ProcessBuilder("kill", "-" + name, Long.toString(pid)).start().waitFor();
  }
}
