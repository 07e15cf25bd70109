import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import tessera.api.Row;
import tessera.client.Client;
import tessera.client.PublishedTable;
import tessera.client.RequestException;

/**
 * Reads the published table "editions" until standard input closes, and prints what each answer
 * held.
 *
 * <p>Arguments: CLUSTER_DIR SEED
 */
public final class Reading {
  /** A little more than any edition has, so that some keys are absent. */
  private static final int KEYS = 5010;

  /** Separate connections, so that one can stay with a deposed leader while another moves on. */
  private final List<PublishedTable> tables = new ArrayList<>();

  private Reading(Path cluster) throws IOException {
    for (int seconds : new int[] {1, 4, 15}) {
      Client client = Client.connect(cluster).withTimeout(Duration.ofSeconds(seconds));
      tables.add(client.published("editions"));
    }
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, e) -> {
          e.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    var reading = new Reading(Path.of(arguments[0]));
    var loops = new Loops(Long.parseLong(arguments[1]));
    loops.start(2, 100, reading::get);
    loops.start(1, 300, reading::getAll);
    loops.start(1, 500, reading::top);
    loops.start(1, 1500, reading::scan);
    System.in.transferTo(OutputStream.nullOutputStream());
    loops.stop();
    System.exit(0);
  }

  private void get(Random random) {
    int key = random.nextInt(5000);
    record("get", key, 1, () -> List.of(Client.await(any(random).get(key))));
  }

  private void getAll(Random random) {
    int count = 20 + random.nextInt(500);
    int first = random.nextBoolean() ? KEYS - count : random.nextInt(KEYS - count);
    long[] keys = LongStream.range(first, first + count).toArray();
    record("get", first, count, () -> Client.await(any(random).getAll(keys)));
  }

  private void top(Random random) {
    int count = random.nextInt(10) == 0 ? 3000 : 1 + random.nextInt(100);
    record("top", 0, count, () -> any(random).top(count).stream().map(Optional::of).toList());
  }

  private void scan(Random random) {
    double start = History.now();
    try {
      Answer answer =
          any(random)
              .readLatest(
                  version -> {
                    var rows = new Answer();
                    version.scan(row -> rows.add(row.getLong(0), row));
                    return rows;
                  });
      answer.record(start, "scan", 0, 0);
    } catch (RequestException e) {
      recordFailure(start, e);
    }
  }

  private static void record(
      String call, int first, int count, Supplier<List<Optional<Row>>> read) {
    double start = History.now();
    try {
      var answer = new Answer();
      int place = 0;
      for (Optional<Row> row : read.get()) {
        if (row.isPresent()) {
          answer.add(place, row.get());
        }
        place++;
      }
      answer.record(start, call, first, count);
    } catch (RequestException e) {
      recordFailure(start, e);
    }
  }

  private static void recordFailure(double start, RequestException e) {
    String outcome = e.reason() == RequestException.Reason.BAD_REQUEST ? "NO_TABLE" : "UNANSWERED";
    History.add("lookup", start, "by", "java", "outcome", outcome, "said", e.getMessage());
  }

  private PublishedTable any(Random random) {
    return tables.get(random.nextInt(tables.size()));
  }

  /** The summary of checker/references/editions.py. */
  private static final class Answer {
    private final TreeSet<Long> editions = new TreeSet<>();
    private long rows;
    private long checksum;

    void add(long place, Row row) {
      editions.add(row.getLong(2));
      rows++;
      checksum += (place + 1) * (row.getLong(0) + row.getLong(1) + 1);
    }

    void record(double start, String call, int first, int count) {
      History.add(
          "lookup",
          start,
          "by",
          "java",
          "outcome",
          "OK",
          "call",
          call,
          "first",
          first,
          "count",
          count,
          "editions",
          editions,
          "rows",
          rows,
          "checksum",
          checksum);
    }
  }
}
