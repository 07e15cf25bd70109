package tessera.graph.links.load;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Stream;
import tessera.engine.step.Lanes;
import tessera.engine.step.Step;
import tessera.engine.wire.Wire;
import tessera.graph.links.share.Speeds;

/** Measures all machines at the same moment, as they will later compete for the same hosts. */
record GaugeStep(LongToDoubleFunction gauge, Order.Gauge order, int worker) implements Step {
  /** What the workers measured. */
  record Report(List<Speeds.Speed> speeds) {}

  @Override
  public void send(Lanes lanes) {}

  @Override
  public byte[] finish(Lanes lanes) throws IOException {
    double[] speeds = new double[lanes.count()];
    lanes.forEach(
        speeds.length, (_, item) -> speeds[item] = gauge.applyAsDouble(order.linksEachLane()));
    Speeds.Speed speed = new Speeds.Speed(worker, Arrays.stream(speeds).average().orElseThrow());
    return Wire.encode(Report.class, new Report(List.of(speed)));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.encode(
        Report.class,
        new Report(
            Stream.of(report, other)
                .flatMap(each -> Wire.decode(Report.class, each).speeds.stream())
                .toList()));
  }
}
