package tessera.api;

/**
 * A value that the program sets and every kernel reads, like Spark's broadcast variable. Made by
 * {@link Tables#shared}.
 */
public record Shared<T>(int index, String name, Codec<T> codec) {}
