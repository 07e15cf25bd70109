package tessera.graph.rows;

import tessera.graph.ids.Bits;

/** The lowest and the highest of some sources, as unsigned numbers. */
public record Extent(long first, long last) {
  public static final Extent EMPTY = new Extent(-1, 0);
  public static final Extent ALL = new Extent(0, -1);

  public boolean isEmpty() {
    return Long.compareUnsigned(first, last) > 0;
  }

  public Extent with(Extent other) {
    return new Extent(Bits.minUnsigned(first, other.first), Bits.maxUnsigned(last, other.last));
  }
}
