package tessera.api;

import java.util.Map;
import java.util.function.Function;

/**
 * All the rows of a table, on every worker. Made by {@link Tables#replicated}, and read with {@link
 * Partition#get(Replica)}. Kernels change the table as they do any other.
 *
 * <pre>{@code
 * ObjectTable<Long, float[]> factors = tables.objects("factors", Codec.LONG, Codec.FLOATS, merge);
 * Replica<Map<Long, float[]>> all = tables.replicated("all-factors", factors, rows -> rows);
 * // In a kernel:
 * float[] row = partition.get(all).get(key);
 * }</pre>
 *
 * <p>A replica shows the table as the last barrier left it. A worker reads it straight from the
 * other workers, once in each round in which one of its kernels asks, and drops it when that round
 * ends. It is never saved. Only the workers' memory limits its size, but one row may take at most
 * 32 MiB.
 *
 * @param build makes what kernels read from a map of the rows, which is in no particular order. It
 *     may keep or change the map and its values
 */
public record Replica<T>(
    int index, String name, ObjectTable<?, ?> table, Function<? extends Map<?, ?>, T> build) {}
