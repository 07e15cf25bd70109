package tessera.core.stage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.core.input.LocalFile;
import tessera.core.step.Handover;
import tessera.core.step.TaskThread;
import tessera.protocol.Wire;

/**
 * Copies whole results between workers ahead of a move, beside any steps. The next epoch finds the
 * copies when it asks what the workers hold.
 */
public final class ResultCopies {
  /** A copy is only a convenience, so it may take at most this fraction of a disk's free space. */
  private static final int DISK_FRACTION = 4;

  /** A result that a worker holds. */
  public record Offer(long stage, int task, long bytes) {}

  private final StageRunner runner;
  private final Results results;

  public ResultCopies(StageRunner runner) {
    this.runner = runner;
    results = runner.results;
  }

  public List<Offer> offers() {
    List<Offer> offers = new ArrayList<>();
    synchronized (results) {
      for (Holding held : results.holdings(Stages.NOBODY)) {
        List<Block> blocks = results.get(held.stage(), held.task()).blocks();
        long bytes = blocks.stream().mapToLong(block -> block.bytes().length()).sum();
        offers.add(new Offer(held.stage(), held.task(), bytes));
      }
    }
    return offers;
  }

  /** Answers what {@link #fetch} asks; with nothing, if a step has dropped a result meanwhile. */
  public byte[] answer(byte[] request) {
    var fetch = (Request.Fetch) Wire.decode(Request.class, request);
    // No step can delete the blocks, or move them to the disk, while they are read.
    synchronized (results) {
      return Arrays.stream(fetch.tasks())
              .anyMatch(task -> results.find(fetch.stage(), task).isEmpty())
          ? new byte[0]
          : Transfer.answer(fetch, task -> results.get(fetch.stage(), task).blocks(), Optional::of);
    }
  }

  /** Copies those of a giver's results that this worker lacks. */
  public void fetch(Handover handover, int giver, List<Offer> wanted, TaskThread thread) {
    Predicate<Offer> lacking = each -> results.find(each.stage, each.task).isEmpty();
    var machine = handover.placement().machines().get(handover.worker());
    Transfer transfer = new Transfer(thread, handover.worker(), machine);
    wanted.stream()
        .filter(lacking)
        .collect(Collectors.groupingBy(Offer::stage, TreeMap::new, Collectors.toList()))
        .forEach((stage, offers) -> copy(stage, offers, giver, transfer));
  }

  private void copy(long stage, List<Offer> offers, int giver, Transfer transfer) {
    if (offers.stream().mapToLong(Offer::bytes).sum() > runner.files.freeBytes() / DISK_FRACTION) {
      return;
    }
    var tasks = new TreeMap<>(Map.of(giver, offers.stream().mapToInt(Offer::task).toArray()));
    LocalFile file = runner.files.create();
    boolean adopted = false;
    try {
      List<Block> blocks = transfer.fetch(stage, tasks, new Request.Whole(), file);
      results.adopt(stage, blocks, file);
      adopted = true;
    } catch (Handover.Withdrawn _) {
      // Nobody needs them any more.
    } finally {
      if (!adopted) {
        file.close();
      }
    }
  }
}
