package tessera.graph.links.packed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.BadInputException;
import tessera.engine.step.Lane;
import tessera.graph.links.packed.Blocks.Block;

/** Runs in no particular order. Any threads may add to it; afterwards, any may read it. */
public final class Pile {
  private final Blocks pool;
  private final int columns;
  private final List<Block> blocks = new ArrayList<>();
  private long links;

  public Pile(Blocks pool, int columns) {
    this.pool = pool;
    this.columns = columns;
  }

  public synchronized void add(Run run) {
    int length = run.length();
    if (blocks.isEmpty() || blocks.getLast().end + length > blocks.getLast().limit) {
      blocks.add(pool.take());
    }
    Block block = blocks.getLast();
    System.arraycopy(run.array(), run.offset(), block.slab, block.end, length);
    block.end += length;
    links += run.count();
  }

  /** How many links it was given, for a stage that numbers them with ints. */
  public int links() {
    if (links > Integer.MAX_VALUE - 8) {
      throw new BadInputException(
          links + " links fall in one partition, which holds 2 billion: use more workers");
    }
    return (int) links;
  }

  public int blocks() {
    return blocks.size();
  }

  public void read(Lane lane, Consumer<Run> reader) {
    Run run = new Run(columns);
    for (Block block : blocks) {
      lane.checkAborted();
      read(block, run, reader);
    }
  }

  /** Reads the pile for the last time, giving back each block as it goes. */
  public void drain(Lane lane, Consumer<Run> reader) {
    drain(lane, 0, blocks.size(), reader);
  }

  /** Drains some of the blocks. */
  public void drain(Lane lane, int from, int to, Consumer<Run> reader) {
    Run run = new Run(columns);
    for (Block block : blocks.subList(from, to)) {
      lane.checkAborted();
      read(block, run, reader);
      pool.give(block);
    }
  }

  private static void read(Block block, Run run, Consumer<Run> reader) {
    for (int at = block.start; at < block.end; at += run.length()) {
      run.moveTo(block.slab, at);
      reader.accept(run);
    }
  }
}
