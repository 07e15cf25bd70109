package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.api.VectorTable;
import tessera.protocol.Frames;

/** Keys and values of tables of objects that are larger than a frame. */
class LargeValuesTest {
  private ObjectTable<String, byte[]> blobs;
  private ObjectTable<String, byte[]> growing;
  private final FakeWorkers workers = new FakeWorkers(3, this::declare);

  private void declare(Tables tables) {
    blobs = tables.objects("blobs", Codec.STRING, Codec.BYTES, (one, _) -> one);
    growing =
        tables.objects(
            "growing",
            Codec.STRING,
            Codec.BYTES,
            (one, other) -> new byte[one.length * other.length]);
  }

  @Test
  void aValueLargerThanAFrameIsReadFromAnyWorker() {
    byte[] large = new byte[Frames.MAX_VALUE_BYTES + 12_345];
    new SplittableRandom(1).nextBytes(large);
    List<String> keys = IntStream.range(0, 20).mapToObj(i -> "key " + i).toList();
    roundOn(0, p -> keys.forEach(key -> p.of(blobs).update(key, valueOf(key, large))));

    for (int partition = 0; partition < 2; partition++) {
      roundOn(
          partition,
          p -> {
            p.of(blobs).prefetch(keys);
            for (String key : keys) {
              assertThat(p.of(blobs).get(key).orElseThrow()).isEqualTo(valueOf(key, large));
            }
          });
    }

    assertThat(workers.longestAnswer).isLessThan(Frames.MAX_VALUE_BYTES);
  }

  @Test
  void aVectorLargerThanAFrameIsReadFromAnyWorker() {
    int length = Frames.MAX_VALUE_BYTES / Double.BYTES + 12_345;
    VectorTable[] model = new VectorTable[1];
    FakeWorkers two =
        new FakeWorkers(
            2,
            tables ->
                model[0] =
                    tables.vectors("model", Partitioner.hash(), length, Merge.sum(), Lifetime.JOB));
    double[] sent = IntStream.range(0, length).asDoubleStream().toArray();
    two.round(
        p ->
            IntStream.of(p.index())
                .filter(i -> i == 0)
                .forEach(_ -> p.of(model[0]).update(1, sent)));

    two.round(
        p -> {
          if (p.index() < 2) {
            assertThat(Arrays.equals(p.of(model[0]).fetch(1).await()[0], sent)).isTrue();
            assertThat(p.of(model[0]).contains(1)).isTrue();
            assertThat(p.of(model[0]).contains(2)).isFalse();
          }
        });

    assertThat(two.longestAnswer).isBetween(1, Frames.MAX_VALUE_BYTES);
  }

  private static byte[] valueOf(String key, byte[] large) {
    return key.equals("key 7") ? large : Codec.STRING.encode(key);
  }

  @Test
  void manyLongKeysAreReadInRequestsOfBoundedSize() {
    String padding = "x".repeat(100_000);
    List<String> keys = IntStream.range(0, 200).mapToObj(i -> i + padding).toList();

    roundOn(0, p -> p.of(blobs).prefetch(keys));

    assertThat(workers.longestQuestion).isLessThan(2 << 20);
  }

  @Test
  void aValueThatACheckpointCouldNotHoldIsRefusedWhereItGrows() {
    roundOn(0, p -> p.of(growing).update("hot", new byte[1 << 14]));

    assertThatThrownBy(() -> roundOn(0, p -> p.of(growing).update("hot", new byte[(1 << 14) + 1])))
        .rootCause()
        .hasMessageContainingAll("table \"growing\"", "key hot", "256 MiB");
  }

  @Test
  void aKeyThatCouldNotBeAskedForIsRefusedWhereItIsWritten() {
    String key = "long" + "x".repeat(32 << 20);

    assertThatThrownBy(() -> roundOn(0, p -> p.of(blobs).update(key, new byte[0])))
        .rootCause()
        .hasMessageContainingAll("table \"blobs\"", "key longxxx", "32 MiB");
  }

  private void roundOn(int index, Consumer<Partition> kernel) {
    workers.round(
        partition -> {
          if (partition.index() == index) {
            kernel.accept(partition);
          }
        });
  }
}
