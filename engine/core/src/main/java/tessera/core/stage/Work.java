package tessera.core.stage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** What the tasks of a stage do. A worker makes one for each step in which the stage runs. */
@FunctionalInterface
public interface Work {
  /**
   * The arguments of a task's {@link Task#read}.
   *
   * @param position no task's keys lie between those of two tasks whose positions are consecutive
   */
  record Keys(int input, int section, long first, long last, int position) {
    /** Whether no task's keys lie between these and the others. */
    boolean precede(Keys next) {
      return position + 1 == next.position;
    }

    /** These, and the next that they {@link #precede}. */
    Keys through(Keys next) {
      return new Keys(input, section, first, next.last, next.position);
    }

    boolean cover(int wantedSection, long wantedFirst, long wantedLast) {
      return section == wantedSection
          && Long.compareUnsigned(first, wantedFirst) <= 0
          && Long.compareUnsigned(wantedLast, last) <= 0;
    }
  }

  /**
   * Runs a task. Called on several threads at once.
   *
   * @return its summary, for the driver: a few kilobytes at most, or more if the tasks are few
   */
  byte[] run(Task task) throws IOException;

  /** How many tasks may run at once on this worker. */
  default int maxThreads() {
    return Integer.MAX_VALUE;
  }

  /**
   * What a task is going to read, if that can be fetched together with what its neighbours read.
   */
  default Optional<Keys> keysOf(int task, byte[] argument) {
    return Optional.empty();
  }

  /** The cell that a task reads of its first input, if that is all it reads of it. */
  default Optional<Integer> cellOf(byte[] argument) {
    return Optional.empty();
  }

  /**
   * Chooses blocks of an input's result that this worker holds, for a task's {@link Task#select}.
   * Called on several threads at once, and again for the rest of a long answer.
   */
  default List<Block> select(Result result, byte[] question) {
    throw new UnsupportedOperationException("this stage reads by section and key");
  }

  /**
   * May replace a block of an input that this worker is about to send for another's {@link
   * Task#read} by one without the keys that are not wanted, or by none.
   */
  default Optional<Block> trim(Block block, long first, long last) {
    return Optional.of(block);
  }

  /** The same tasks, on at most so many threads. */
  default Work atMost(int threads) {
    Work all = this;
    return new Work() {
      @Override
      public byte[] run(Task task) throws IOException {
        return all.run(task);
      }

      @Override
      public List<Block> select(Result result, byte[] question) {
        return all.select(result, question);
      }

      @Override
      public Optional<Block> trim(Block block, long first, long last) {
        return all.trim(block, first, last);
      }

      @Override
      public Optional<Keys> keysOf(int task, byte[] argument) {
        return all.keysOf(task, argument);
      }

      @Override
      public Optional<Integer> cellOf(byte[] argument) {
        return all.cellOf(argument);
      }

      @Override
      public int maxThreads() {
        return threads;
      }
    };
  }
}
