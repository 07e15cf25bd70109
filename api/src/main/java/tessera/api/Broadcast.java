package tessera.api;

import java.util.stream.Collector;

/**
 * A small input of which every worker holds a whole copy, so that a kernel can join any of its own
 * rows with it without the network (a broadcast join). Made by {@link Tables#broadcast}, and read
 * with {@link Partition#get(Broadcast)}.
 *
 * <pre>{@code
 * Broadcast<Map<Long, Product>> catalogue =
 *     tables.broadcast("catalogue", products, Collectors.toMap(Product::id, product -> product));
 * // In a kernel:
 * Map<Long, Product> byId = partition.get(catalogue);
 * }</pre>
 *
 * <p>A worker reads the input when one of its kernels first asks, and again after a recovery. Every
 * worker gives the collector the same rows in the same order. The result is never saved, and counts
 * against each worker's memory.
 *
 * @param input a {@link Records} or a {@link PublishedInput}
 * @param collector builds the copy from the input's rows
 */
public record Broadcast<T>(int index, String name, Input<?> input, Collector<?, ?, T> collector) {}
