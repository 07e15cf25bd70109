package tessera.api;

/** A table of long keys and rows of floats. Made by {@link Tables#floatRows}. */
public record FloatRows(
    int index, String name, Keys keys, int length, Merge.OfDoubles merge, Lifetime lifetime)
    implements RowTable<float[]> {}
