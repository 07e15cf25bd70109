package tessera.graph.names;

import java.io.IOException;
import tessera.core.stage.Stages;
import tessera.protocol.Placement;

/**
 * How names are cut into sorted runs. It is decided once for a load, since a run that another
 * worker makes again must be the same.
 *
 * @param chunkBytes the memory that a thread fills before it writes a run
 * @param threads how many the workers had then
 * @param oneMachine whether all of them were on one machine
 */
record RunSizes(int chunkBytes, int threads, boolean oneMachine) {
  /** The threads' chunks take this share of the smallest heap together. */
  private static final int HEAP_SHARES = 5;

  /**
   * Larger chunks find few more repeats, and miss the processor's caches more often. But every
   * bucket reads from every run, so a large cluster needs fewer runs.
   */
  private static final int USUAL_CHUNK_BYTES = 128 << 20;

  private static final int MAX_CHUNK_BYTES = 512 << 20;
  private static final int CHUNK_BYTES_PER_THREAD = 8 << 20;

  /** About how many runs each thread writes in a large load. A merge holds a block of each. */
  private static final int RUNS_PER_THREAD = 32;

  private static final int MIN_BLOCK_BYTES = 3 << 10;
  private static final int MAX_BLOCK_BYTES = 32 << 10;

  /** A run's blocks are at most half of what it has for a bucket, or few would end with one. */
  private static final int BLOCKS_PER_BUCKET = 2;

  private static final int USUAL_ENTRY_BYTES = 48;

  /** Small buckets stay in memory, end together, and let one thread fetch while others merge. */
  private static final int MAX_BUCKETS_PER_THREAD = 16;

  private static final int MIN_BUCKETS_PER_THREAD = 4;

  /** But each reads a piece of every run from a disk, which should have so many keys. */
  private static final int KEYS_PER_PIECE = 800;

  private static final int FEW_BUCKETS = 64;

  /** More cells would make the pieces small, and fewer would make the merge's last tasks long. */
  private static final int USUAL_CELLS = 4096;

  /** With less input for each pair of workers, forwarding would mostly add messages. */
  private static final int PAIRS_PER_CHUNK = 128;

  private static final int INPUT_BYTES_PER_CELL = 1 << 30;

  static RunSizes decide(Stages stages) throws IOException {
    return stages.decide("sizes of runs", 0, RunSizes.class, () -> of(stages.placement()));
  }

  private static RunSizes of(Placement placement) {
    int threads = placement.machines().stream().mapToInt(Placement.Machine::threads).sum();
    long room = placement.machines().stream().mapToLong(RunSizes::roomOf).min().orElseThrow();
    long wanted =
        Math.clamp((long) CHUNK_BYTES_PER_THREAD * threads, USUAL_CHUNK_BYTES, MAX_CHUNK_BYTES);
    long hosts = placement.machines().stream().map(Placement.Machine::host).distinct().count();
    return new RunSizes((int) Math.min(room, wanted), threads, hosts == 1);
  }

  /** How many chunks a machine can fill at once, which is fewer if it is smaller than the first. */
  int chunksOn(Placement.Machine machine) {
    return (int) Math.clamp(memoryOf(machine) / chunkBytes, 1, machine.threads());
  }

  /** How many buckets suit runs of so many keys. */
  int buckets(long keys) {
    return Math.clamp(
        Math.max(FEW_BUCKETS, keys / KEYS_PER_PIECE),
        MIN_BUCKETS_PER_THREAD * threads,
        MAX_BUCKETS_PER_THREAD * threads);
  }

  /**
   * Into how many cells to forward the runs of so much input. One means not at all: without a
   * network there is nothing to overlap, and a short scan would not repay its pilot.
   */
  int cells(long inputBytes, int workers) {
    if (oneMachine
        || inputBytes / threads < chunkBytes
        || inputBytes / workers / workers < chunkBytes / PAIRS_PER_CHUNK) {
      return 1;
    }
    int usual =
        Math.clamp(USUAL_CELLS, MIN_BUCKETS_PER_THREAD * threads, MAX_BUCKETS_PER_THREAD * threads);
    return (int) Math.max(Math.max(FEW_BUCKETS, usual), inputBytes / INPUT_BYTES_PER_CELL);
  }

  /** The most bytes in a block of a run that ends one with each cell. */
  int blockBytesInCells() {
    int open = Math.min(RUNS_PER_THREAD * threads, MergeBuckets.MAX_RUNS_AT_ONCE);
    return Math.clamp(chunkBytes / open, MIN_BLOCK_BYTES, 2 * MAX_BLOCK_BYTES);
  }

  /** The same in a run that knows no cells, and has so many keys. */
  int blockBytes(int keys) {
    long mergeable = chunkBytes / 2 / RUNS_PER_THREAD / threads;
    long wanted = (long) USUAL_ENTRY_BYTES * keys / BLOCKS_PER_BUCKET / buckets(keys);
    return Math.clamp(Math.min(mergeable, wanted), MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
  }

  /** How many keys of each run are sampled. A large cluster has many more runs than buckets. */
  int samples() {
    return Math.clamp(4096 / threads, 8, 64);
  }

  /** What all of a machine's chunks may take. */
  static long memoryOf(Placement.Machine machine) {
    return machine.heapBytes() / HEAP_SHARES;
  }

  private static long roomOf(Placement.Machine machine) {
    return memoryOf(machine) / machine.threads();
  }
}
