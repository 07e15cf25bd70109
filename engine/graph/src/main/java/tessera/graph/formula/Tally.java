package tessera.graph.formula;

import tessera.api.Codec;
import tessera.api.ExactTotal;
import tessera.formats.expressions.Operator;

/** A sum, least or greatest value in the making, with the same bits in any order. */
final class Tally {
  private record Encoded(Operator operator, byte[] sum, double least, double greatest) {}

  static final Codec<Tally> CODEC =
      Codec.ofRecord(Encoded.class)
          .as(
              each ->
                  new Tally(
                      each.operator, ExactTotal.CODEC.decode(each.sum), each.least, each.greatest),
              each ->
                  new Encoded(
                      each.operator, ExactTotal.CODEC.encode(each.sum), each.least, each.greatest));

  private final Operator operator;
  private final ExactTotal sum;

  // For a sum, these are of the terms that are not finite.
  private double least;
  private double greatest;

  Tally(Operator operator) {
    this(operator, new ExactTotal(), Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
  }

  private Tally(Operator operator, ExactTotal sum, double least, double greatest) {
    this.operator = operator;
    this.sum = sum;
    this.least = least;
    this.greatest = greatest;
  }

  void add(double value) {
    if (operator != Operator.SUM || !Double.isFinite(value)) {
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    } else if (value != 0) {
      sum.add(value);
    }
  }

  Tally merge(Tally other) {
    return new Tally(
        operator,
        sum.merge(other.sum),
        Math.min(least, other.least),
        Math.max(greatest, other.greatest));
  }

  double value() {
    return switch (operator) {
      case MIN -> least;
      case MAX -> greatest;
      default -> least > greatest ? sum.value() : least + greatest;
    };
  }
}
