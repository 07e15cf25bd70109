package tessera.graph.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tessera.graph.ids.Bits;

class PackedEdgesTest {
  private final Random random = new Random(1);

  @Test
  void edgesOfEveryWidthComeBack() {
    for (int trial = 0; trial < 5000; trial++) {
      EdgeBatch batch = new EdgeBatch();
      batch.count = 1 + random.nextInt(EdgeBatch.CAPACITY);
      long base = trial % 3 == 0 ? -5 : random.nextLong();
      long steps = Bits.mask(random.nextInt(65));
      long reaches = Bits.mask(random.nextInt(65));
      for (int i = 0; i < batch.count; i++) {
        batch.sources[i] = base + (random.nextLong() & steps);
        batch.targets[i] = (trial % 2 == 0 ? batch.sources[i] : 0) - (random.nextLong() & reaches);
        batch.weights[i] = random.nextLong() & steps;
      }
      PackedEdges packed = PackedEdges.blank(true);
      packed.pack(batch.sources, batch.targets, batch.weights, 0, batch.count);

      EdgeBatch unpacked = new EdgeBatch();
      byte[] sent = Arrays.copyOf(packed.array(), packed.length() + PackedEdges.SLACK_BYTES);
      new PackedEdges(true, sent, 0).unpack(unpacked);
      assertThat(unpacked.count).isEqualTo(batch.count);
      assertThat(List.of(unpacked.sources, unpacked.targets, unpacked.weights))
          .containsExactly(batch.sources, batch.targets, batch.weights);
    }
  }

  @Test
  void edgesGroupedBySourceWithNearbyTargetsTakeAboutThreeBytes() {
    EdgeBatch batch = new EdgeBatch();
    for (int i = 0; i < EdgeBatch.CAPACITY; i++) {
      batch.sources[i] = 3_000_000_000L + i / 13;
      batch.targets[i] =
          i % 10 == 0 ? random.nextInt(1 << 30) : batch.sources[i] + random.nextInt(300);
    }
    PackedEdges packed = PackedEdges.blank(false);
    packed.pack(batch.sources, batch.targets, batch.weights, 0, EdgeBatch.CAPACITY);

    assertThat(packed.length()).isLessThan(EdgeBatch.CAPACITY * 13 / 4);
  }
}
