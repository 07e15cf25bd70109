package tessera.simulation.workload;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import tessera.api.LongTable;
import tessera.api.ObjectTable;
import tessera.api.VectorTable;

/**
 * A kernel's view of any kind of table as one of long keys and sums, so that one check fits all.
 */
record SumColumn(
    LongFunction<Optional<Long>> get,
    LongTable.Visitor update,
    LongConsumer remove,
    Consumer<LongTable.Visitor> forEach) {
  static SumColumn of(LongTable.View view) {
    return new SumColumn(
        key -> view.contains(key) ? Optional.of(view.get(key)) : Optional.empty(),
        view::update,
        view::remove,
        view::forEach);
  }

  /** Every element holds the value. */
  static SumColumn of(VectorTable.View view, int length) {
    double[] vector = new double[length];
    return new SumColumn(
        key -> {
          view.get(key, vector);
          return view.contains(key) ? Optional.of(valueOf(vector)) : Optional.empty();
        },
        (key, value) -> {
          Arrays.fill(vector, (double) value);
          view.update(key, vector);
        },
        view::remove,
        visitor -> view.forEach((key, held) -> visitor.visit(key, valueOf(held))));
  }

  static SumColumn of(ObjectTable.View<String, Long> view) {
    return new SumColumn(
        key -> view.get(Long.toString(key)),
        (key, value) -> view.update(Long.toString(key), value),
        key -> view.remove(Long.toString(key)),
        visitor -> view.forEach((key, value) -> visitor.visit(Long.parseLong(key), value)));
  }

  /** A torn vector reads as -1, which no table holds. */
  private static long valueOf(double[] vector) {
    for (double element : vector) {
      if (element != vector[0]) {
        return -1;
      }
    }
    return (long) vector[0];
  }
}
