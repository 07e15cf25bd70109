package tessera.core.stage;

import java.util.List;
import java.util.Map;
import tessera.protocol.Wire;

/** What workers ask each other while tasks run. */
sealed interface Request {
  /**
   * Send blocks of some results, as {@link Transfer} describes.
   *
   * @param skipped how many blocks of the first task are in earlier answers
   * @param maxBytes an answer ends with the block that reaches this size
   * @param first whether the answer must say where the later ones begin
   */
  record Fetch(
      long stage, int[] tasks, Selection selection, int skipped, int maxBytes, boolean first)
      implements Request {}

  /** Which of a result's blocks are wanted. */
  sealed interface Selection {}

  record Whole() implements Selection {}

  /** The arguments of {@link Result#blocks(int, long, long)}, from one of the step's stages. */
  record Keys(int part, int section, long first, long last) implements Selection {}

  /** See {@link Stage#forwarding}. */
  record OfCells(Inbox.Cells cells) implements Selection {}

  /** For {@link Work#select}, of one of the step's stages. */
  record Question(int part, byte[] question) implements Selection {}

  /** Say which results you have of a stage, as a {@link Collector.Listing}. */
  record Finished(long stage) implements Request {}

  /**
   * The holder has made these awaited results: their tasks, by stage. If {@code failed}, some other
   * will not come. See {@link Sources}.
   */
  record Made(int holder, Map<Long, int[]> tasks, boolean failed) implements Request {}

  /**
   * Give the thief the unclaimed task nearest to this one, or only say how many there are.
   *
   * @param ready for each stage of the step, whether the thief can run its tasks
   * @param leastNanos offer none unless your unclaimed tasks would take so long to end
   */
  record Steal(int thief, boolean take, int nearTask, List<Boolean> ready, long leastNanos)
      implements Request {}

  /**
   * Let the helper run a task that is overdue here, or only say whether there is one.
   *
   * @param paces for each stage of the step, the helper's nanoseconds for a unit of cost, or 0
   * @param warm for each, whether the helper had run such tasks before this step
   */
  record BackUp(int helper, boolean take, List<Double> paces, List<Boolean> warm)
      implements Request {}

  /** The task has been finished elsewhere. */
  record Cancel(int part, int task) implements Request {}

  default byte[] encode() {
    return Wire.encode(Request.class, this);
  }
}
