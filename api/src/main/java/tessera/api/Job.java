package tessera.api;

/**
 * A job: a public class with a public constructor that takes no arguments.
 *
 * <p>Every node makes its own instance and calls {@link #declare} with the same options, so code
 * never travels: a round names its kernel and carries one argument.
 */
public interface Job {
  /**
   * Declares the job's tables and kernels and returns its program. It must declare the same things
   * in the same order on every node, and read here every option that it accepts.
   */
  Program declare(Tables tables, Options options);
}
