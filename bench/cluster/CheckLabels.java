import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Replica;
import tessera.api.Tables;

/**
 * Checks the output of {@code kmeans --distances} on {@link Products}, with plain loops. Every id
 * must occur once, with its true distance from its centroid. About {@link #SEARCHED} vectors are
 * also compared with all centroids. The note that it ends with is read as {@link Digest}'s is.
 *
 * <pre>tessera run --jar rig.jar CheckLabels --input OUTPUT --count N --seed S</pre>
 */
public final class CheckLabels implements Job {
  private static final int SEARCHED = 10_000;

  /** How far probing may leave the cost of those above that of their nearest centroids. */
  private static final double MOST_EXCESS = 0.05;

  private record Label(long id, int cluster, double distance) {}

  private record Model(Products products, float[][] centroids) {}

  /** Sums that wrap around, and distances in thousandths. */
  private enum Sum {
    LINES,
    HASH,
    IDS,
    WRONG,
    SEARCHED,
    NEAREST,
    GIVEN_COST,
    LEAST_COST
  }

  @Override
  public Program declare(Tables tables, Options options) {
    String output = options.location("--input");
    long count = options.integer("--count", 1, Long.MAX_VALUE);
    long seed = options.integer("--seed", Long.MIN_VALUE, Long.MAX_VALUE);
    Points file = Points.declare(tables, "file", FileInput.of(output + "/centroids.fvecs"));
    Records<Label> labels =
        Records.declare(
            tables,
            "labels",
            Records.columns(
                FileInput.of(output + "/part-*"),
                List.of("id", "cluster", "distance"),
                row -> new Label(row.getLong(0), (int) row.getLong(1), row.getDouble(2))));
    ObjectTable<Long, float[]> rows = tables.objects("rows", Codec.LONG, Codec.FLOATS, (a, _) -> a);
    Replica<Model> model =
        tables.replicated("model", rows, all -> new Model(new Products(seed), inOrder(all)));
    Aggregate<long[]> sums = tables.aggregate("sums", Codec.LONGS, CheckLabels::add);
    Kernel<Codec.Nothing> gather =
        tables.kernel(
            "gather",
            partition ->
                partition
                    .of(file)
                    .forEach(
                        (number, values, at) ->
                            partition
                                .of(rows)
                                .put(
                                    number,
                                    Arrays.copyOfRange(values, at, at + Products.DIMENSIONS))));
    Kernel<Codec.Nothing> check =
        tables.kernel(
            "check",
            partition ->
                partition.update(sums, check(partition, labels, partition.get(model), count)));
    return controller -> {
      controller.pass(gather);
      controller.pass(check);
      controller.note(describe(controller.get(sums).orElseThrow(), count));
    };
  }

  private static long[] check(Partition partition, Records<Label> labels, Model model, long count) {
    long[] sums = new long[Sum.values().length];
    byte[] vector = new byte[Products.DIMENSIONS];
    partition
        .of(labels)
        .forEach(
            label -> {
              model.products.make(label.id, vector, 0);
              double distance = distance(vector, model.centroids[label.cluster]);
              long luck = Partitioner.mix(label.id + 1);
              sums[Sum.LINES.ordinal()]++;
              sums[Sum.IDS.ordinal()] += luck;
              sums[Sum.HASH.ordinal()] +=
                  Partitioner.mix(
                      Partitioner.mix(luck + label.cluster)
                          + Double.doubleToLongBits(label.distance));
              sums[Sum.WRONG.ordinal()] += Math.abs(distance - label.distance) < 1e-6 ? 0 : 1;
              if (Long.remainderUnsigned(luck, Math.ceilDiv(count, SEARCHED)) == 0) {
                double least = distance;
                for (float[] centroid : model.centroids) {
                  least = Math.min(least, distance(vector, centroid));
                }
                sums[Sum.SEARCHED.ordinal()]++;
                sums[Sum.NEAREST.ordinal()] += least == distance ? 1 : 0;
                sums[Sum.GIVEN_COST.ordinal()] += Math.round(1000 * distance);
                sums[Sum.LEAST_COST.ordinal()] += Math.round(1000 * least);
              }
            });
    // Each partition takes off its share of the ids that there should be.
    for (long id = partition.index(); id < count; id += partition.count()) {
      sums[Sum.IDS.ordinal()] -= Partitioner.mix(id + 1);
    }
    return sums;
  }

  private static String describe(long[] sums, long count) {
    double excess = (double) sums[Sum.GIVEN_COST.ordinal()] / sums[Sum.LEAST_COST.ordinal()] - 1;
    boolean hasEachId = sums[Sum.LINES.ordinal()] == count && sums[Sum.IDS.ordinal()] == 0;
    return String.format(
        Locale.ROOT,
        "lines=%d hash=%016x each-id-once=%b wrong-distances=%d nearest=%d/%d excess=%.3f%% %s",
        sums[Sum.LINES.ordinal()],
        sums[Sum.HASH.ordinal()],
        hasEachId,
        sums[Sum.WRONG.ordinal()],
        sums[Sum.NEAREST.ordinal()],
        sums[Sum.SEARCHED.ordinal()],
        100 * excess,
        hasEachId && sums[Sum.WRONG.ordinal()] == 0 && excess <= MOST_EXCESS ? "sound" : "unsound");
  }

  private static double distance(byte[] vector, float[] centroid) {
    double total = 0;
    for (int i = 0; i < vector.length; i++) {
      double difference = vector[i] - (double) centroid[i];
      total += difference * difference;
    }
    return total;
  }

  private static float[][] inOrder(Map<Long, float[]> rows) {
    return LongStream.range(0, rows.size()).mapToObj(rows::get).toArray(float[][]::new);
  }

  private static long[] add(long[] sums, long[] others) {
    Arrays.setAll(sums, at -> sums[at] + others[at]);
    return sums;
  }
}
