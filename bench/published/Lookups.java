import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import tessera.api.Row;
import tessera.client.Client;
import tessera.client.PublishedTable;
import tessera.client.TableLookups;

/**
 * Times lookups of uniformly random keys in the table that {@link Numbers} published, and checks
 * every answer. One key in eleven is absent. Arguments: CLUSTER TABLE KEYS SECONDS RATE.
 */
public final class Lookups {
  private static final int BATCH_KEYS = 4096;
  private static final int OPEN_BATCHES = 16;
  private static final AtomicLong WRONG = new AtomicLong();

  public static void main(String[] arguments) throws Exception {
    long keys = Long.parseLong(arguments[2]);
    int seconds = Integer.parseInt(arguments[3]);
    int rate = Integer.parseInt(arguments[4]);
    try (Client client = Client.connect(Path.of(arguments[0]))) {
      PublishedTable table = client.published(arguments[1]);
      batches("warming up", table, keys, 3);
      singles("warming up", table, keys, 5, rate);
      singles("latest", table, keys, seconds, rate);
      singles("snapshot", table.snapshot(), keys, seconds, rate);
      batches("latest", table, keys, seconds);
    }
    System.out.println(WRONG + " wrong answers");
    System.exit(WRONG.get() == 0 ? 0 : 1);
  }

  /**
   * At a fixed rate. A lookup's time runs from when it was due, so a stall counts against all that
   * it delays.
   */
  private static void singles(String label, TableLookups table, long keys, int seconds, int rate) {
    long[] nanos = new long[seconds * rate];
    Semaphore answered = new Semaphore(0);
    SplittableRandom random = new SplittableRandom();
    long start = System.nanoTime();
    for (int i = 0; i < nanos.length; i++) {
      int index = i;
      long due = start + i * 1_000_000_000L / rate;
      for (long wait; (wait = due - System.nanoTime()) > 0; ) {
        LockSupport.parkNanos(wait);
      }
      long number = random.nextLong(keys + keys / 10);
      table
          .get(Numbers.keyOf(number))
          .whenComplete(
              (row, _) -> {
                nanos[index] = System.nanoTime() - due;
                check(number, row, keys);
                answered.release();
              });
    }
    answered.acquireUninterruptibly(nanos.length);
    Arrays.sort(nanos);
    System.out.printf(
        "single, %s: %,.0f a second; median %.2f ms, 99%% %.2f ms, 99.9%% %.2f ms%n",
        label,
        nanos.length * 1e9 / (System.nanoTime() - start),
        nanos[nanos.length / 2] / 1e6,
        nanos[(int) (nanos.length * 0.99)] / 1e6,
        nanos[(int) (nanos.length * 0.999)] / 1e6);
  }

  private static void batches(String label, TableLookups table, long keys, int seconds) {
    Semaphore room = new Semaphore(OPEN_BATCHES);
    SplittableRandom random = new SplittableRandom();
    long start = System.nanoTime();
    long done = 0;
    for (; System.nanoTime() - start < seconds * 1e9; done += BATCH_KEYS) {
      long[] numbers = random.longs(BATCH_KEYS, 0, keys + keys / 10).toArray();
      room.acquireUninterruptibly();
      table
          .getAll(Arrays.stream(numbers).map(Numbers::keyOf).toArray())
          .whenComplete(
              (List<Optional<Row>> rows, Throwable _) -> {
                for (int i = 0; i < numbers.length; i++) {
                  check(numbers[i], rows == null ? null : rows.get(i), keys);
                }
                room.release();
              });
    }
    room.acquireUninterruptibly(OPEN_BATCHES);
    System.out.printf(
        "batches of %d, %s: %,.0f keys a second%n",
        BATCH_KEYS, label, done * 1e9 / (System.nanoTime() - start));
  }

  /** A lookup that failed has no row at all, and counts as wrong. */
  private static void check(long number, Optional<Row> row, long keys) {
    if (row == null
        || row.isPresent() != number < keys
        || (row.isPresent() && row.get().getDouble(1) != Numbers.valueOf(number))) {
      WRONG.incrementAndGet();
    }
  }
}
