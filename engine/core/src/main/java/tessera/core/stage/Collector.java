package tessera.core.stage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import tessera.core.input.LocalFiles;
import tessera.core.step.TaskThread;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * Fills a worker's {@link Inbox} in the background, while a step's tasks make the results. That is
 * Magnet's shuffle (Shen et al., VLDB 2020), except that receivers pull: a slow one then holds
 * nobody up, and a newcomer can catch up. See journal/decisions/forwarding.md.
 *
 * <p>Each task that ends here starts a <em>sweep</em>, unless one is running or was very recent. It
 * asks every worker which results it has, and fetches this worker's cells of those that are new.
 * The step that reads the cells begins with one more. Its tasks then seldom ask anyone, so they
 * outlive an epoch, and need not wait for lost results to be made again.
 */
final class Collector {
  /** A slow worker will have its cells stolen, and a crowded range must not fill a disk. */
  private static final int MAX_BYTES_PER_OWN_BYTE = 2;

  /** The inbox is given up when less than this fraction of its size is free on the disk. */
  private static final int DISK_FRACTION = 4;

  /** The step ends only with its sweep, so that takes few results from each holder. */
  private static final int MAX_RESULTS_PER_HOLDER = 8;

  // A sweep sends two requests to every worker. On a wide cluster, it waits until each should have
  // so much.
  private static final int FEW_WORKERS = 32;
  private static final long MIN_ANSWER_BYTES = 256 << 10;

  /** The answer to {@link Request.Finished}. */
  record Listing(int[] tasks, long[] digests) {}

  private final long stage;
  private final Inbox inbox;
  private final LocalFiles files;
  private final Placement placement;
  private final int worker;
  private final StepCosts costs;
  private final AtomicLong ownBytes;
  private volatile long ownBytesAtSweep;
  private volatile boolean stopped;

  /**
   * @param ownBytes of the stage's results that this worker holds already
   */
  Collector(
      long stage,
      Inbox inbox,
      long ownBytes,
      LocalFiles files,
      Placement placement,
      int worker,
      StepCosts costs) {
    this.stage = stage;
    this.inbox = inbox;
    this.ownBytes = new AtomicLong(ownBytes);
    this.files = files;
    this.placement = placement;
    this.worker = worker;
    this.costs = costs;
  }

  /** A task has ended on one of the step's threads, and has written so many bytes. */
  void sweepAfter(long writtenBytes, TaskThread thread) throws IOException {
    long own = ownBytes.addAndGet(writtenBytes);
    boolean worthwhile =
        own - ownBytesAtSweep >= (placement.workers() - FEW_WORKERS) * MIN_ANSWER_BYTES;
    if (worthwhile) {
      sweep(thread);
    }
  }

  /** Begins a sweep, unless one is running. */
  void sweep(TaskThread thread) throws IOException {
    if (!stopped && inbox.beginFilling()) {
      ownBytesAtSweep = ownBytes.get();
      thread.inBackground(
          inbox::endFilling,
          () -> {
            while (hasRoom() && fetchNew(thread) && !stopped) {
              thread.checkAborted();
            }
          });
    }
  }

  /** Lets the running sweep be the last. */
  void stop() {
    stopped = true;
  }

  private boolean hasRoom() {
    if (files.freeBytes() < inbox.bytes() / DISK_FRACTION) {
      inbox.close();
      return false;
    }
    return inbox.bytes() < MAX_BYTES_PER_OWN_BYTE * ownBytes.get();
  }

  /** Returns whether it has left results that it knows of. */
  private boolean fetchNew(TaskThread thread) {
    byte[] question = new Request.Finished(stage).encode();
    Map<Integer, CompletableFuture<byte[]>> answers = new TreeMap<>();
    for (int holder = 0; holder < placement.workers(); holder++) {
      if (holder != worker) {
        answers.put(holder, thread.ask(holder, question));
      }
    }
    NavigableMap<Integer, int[]> wanted = new TreeMap<>();
    Map<Integer, Long> digests = new HashMap<>();
    boolean more = false;
    for (var answer : answers.entrySet()) {
      thread.awaitDetached(answer.getValue());
      Listing listing = Wire.decode(Listing.class, answer.getValue().join());
      List<Integer> tasks = new ArrayList<>();
      for (int i = 0; i < listing.tasks.length; i++) {
        int task = listing.tasks[i];
        if (inbox.has(task) || digests.containsKey(task)) {
          continue;
        } else if (tasks.size() == MAX_RESULTS_PER_HOLDER) {
          more = true;
          break;
        }
        tasks.add(task);
        digests.put(task, listing.digests[i]);
      }
      if (!tasks.isEmpty()) {
        wanted.put(answer.getKey(), tasks.stream().mapToInt(Integer::intValue).toArray());
      }
    }
    List<Block> blocks =
        Transfer.inBackground(thread, worker, placement.machines().get(worker))
            .fetch(stage, wanted, new Request.OfCells(inbox.cells), inbox::fileFor);
    inbox.add(digests, blocks);
    costs.fetched.add(blocks);
    return more;
  }
}
