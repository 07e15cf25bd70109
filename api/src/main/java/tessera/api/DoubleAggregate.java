package tessera.api;

/** A double that starts each round empty. Made by {@link Tables#doubleAggregate}. */
public record DoubleAggregate(int index, String name, Merge.OfDoubles merge) {}
