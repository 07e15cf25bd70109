package tessera.core.stage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.input.LocalFile;

/**
 * One worker's copies of what other workers' results of a {@linkplain Stage#forwarding forwarding}
 * stage have in its cells. It is only a cache: the originals stay, and a reader fetches whatever is
 * not here. It outlives epochs. Safe for any thread.
 *
 * <p>A cell's blocks are appended to one file as they arrive. So both a holder and a reader read
 * long stretches of their disks, however many tasks and cells there are.
 *
 * <pre>
 * a cell:  filling --a task borrows it--&gt; lent --the task has read it, and finishes--&gt; gone
 *                                         lent --the task gives up--&gt; may be borrowed again
 * </pre>
 *
 * Blocks may arrive while cells are lent. A borrower sees all that a result has in its cell, or
 * none.
 */
final class Inbox {
  /** An open file takes descriptors and a buffer, so beyond this, adjacent cells share one. */
  private static final int MAX_FILES = 64;

  /** The cells from {@code first} on, and below {@code end}. */
  record Cells(int first, int end) {
    static final Cells NONE = new Cells(0, 0);

    int count() {
      return end - first;
    }
  }

  /** A cell, which only one task has at a time. */
  final class Loan {
    private final int place;

    private Loan(int place) {
      this.place = place;
    }

    /**
     * The blocks of those results that still count, in the order in which they are stored. Those
     * results are cleared from {@code wanted}.
     *
     * @param counting by task, the digest of the result that counts
     */
    List<Block> take(BitSet wanted, long[] counting) {
      BitSet found = new BitSet();
      synchronized (Inbox.this) {
        digests.forEach((task, digest) -> found.set(task, counting[task] == digest));
        found.and(wanted);
        wanted.andNot(found);
        return blocks.get(place).stream().filter(block -> found.get(block.task())).toList();
      }
    }

    void end(boolean consumed) {
      synchronized (Inbox.this) {
        lent.clear(place);
        if (consumed || closed) {
          discard(place);
        }
      }
    }
  }

  final Cells cells;
  private final List<LocalFile> files;

  private final BitSet deleted = new BitSet();

  // By a cell's place among this inbox's.
  private final List<List<Block>> blocks;
  private final BitSet lent = new BitSet();
  private final BitSet gone = new BitSet();

  /** Of the results whose blocks are all here, by task. */
  private final Map<Integer, Long> digests = new HashMap<>();

  private long bytes;
  private boolean filling;
  private boolean closed;

  Inbox(Cells cells, Supplier<LocalFile> newFile) {
    this.cells = cells;
    files = Stream.generate(newFile).limit(Math.min(cells.count(), MAX_FILES)).toList();
    blocks = Stream.<List<Block>>generate(ArrayList::new).limit(cells.count()).toList();
  }

  /**
   * Says whether the caller may now fill it, until it calls {@link #endFilling}. It may not once a
   * cell is gone, and perhaps its file.
   */
  synchronized boolean beginFilling() {
    if (filling || closed || !gone.isEmpty()) {
      return false;
    }
    filling = true;
    return true;
  }

  synchronized void endFilling() {
    filling = false;
    closeUnusedFiles();
  }

  /** Where a block with this key is to be appended. */
  LocalFile fileFor(long key) {
    return files.get(fileOf(Block.cellOf(key) - cells.first));
  }

  /** Takes all the blocks that some results have in these cells. */
  synchronized void add(Map<Integer, Long> digestsByTask, List<Block> arrived) {
    digests.putAll(digestsByTask);
    for (Block block : arrived) {
      int place = Block.cellOf(block.first()) - cells.first;
      if (!gone.get(place)) {
        blocks.get(place).add(block);
      }
      bytes += block.bytes().length();
    }
  }

  synchronized boolean has(int task) {
    return digests.containsKey(task);
  }

  /** Of all that has arrived. */
  synchronized long bytes() {
    return bytes;
  }

  /** Whether a borrower would now find all of these results in a cell: see {@link Loan#take}. */
  synchronized boolean canLend(int cell, BitSet wanted, long[] counting) {
    return isFree(cell - cells.first)
        && wanted.stream().allMatch(task -> Objects.equals(digests.get(task), counting[task]));
  }

  synchronized Optional<Loan> borrow(int cell) {
    int place = cell - cells.first;
    if (!isFree(place)) {
      return Optional.empty();
    }
    lent.set(place);
    return Optional.of(new Loan(place));
  }

  /** What is in use goes as soon as that use ends. */
  synchronized void close() {
    closed = true;
    IntStream.range(0, cells.count()).filter(this::isFree).forEach(this::discard);
  }

  private boolean isFree(int place) {
    return place >= 0 && place < cells.count() && !lent.get(place) && !gone.get(place);
  }

  private void discard(int place) {
    gone.set(place);
    blocks.get(place).clear();
    closeUnusedFiles();
  }

  /** A sweep may append to any file. */
  private void closeUnusedFiles() {
    BitSet used = new BitSet();
    IntStream.range(0, cells.count())
        .filter(place -> filling || !gone.get(place))
        .forEach(place -> used.set(fileOf(place)));
    for (int file = 0; file < files.size(); file++) {
      if (!used.get(file) && !deleted.get(file)) {
        deleted.set(file);
        files.get(file).close();
      }
    }
  }

  private int fileOf(int place) {
    return (int) ((long) place * files.size() / cells.count());
  }
}
