package tessera.api;

/** A long that starts each round empty. Made by {@link Tables#longAggregate}. */
public record LongAggregate(int index, String name, Merge.OfLongs merge) {}
