package tessera.api;

/** A value that the program sets and every kernel reads. Made by {@link Tables#shared}. */
public record Shared<T>(int index, String name, Codec<T> codec) {}
