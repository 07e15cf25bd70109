package tessera.graph.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PredictorTest {
  private static final int VALUES = 200;

  private final Random random = new Random(1);
  private final Predictor.History sent = new Predictor.History(new float[3][5 + VALUES], 5, VALUES);
  private final Predictor.History received = new Predictor.History(new float[3][VALUES], 0, VALUES);

  @Test
  void valuesOfAnySizesComeBackWhateverCameBefore() {
    for (int message = 0; message < 5000; message++) {
      int narrower = random.nextInt(64);
      int zeros = random.nextInt(3) * random.nextInt(32);
      long[] values = random.longs(VALUES).map(value -> value >> narrower << zeros).toArray();
      switch (random.nextInt(8)) {
        case 0 -> Arrays.fill(values, 0);
        case 1 -> Arrays.fill(values, Long.MIN_VALUE);
        case 2 -> values[random.nextInt(VALUES)] = Long.MAX_VALUE;
        default -> {}
      }
      roundTrip(values);
    }
  }

  @Test
  void threeGeometricSeriesLeaveLittleButTheirRounding() {
    double[][] sizes = new double[VALUES][];
    Arrays.setAll(sizes, _ -> random.doubles(3, -1e6, 1e6).toArray());
    for (int round = 0; round < 8; round++) {
      double[] parts = {Math.pow(0.85, round), Math.pow(0.5, round), Math.pow(-0.7, round)};
      long[] values = new long[VALUES];
      Arrays.setAll(
          values,
          i ->
              Math.round(sizes[i][0] * parts[0] + sizes[i][1] * parts[1] + sizes[i][2] * parts[2])
                  << 10);
      long most = Arrays.stream(roundTrip(values)).map(Math::abs).max().orElseThrow();
      assertThat(most < 16).as("round %d leaves %d", round, most).isEqualTo(round >= 3);
    }
  }

  /** Returns the residuals. */
  private long[] roundTrip(long[] values) {
    long[] residuals = new long[1 + VALUES];
    System.arraycopy(values, 0, residuals, 1, VALUES);
    ByteBuffer header = ByteBuffer.allocate(Predictor.BYTES);
    Predictor.subtract(residuals, 1, sent).write(header);
    int[] next = {1};
    Decoder listed =
        (into, count) -> {
          System.arraycopy(residuals, next[0], into, 0, count);
          next[0] += count;
        };
    Decoder decoder = Predictor.read(header.flip()).adding(listed, received);
    for (int done = 0; done < VALUES; done += 24) {
      long[] some = new long[Math.min(24, VALUES - done)];
      decoder.next(some, some.length);
      assertThat(some).isEqualTo(Arrays.copyOfRange(values, done, done + some.length));
    }
    return residuals;
  }
}
