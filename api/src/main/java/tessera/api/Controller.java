package tessera.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The program's handle on the cluster; not the process that {@code tessera controller} starts.
 * Using it from any thread but its own fails the job.
 */
public interface Controller {
  /**
   * Runs the kernel on every partition, and returns once every update has been merged. If the round
   * fails, so does the job, whatever the program catches.
   */
  <A> void round(Kernel<A> kernel, A argument);

  /** Runs a round of a kernel that takes no argument. */
  default void round(Kernel<Codec.Nothing> kernel) {
    round(kernel, Codec.Nothing.NOTHING);
  }

  /**
   * Runs rounds of a kernel until one leaves the aggregate at 0 or less, and returns how many ran.
   * It does what a loop of {@link #round} would, but the workers go from one round to the next by
   * themselves, which is several times faster for rounds that do little. They report about ten
   * times a second, and only those rounds are shown or saved. The kernel may not write output.
   *
   * @param maxRounds at least 1
   */
  <A> long repeat(Kernel<A> kernel, A argument, LongAggregate active, long maxRounds);

  /** Repeats a kernel that takes no argument. */
  default long repeat(Kernel<Codec.Nothing> kernel, LongAggregate active, long maxRounds) {
    return repeat(kernel, Codec.Nothing.NOTHING, active, maxRounds);
  }

  /**
   * A round for setting up or writing output, which is not numbered or shown as progress. To tables
   * and aggregates it is a round like any other.
   */
  <A> void pass(Kernel<A> kernel, A argument);

  /** Runs a pass of a kernel that takes no argument. */
  default void pass(Kernel<Codec.Nothing> kernel) {
    pass(kernel, Codec.Nothing.NOTHING);
  }

  /**
   * Runs a pass, and then makes an input table anew from the job's tables, with no checkpoint in
   * between. A job calls a library, such as {@code BuiltGraph.build}, and the library calls this.
   */
  void build(Input<?> input, Kernel<Codec.Nothing> pass);

  /**
   * Waits for outside requests, then runs a round in which each {@link Service} handles those that
   * have arrived. Their replies are held back until the round is saved.
   */
  void serve();

  /** Serves outside requests until the job is cancelled. */
  default void serveForever() {
    loop(
        Codec.NOTHING,
        Codec.Nothing.NOTHING,
        any -> true,
        state -> {
          serve();
          return state;
        });
  }

  /**
   * Runs {@code state = step(state)} while the condition holds, and returns the last state. Unlike
   * a Java loop it records only the latest state, so it can go on for ever. Recovery skips finished
   * steps: a step must leave all that later code needs in its state, in tables or in shared values.
   * The state passes through the codec before every step, so a step gets a copy, never {@code
   * initial} itself. Aggregates read as empty at the start of each step and after the loop.
   */
  <S> S loop(Codec<S> codec, S initial, Predicate<S> condition, UnaryOperator<S> step);

  /** The merge of the last round's updates, or the merge's identity if it had none. */
  long get(LongAggregate aggregate);

  /** The merge of the last round's updates, or the merge's identity if it had none. */
  double get(DoubleAggregate aggregate);

  /** The merge of the last round's updates, if it had any. */
  <T> Optional<T> get(Aggregate<T> aggregate);

  /** The greatest values that the last round offered, the greatest first. */
  default <T> List<T> get(TopK<T> top) {
    return get(top.aggregate()).orElse(List.of());
  }

  /** Sets the value that kernels read from the next round on. Later changes to it are not seen. */
  <T> void set(Shared<T> shared, T value);

  /** A number that loading an input gave. The input's handle has a method for each that it has. */
  long count(Input<?> input, Input.Count count);

  /** How many partitions every table has. It is fixed for the life of the job. */
  int partitions();

  /**
   * Adds a small file to the output, beside the kernels' parts.
   *
   * @param fileName letters, digits and {@code ._-}; it starts with a letter or digit, and not with
   *     {@code part-}
   */
  void write(Output output, String fileName, byte[] content);

  /**
   * Says how many rounds the job will run in all, or at most, so that whoever watches it gets a
   * progress bar and an estimate. A job with an output may also skip the checkpoint after that
   * round. It may be called again; 0 means that the number is not known.
   */
  default void expectRounds(long rounds) {}

  /** Tells whoever watches the job, as a {@code note} event. A recovery may repeat it. */
  void note(String message);

  /**
   * Says that the result falls short of what was asked for, as when an iteration has not converged.
   * The job's {@code done} event repeats it, and so does the command's last line. Call it outside
   * any {@link #loop}, whose finished steps a recovery skips.
   */
  default void warn(String message) {
    note(message);
  }
}
