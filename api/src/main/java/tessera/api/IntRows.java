package tessera.api;

/** A table of long keys and rows of ints. Made by {@link Tables#intRows}. */
public record IntRows(
    int index, String name, Keys keys, int length, Merge.Basic merge, Lifetime lifetime)
    implements RowTable<int[]> {}
