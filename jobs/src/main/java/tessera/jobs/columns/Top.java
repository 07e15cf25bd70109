package tessera.jobs.columns;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.Partition;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphColumn;

/**
 * Finds any number of vertices with the greatest or least values, by radix selection. A vertex's
 * key is its value and then its id, in 128 bits of which the least come first. Each pass counts the
 * next digit of the keys that share the digits before it.
 */
final class Top {
  private static final int DIGIT_BITS = 8;
  private static final int DIGITS = 1 << DIGIT_BITS;

  /** A key, or the first bits of one. */
  record Key(long value, long id) {
    static final Key LAST = new Key(-1, -1);

    /** All the bits that follow the known ones are 1. */
    Key withDigit(int knownBits, int digit) {
      long cleared =
          (long) (DIGITS - 1 - digit) << (Long.SIZE - DIGIT_BITS - knownBits % Long.SIZE);
      return knownBits < Long.SIZE ? new Key(value - cleared, id) : new Key(value, id - cleared);
    }
  }

  private record Prefix(Key key, int knownBits) {}

  private final Graph graph;
  private final GraphColumn column;
  private final Function<Partition, IntStream> candidates;
  private final long count;
  private final boolean ascending;
  private final Aggregate<long[]> counts;
  private final Kernel<Prefix> countDigits;

  /** {@code candidates} gives the indexes of the vertices that compete. */
  Top(
      Tables tables,
      GraphColumn column,
      Function<Partition, IntStream> candidates,
      long count,
      boolean ascending) {
    this.candidates = candidates;
    graph = column.graph();
    this.column = column;
    this.count = count;
    this.ascending = ascending;
    counts =
        tables.aggregate(
            "digits",
            Codec.LONGS,
            (one, other) -> {
              Arrays.setAll(one, digit -> one[digit] + other[digit]);
              return one;
            });
    countDigits = tables.kernel("select", Codec.ofRecord(Prefix.class), this::countDigits);
  }

  /** The key up to which there are just so many vertices, or all. */
  Key findLast(Controller controller) {
    Key last = Key.LAST;
    long surplus = graph.vertexCount(controller) - count;
    for (int knownBits = 0; surplus > 0; knownBits += DIGIT_BITS) {
      controller.pass(countDigits, new Prefix(last, knownBits));
      long[] found = controller.get(counts).orElseThrow();
      surplus = knownBits == 0 ? Arrays.stream(found).sum() - count : surplus;
      if (surplus <= 0) {
        break;
      }
      int digit = DIGITS - 1;
      while (found[digit] <= surplus) {
        surplus -= found[digit--];
      }
      last = last.withDigit(knownBits, digit);
    }
    return last;
  }

  /** The indexes of a partition's vertices up to that key. */
  int[] upTo(Key last, Partition partition) {
    IntToLongFunction values = valueKeys(partition);
    IntToLongFunction ids = idKeys(partition);
    return candidates
        .apply(partition)
        .filter(
            index -> {
              int order = Long.compareUnsigned(values.applyAsLong(index), last.value);
              return order < 0
                  || (order == 0 && Long.compareUnsigned(ids.applyAsLong(index), last.id) <= 0);
            })
        .toArray();
  }

  private void countDigits(Partition partition, Prefix prefix) {
    IntToLongFunction values = valueKeys(partition);
    IntToLongFunction ids = idKeys(partition);
    boolean inId = prefix.knownBits >= Long.SIZE;
    long unknown = -1L >>> (prefix.knownBits % Long.SIZE);
    int shift = Long.bitCount(unknown) - DIGIT_BITS;
    long[] found = new long[DIGITS];
    candidates
        .apply(partition)
        .forEach(
            index -> {
              long value = values.applyAsLong(index);
              if (inId ? value == prefix.key.value : (value | unknown) == prefix.key.value) {
                long half = inId ? ids.applyAsLong(index) : value;
                if (!inId || (half | unknown) == prefix.key.id) {
                  found[(int) (half >>> shift) & (DIGITS - 1)]++;
                }
              }
            });
    partition.update(counts, found);
  }

  /** NaN comes last in either order. */
  private IntToLongFunction valueKeys(Partition partition) {
    GraphColumn.View values = partition.of(column);
    long flip = ascending ? Long.MIN_VALUE : Long.MAX_VALUE;
    if (values.type() == Column.Type.ID) {
      throw new BadInputException(
          "--top: the column " + column.column() + " holds ids, not numbers");
    } else if (values.type() != Column.Type.DOUBLE) {
      long sign = values.type() == Column.Type.UINT64 ? Long.MIN_VALUE : 0;
      return index -> values.getLong(index) ^ sign ^ flip;
    }
    return index -> {
      double value = values.getDouble(index);
      // Adding zero turns -0.0 into 0.0.
      long bits = Double.doubleToRawLongBits(value + 0.0);
      return Double.isNaN(value) ? -1 : bits ^ (bits >> (Long.SIZE - 1) >>> 1) ^ flip;
    };
  }

  private IntToLongFunction idKeys(Partition partition) {
    Graph.View own = partition.of(graph);
    long sign = own.ids().areSigned() ? Long.MIN_VALUE : 0;
    return index -> own.idAt(index) ^ sign;
  }
}
