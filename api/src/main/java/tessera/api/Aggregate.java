package tessera.api;

import java.util.function.BinaryOperator;

/** A small value that starts each round empty. Made by {@link Tables#aggregate}. */
public record Aggregate<T>(int index, String name, Codec<T> codec, BinaryOperator<T> merge) {}
