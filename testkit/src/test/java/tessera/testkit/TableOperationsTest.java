package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.PendingRead;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.api.TopK;
import tessera.api.VectorTable;
import tessera.testkit.cluster.SingleJobRun;

/** Puts, fetches, sparse updates, kept tables and top-k on a simulated cluster that crashes. */
@Tag("slow")
class TableOperationsTest {
  private static final int KEYS = 40;
  private static final int PARTITIONS = 6;
  private static final int ROUNDS = 12;
  private static final int WRITES = 10;
  private static final long[] ALL_KEYS = LongStream.range(0, KEYS).toArray();

  private record Write(int key, long value, boolean put) {}

  private record Handles(LongTable longs, VectorTable vectors, ObjectTable<Long, Long> objects) {}

  @Test
  void everyRoundReadsWhatAPlainLoopLeaves() {
    List<String> lines =
        new JobTester()
            .partitions(PARTITIONS)
            .crashRuns(Integer.getInteger("crashRuns", 20))
            .run(() -> TableOperationsTest::declare)
            .lines();

    assertThat(lines).containsExactly("done");
  }

  @Test
  void remoteReadsCountInARoundsTraffic() {
    Job job =
        (tables, _) -> {
          LongTable table = tables.longs("table", (Partitioner) Math::floorMod, Merge.sum());
          var read =
              tables.kernel("read", partition -> partition.of(table).fetch(ALL_KEYS).await());
          tables.output();
          return controller -> controller.round(read);
        };
    Crashes none = new Crashes();
    SingleJobRun.Ending ending =
        new SingleJobRun(() -> job, List.of(), Map.of()).run(2, 2, 0, none::arm);

    // Each worker asks for half of the keys: a table's index, 8 bytes a key, and 9 an answer.
    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("round"))
        .map(event -> event.get("bytes_sent").orElseThrow())
        .containsExactly(Integer.toString(2 * (4 + KEYS / 2 * 17)));
  }

  private static boolean keeps(int round) {
    return round % 3 != 0;
  }

  /** Every fourth round only keeps the tables. */
  private static List<Write> writes(int round, int partition) {
    return LongStream.range(0, round % 4 == 1 ? 0 : WRITES)
        .map(i -> Partitioner.mix(1000L * round + 100L * partition + i))
        .mapToObj(bits -> new Write(Math.floorMod(bits, KEYS), bits >>> 50, (bits & 0x300) == 0))
        .toList();
  }

  private static long[] valuesBefore(int round) {
    if (round == 0) {
      return new long[KEYS];
    }
    long[] values = keeps(round - 1) ? valuesBefore(round - 1) : new long[KEYS];
    List<Write> all = new ArrayList<>();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      all.addAll(writes(round - 1, partition));
    }
    all.sort(Comparator.comparing(Write::put).reversed().thenComparing(Write::value));
    all.forEach(write -> values[write.key] = write.value + (write.put ? 0 : values[write.key]));
    return values;
  }

  private static Program declare(Tables tables, Options options) {
    Partitioner hash = Partitioner.hash();
    Handles handles =
        new Handles(
            tables.longs("longs", hash, Merge.sum(), Lifetime.ROUND),
            tables.vectors("vectors", hash, 2, Merge.sum(), Lifetime.ROUND),
            tables.objects("objects", hash, Codec.LONG, Long::sum, Lifetime.ROUND));
    TopK<Long> top = tables.topK("top", 5, Codec.LONG, Comparator.naturalOrder());
    var output = tables.output();
    var step =
        tables.kernel(
            "step",
            Codec.INT,
            (partition, round) -> {
              play(partition, handles, round);
              partition.of(handles.longs).forEach((_, value) -> partition.update(top, value));
              if (round == ROUNDS - 1 && partition.index() == 0) {
                partition.of(output).add("done").endLine();
              }
            });
    return controller -> {
      for (int round = 0; round < ROUNDS; round++) {
        controller.round(step, round);
        assertThat(controller.get(top))
            .isEqualTo(
                Arrays.stream(valuesBefore(round))
                    .filter(value -> value > 0)
                    .boxed()
                    .sorted(Comparator.reverseOrder())
                    .limit(5)
                    .toList());
      }
    };
  }

  private static void play(Partition partition, Handles handles, int round) {
    LongTable.View longs = partition.of(handles.longs);
    VectorTable.View vectors = partition.of(handles.vectors);
    ObjectTable.View<Long, Long> objects = partition.of(handles.objects);
    PendingRead<long[]> longsRead = longs.fetch(ALL_KEYS);
    PendingRead<double[][]> vectorsRead = vectors.fetch(ALL_KEYS);
    PendingRead<List<Optional<Long>>> objectsRead =
        objects.fetch(Arrays.stream(ALL_KEYS).boxed().toList());
    if (keeps(round)) {
      List.of(handles.longs, handles.vectors, handles.objects).forEach(partition::keep);
    }
    for (Write write : writes(round, partition.index())) {
      if (write.put) {
        longs.put(write.key, write.value);
        vectors.put(write.key, new double[] {0, (double) write.value});
        objects.put((long) write.key, write.value);
      } else {
        longs.update(write.key, write.value);
        vectors.update(write.key, 1, (double) write.value);
        objects.update((long) write.key, write.value);
      }
    }
    // One partition leaves its reads unanswered, which must do no harm.
    if (partition.index() != round % PARTITIONS) {
      long[] expected = valuesBefore(round);
      assertThat(objectsRead.await().stream().mapToLong(value -> value.orElse(0L)).toArray())
          .isEqualTo(expected);
      assertThat(Arrays.stream(vectorsRead.await()).mapToLong(v -> (long) (v[1] - v[0])).toArray())
          .isEqualTo(expected);
      assertThat(longsRead.await()).isEqualTo(expected);
    }
  }
}
