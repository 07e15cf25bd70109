package tessera.core.stage;

import java.util.List;
import java.util.Optional;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;

/** One run of one task, as its {@link Work} sees it. For one thread. */
public interface Task {
  /** Its number in its stage. */
  int index();

  /** See {@link Stage#withArguments}. */
  byte[] argument();

  /** What the arguments of all its stage's tasks have in common. */
  byte[] shared();

  /** The argument of a task of this stage that this worker should run soon. Each is told once. */
  Optional<byte[]> foresee();

  /**
   * It sends no messages. Its {@link TaskThread#checkAborted} also ends a run that another worker
   * has finished first.
   */
  TaskThread thread();

  Result.Writer output();

  /** See {@link Stage#side}. Either all of a stage's tasks call it, or none. */
  Result.Writer sideOutput();

  /** As the other {@code read}, for all keys. */
  default List<Block> read(int input, int section) {
    return read(input, section, 0, -1);
  }

  /**
   * The blocks of a section that may have a key from the first to the last, in all the results that
   * this task reads of an input. They are in the order of their tasks, and then as {@link
   * Result#blocks(int)} has them. Those of other workers are fetched into the {@link
   * #temporaryFile}.
   */
  List<Block> read(int input, int section, long first, long last);

  /** As {@link #read}, for the blocks that {@link Work#select} chooses where each result is. */
  List<Block> select(int input, byte[] question);

  /**
   * As {@link #read}, for one cell of an input that was {@linkplain ScanStage#read(int) forwarded}.
   */
  List<Block> readCell(int input, int cell);

  /** A file that is deleted when the task ends. It is in memory as far as there is room. */
  LocalFile temporaryFile();
}
