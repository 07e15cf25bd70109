import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import tessera.client.Client;
import tessera.client.RequestException;
import tessera.client.TableClient;

/**
 * Updates and reads the counters. Each update adds one to a base-4 digit of its own, its slot, so a
 * value says exactly which updates it holds, and how many times.
 */
final class Counting {
  private static final int SLOTS = 30;
  private static final int BUSY_KEYS = 4;
  private static final long FIRST_IDLE_KEY = 100_000_000;

  /** It divides the number of slots, so a burst stays on one key. */
  private static final int BURST = 3;

  /** Separate connections, so that one can stay with a deposed leader while another moves on. */
  private final List<TableClient> tables = new ArrayList<>();

  /** Connections that are silent for seconds on end, through whole faults and takeovers. */
  private final List<TableClient> idleTables = new ArrayList<>();

  private final AtomicLong issued = new AtomicLong();
  private final AtomicLong issuedIdly = new AtomicLong();
  private final Loops loops;

  Counting(Path cluster, long seed) throws IOException {
    for (int seconds : new int[] {1, 4, 15}) {
      tables.add(connect(cluster, seconds));
      idleTables.add(connect(cluster, seconds));
    }
    loops = new Loops(seed);
  }

  private static TableClient connect(Path cluster, int timeoutSeconds) throws IOException {
    Client client = Client.connect(cluster).withTimeout(Duration.ofSeconds(timeoutSeconds));
    return client.table("counters", "counts");
  }

  void start() {
    loops.start(8, 40, this::updateNext);
    loops.start(1, 100, this::repeatEarlier);
    loops.start(6, 30, random -> read(anyTable(random), recentKey(random)));
    loops.start(1, 30, random -> read(anyTable(random), random.nextLong(keyCount())));
    for (int i = 0; i < idleTables.size(); i++) {
      TableClient idle = idleTables.get(i);
      // Silences of 2, 6 and 18 s on average, in short rests so that the loop can be stopped.
      int odds = 20 * Math.powExact(3, i);
      loops.start(
          1,
          100,
          random -> {
            if (random.nextInt(odds) == 0) {
              breakSilence(idle);
            }
          });
    }
  }

  void finish() throws InterruptedException {
    loops.stop();
    double start = History.now();
    History.add("last_reads", start);
    readBack(0, keyCount(), start + 90);
    readBack(FIRST_IDLE_KEY, FIRST_IDLE_KEY + Math.ceilDiv(issuedIdly.get(), SLOTS), start + 90);
  }

  private void readBack(long from, long to, double deadline) {
    for (long key = from; key < to && History.now() < deadline; ) {
      key += read(tables.getLast(), key) ? 1 : 0;
    }
  }

  private void updateNext(Random random) {
    long number = issued.getAndIncrement();
    boolean saved = update(anyTable(random), number);
    // Some are given up, to leave outcomes that stay unknown.
    while (!saved && hasId(number) && !loops.stopped() && random.nextInt(8) > 0) {
      Loops.rest(50);
      saved = update(anyTable(random), number);
    }
  }

  private void repeatEarlier(Random random) {
    long newest = issued.get() - 1;
    long number = newest - random.nextLong(random.nextBoolean() ? 20 : newest + 2);
    if (number >= 0 && hasId(number)) {
      update(anyTable(random), number);
    }
  }

  private boolean update(TableClient table, long number) {
    long key = number / (SLOTS * BUSY_KEYS) * BUSY_KEYS + number % BUSY_KEYS;
    long slot = number / BUSY_KEYS % SLOTS;
    long value = 1L << (2 * slot);
    double start = History.now();
    boolean hasId = hasId(number);
    var answer = hasId ? table.update(key, value, "u" + number) : table.update(key, value);
    String outcome = outcome(answer);
    String without = hasId ? null : "busy";
    History.add("update", start, "key", key, "slot", slot, "outcome", outcome, "no_id", without);
    return outcome.equals("OK");
  }

  /** A few updates without ids at once, from a client that has said nothing since its last few. */
  private void breakSilence(TableClient idle) {
    long first = issuedIdly.getAndAdd(BURST);
    long key = FIRST_IDLE_KEY + first / SLOTS;
    double start = History.now();
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (int i = 0; i < BURST; i++) {
      answers.add(idle.update(key, 1L << (2 * (first % SLOTS + i))));
    }
    long slot = first % SLOTS;
    for (var answer : answers) {
      String outcome = outcome(answer);
      History.add("update", start, "key", key, "slot", slot++, "outcome", outcome, "no_id", "idle");
    }
    read(tables.getFirst(), key);
  }

  private boolean read(TableClient table, long key) {
    double start = History.now();
    var answer = table.get(key);
    String outcome = outcome(answer);
    Long value = outcome.equals("OK") ? answer.join().orElse(0) : null;
    History.add("read", start, "key", key, "value", value, "outcome", outcome);
    return value != null;
  }

  private static String outcome(CompletableFuture<?> future) {
    try {
      Client.await(future);
      return "OK";
    } catch (RequestException e) {
      return e.reason().name();
    }
  }

  private static boolean hasId(long number) {
    return number % 3 > 0;
  }

  private long keyCount() {
    return (issued.get() / (SLOTS * BUSY_KEYS) + 1) * BUSY_KEYS;
  }

  private long recentKey(Random random) {
    return Math.max(0, keyCount() - 1 - random.nextInt(BUSY_KEYS + 2));
  }

  private TableClient anyTable(Random random) {
    return tables.get(random.nextInt(tables.size()));
  }
}
