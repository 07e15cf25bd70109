package tessera.api;

import java.util.function.Function;

/**
 * An index or cache that belongs to one partition. Made by {@link Tables#derived}.
 *
 * <p>It is built on first use, and kernels may change it. It is never saved: a recovery drops it,
 * so it must hold nothing that affects results and cannot be built again from the tables.
 */
public record Derived<T>(int index, String name, Function<Partition, T> build) {}
