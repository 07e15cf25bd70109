package tessera.api;

/** Code that runs once for each partition in a round. Made by {@link Tables#kernel}. */
public record Kernel<A>(int index, String name, Codec<A> argument, Body<A> body) {
  /**
   * A kernel's code. Partitions run side by side on several threads, and a round may run again
   * after a fault, so it acts only through its partition. If it throws, the job fails. Each
   * partition gets its own copy of the argument.
   */
  @FunctionalInterface
  public interface Body<A> {
    void run(Partition partition, A argument);
  }
}
