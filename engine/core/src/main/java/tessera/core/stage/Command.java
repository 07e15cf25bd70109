package tessera.core.stage;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What {@link Stages} tells every worker's {@link StageRunner} about a step. */
sealed interface Command {
  /** Report all results and decisions that you hold. */
  record Survey() implements Command {}

  /**
   * Keep these decisions, and then do the encoded command.
   *
   * @param store the prefix of the files, if the first worker is to copy all its decisions there
   */
  record Keep(List<Decision> decisions, Optional<String> store, byte[] then) implements Command {}

  /**
   * Run the tasks of your {@link Backlog.Share}, help others, and report the new results, with
   * those of the last part's summaries that are shorter than {@code summaryBytes}.
   */
  record Run(List<Part> parts, int summaryBytes) implements Command {}

  /**
   * Send the small pieces of your results that a part reads to where it is about to run: see {@link
   * Pushed}.
   *
   * @param workers for each of its tasks, the only one that may run it, or {@link Stages#NOBODY}
   */
  record Push(Part part, int[] workers, int maxPieceBytes) implements Command {}

  /** Report the summaries of the tasks that you alone are told. */
  record Summarise(long stage) implements Command {}

  /** Delete all results of these stages, unless workers are listed and you are not among them. */
  record Drop(long[] stages, Optional<int[]> workers) implements Command {}

  /** Do the {@link StoreCommand} that you alone are told, if any, on the files with this prefix. */
  record OfStore(String prefix) implements Command {}

  /**
   * One of the stages that run in a step. It comes after those that it reads.
   *
   * @param cells each worker's, if the stage is forwarding
   * @param storing where the results go that its tasks compute, besides their workers
   * @param supersedes whether its results make those of its inputs unnecessary: see {@link
   *     Stage#stored}
   * @param readsOnlyResults see {@link Stage#readingOnlyResults}
   */
  record Part(
      long stage,
      String kind,
      byte[] command,
      byte[] shared,
      List<Source> inputs,
      List<Inbox.Cells> cells,
      Optional<Storing> storing,
      boolean supersedes,
      boolean readsOnlyResults) {}

  /** Files with this prefix. Unless {@code always}, only of results that took long to make. */
  record Storing(String prefix, boolean always) {}

  /**
   * Where a stage's results are: for each task a worker, {@link Sources#AWAITED} or {@link
   * Stages#NOBODY}.
   *
   * @param digests those of the results, if any worker has an {@link Inbox} for the stage
   */
  record Source(long stage, int[] holders, long[] digests) {}

  /** A worker's {@link Inbox}. */
  record Claim(long stage, int worker, Inbox.Cells cells) {}

  /** A value that so many workers keep. */
  record Decision(long key, byte[] value, int keepers) {}

  /** Of the result that has this digest. */
  record Summary(int task, long digest, byte[] bytes) {}

  /** A task that a worker has been running since an earlier epoch. */
  record Begun(long stage, int task, int worker) {}

  /**
   * What some workers report on any command.
   *
   * @param delayNanos the least by which awaited results have held any of their tasks up
   */
  record Report(
      List<Holding> holdings,
      List<Decision> decisions,
      List<Summary> summaries,
      List<Begun> begun,
      List<Claim> claims,
      long delayNanos) {
    static final Report EMPTY = of(List.of(), List.of(), 0);

    static Report of(List<Holding> holdings, List<Summary> summaries, long delayNanos) {
      return new Report(holdings, List.of(), summaries, List.of(), List.of(), delayNanos);
    }

    Report with(Report other) {
      Map<List<Object>, Decision> distinct = new LinkedHashMap<>();
      for (Decision each : both(decisions, other.decisions)) {
        distinct.merge(
            List.of(each.key, ByteBuffer.wrap(each.value)),
            each,
            (one, two) -> new Decision(one.key, one.value, one.keepers + two.keepers));
      }
      return new Report(
          both(holdings, other.holdings),
          List.copyOf(distinct.values()),
          both(summaries, other.summaries),
          both(begun, other.begun),
          both(claims, other.claims),
          Math.min(delayNanos, other.delayNanos));
    }

    private static <T> List<T> both(List<T> one, List<T> other) {
      return Stream.concat(one.stream(), other.stream()).toList();
    }
  }
}
