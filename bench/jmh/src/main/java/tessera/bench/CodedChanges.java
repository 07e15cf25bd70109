package tessera.bench;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import tessera.graph.exchange.BitPacking;
import tessera.graph.exchange.ExpGolomb;
import tessera.graph.exchange.Predictor;
import tessera.graph.layout.KeyBlock;

/** What coding and decoding a change costs, in nanoseconds at both ends together. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(CodedChanges.ROUTES * KeyBlock.MAX_KEYS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsAppend = "-XX:+UseTransparentHugePages")
public class CodedChanges {
  static final int ROUTES = 2000;
  private static final int KEYS = KeyBlock.MAX_KEYS;
  private static final int MESSAGES = 17;

  private final Predictor.History[] sent = histories();
  private final Predictor.History[] received = histories();
  private final long[] drawn = new long[MESSAGES * KEYS];
  private final long[] values = new long[KEYS];
  private final byte[] bytes = new byte[2 * BitPacking.maxBytes(KEYS)];
  private int next;

  @Setup
  public void draw() {
    SplittableRandom random = new SplittableRandom(1);
    Arrays.setAll(drawn, _ -> (long) (100 * Math.exp(1.5 * random.nextGaussian())));
  }

  @Benchmark
  public void widestOfEight() {
    for (int route = 0; route < ROUTES; route++) {
      BitPacking.pack(nextMessage(), 0, KEYS, bytes, 0);
      BitPacking.unpack(bytes, 0, values, KEYS);
    }
  }

  @Benchmark
  public void golomb() {
    for (int route = 0; route < ROUTES; route++) {
      ExpGolomb.prepare(nextMessage(), 0, KEYS).orElseThrow().write(values, 0, bytes, 0);
      ExpGolomb.decoder(bytes, 0).next(values, KEYS);
    }
  }

  @Benchmark
  public void predictedGolomb() {
    for (int route = 0; route < ROUTES; route++) {
      Predictor predictor = Predictor.subtract(nextMessage(), 0, sent[route]);
      ExpGolomb.prepare(values, 0, KEYS).orElseThrow().write(values, 0, bytes, 0);
      predictor.adding(ExpGolomb.decoder(bytes, 0), received[route]).next(values, KEYS);
    }
  }

  private long[] nextMessage() {
    next = (next + 1) % MESSAGES;
    System.arraycopy(drawn, next * KEYS, values, 0, KEYS);
    return values;
  }

  private static Predictor.History[] histories() {
    float[][] arrays = new float[3][ROUTES * KEYS];
    Predictor.History[] histories = new Predictor.History[ROUTES];
    Arrays.setAll(histories, route -> new Predictor.History(arrays, route * KEYS, KEYS));
    return histories;
  }
}
