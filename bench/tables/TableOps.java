import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import tessera.api.*;

/**
 * Rounds of plain updates or fetches. The answer is the number of keys and the sum of the squared
 * counts, or the sum of what was fetched.
 */
public final class TableOps implements Job {
  static final int LENGTH = 16, BATCH = 65536;

  /** How much of this process's processor time has been reported. */
  static final AtomicLong reportedNanos = new AtomicLong();

  static long number(long i, long keys, int zipfBits) {
    long random = Partitioner.mix(i + 1);
    return Math.unsignedMultiplyHigh(random, keys) >>> ((random & 0xffff) * zipfBits >>> 16);
  }

  public Program declare(Tables tables, Options options) {
    long count = options.integer("--count", 1, Long.MAX_VALUE),
        keys = options.integer("--keys", 1, Long.MAX_VALUE);
    long rounds = options.integer("--rounds", 1, 1000, 5);
    int kind = (int) options.integer("--kind", 0, 2, 0); // long, string, vector
    int bits = options.flag("--zipf") ? 64 - Long.numberOfLeadingZeros(keys) : 0;
    boolean fetching = options.flag("--fetch");
    Lifetime life = fetching ? Lifetime.JOB : Lifetime.ROUND;
    LongTable longs = tables.longs("longs", Partitioner.hash(), Merge.sum(), life);
    ObjectTable<String, Long> strings =
        tables.objects(
            "strings",
            Codec.STRING,
            Codec.LONG,
            new KeyHash<>(Codec.STRING),
            Partitioner.hash(),
            Long::sum,
            life);
    VectorTable vectors = tables.vectors("vectors", Partitioner.hash(), LENGTH, Merge.sum(), life);
    LongAggregate distinct = tables.longAggregate("distinct", Merge.sum()),
        total = tables.longAggregate("total", Merge.sum());
    LongAggregate spent = tables.longAggregate("spent", Merge.sum());
    var clock =
        tables.kernel(
            "clock",
            p -> {
              if (!fetching) {
                p.keep(longs);
                p.keep(strings);
                p.keep(vectors);
              }
              long now = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
              p.update(spent, now - reportedNanos.getAndSet(now));
            });
    var update =
        tables.kernel(
            "update",
            p -> {
              double[] row = new double[LENGTH];
              java.util.Arrays.setAll(
                  row,
                  i ->
                      i % (LENGTH - 1) == 0
                          ? 1
                          : Math.sin(
                              i)); // Only the ends count. Equal elements would pack into nothing.
              var l = p.of(longs);
              var s = p.of(strings);
              var v = p.of(vectors);
              int step = p.count();
              if (kind == 0)
                for (long i = p.index(); i < count; i += step)
                  l.update(Partitioner.mix(number(i, keys, bits) + 1), 1);
              if (kind == 1)
                for (long i = p.index(); i < count; i += step)
                  s.update("http://example.org/page/" + number(i, keys, bits), 1L);
              if (kind == 2)
                for (long i = p.index(); i < count; i += step)
                  v.update(Partitioner.mix(number(i, keys, bits) + 1), row);
            });
    var fill =
        tables.kernel(
            "fill",
            p -> {
              double[] row = new double[LENGTH];
              for (long n = p.index(); n < keys; n += p.count()) {
                row[LENGTH - 1] = n;
                if (kind == 0) p.of(longs).update(Partitioner.mix(n + 1), n);
                if (kind == 1) p.of(strings).update("http://example.org/page/" + n, n);
                if (kind == 2) p.of(vectors).update(Partitioner.mix(n + 1), row);
              }
            });
    var fetch =
        tables.kernel(
            "fetch",
            p -> {
              long sum = 0;
              int step = p.count();
              PendingRead<?> earlier = null;
              for (long i = p.index(); i < count || earlier != null; ) {
                PendingRead<?> next = null;
                if (i < count) {
                  int size =
                      (int) Math.min(kind == 0 ? BATCH : BATCH / 8, (count - i + step - 1) / step);
                  if (kind == 1) {
                    List<String> batch = new ArrayList<>(size);
                    for (int j = 0; j < size; j++, i += step)
                      batch.add("http://example.org/page/" + number(i, keys, bits));
                    next = p.of(strings).fetch(batch);
                  } else {
                    long[] batch = new long[size];
                    for (int j = 0; j < size; j++, i += step)
                      batch[j] = Partitioner.mix(number(i, keys, bits) + 1);
                    next = kind == 0 ? p.of(longs).fetch(batch) : p.of(vectors).fetch(batch);
                  }
                }
                if (earlier != null)
                  switch (earlier.await()) {
                    case long[] values -> {
                      for (long value : values) sum += value;
                    }
                    case double[][] rows -> {
                      for (double[] row : rows) sum += (long) row[LENGTH - 1];
                    }
                    case List<?> values -> {
                      for (Object value : values)
                        sum += (Long) ((java.util.Optional<?>) value).orElseThrow();
                    }
                    default -> throw new AssertionError();
                  }
                earlier = next;
              }
              p.update(total, sum);
            });
    var check =
        tables.kernel(
            "check",
            p -> {
              long[] sums = {0, 0};
              p.of(longs)
                  .forEach(
                      (_, n) -> {
                        sums[0]++;
                        sums[1] += n * n;
                      });
              p.of(strings)
                  .forEach(
                      (_, n) -> {
                        sums[0]++;
                        sums[1] += n * n;
                      });
              p.of(vectors)
                  .forEach(
                      (_, row) -> {
                        sums[0]++;
                        sums[1] += (long) row[0] * (long) row[LENGTH - 1];
                      });
              p.update(distinct, sums[0]);
              p.update(total, sums[1]);
            });
    return controller -> {
      if (fetching) controller.pass(fill);
      long[] nanos = new long[(int) rounds];
      String answer = "";
      for (int round = 0; round < rounds; round++) {
        controller.pass(clock);
        controller.round(fetching ? fetch : update);
        answer = "0/" + controller.get(total);
        controller.pass(clock);
        nanos[round] = controller.get(spent);
      }
      if (!fetching) {
        controller.pass(check);
        answer = controller.get(distinct) + "/" + controller.get(total);
      }
      java.util.Arrays.sort(nanos, 1, nanos.length);
      controller.note(
          "ns="
              + nanos[nanos.length / 2] / count
              + " first="
              + nanos[0] / count
              + " answer="
              + answer);
    };
  }
}
