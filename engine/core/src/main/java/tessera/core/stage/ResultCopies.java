package tessera.core.stage;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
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

  private static final Duration POLL = Duration.ofMillis(20);

  /** Begins a request for the stock. No {@link Request} begins so. */
  private static final byte STOCK = -1;

  /**
   * A result that a worker holds.
   *
   * @param lasting whether its stage {@link StageRunner#outlastsLoad}, and the worker made it or
   *     has outlived the executor that it copied it from. Only those need a spare, or copies would
   *     multiply
   */
  public record Offer(long stage, int task, long bytes, boolean lasting) {}

  private record Key(long stage, int task) {}

  private final StageRunner runner;
  private final Results results;

  /** The executor from which each lasting result was copied. */
  private final Map<Key, String> sources = new ConcurrentHashMap<>();

  private volatile Set<String> executors = Set.of();

  public ResultCopies(StageRunner runner) {
    this.runner = runner;
    results = runner.results;
  }

  /** Comes before the offers for that move. */
  public void begin(Handover handover) {
    executors = Set.copyOf(handover.executors());
  }

  public List<Offer> offers() {
    List<Offer> offers = new ArrayList<>();
    synchronized (results) {
      for (Holding held : results.holdings(Stages.NOBODY)) {
        List<Block> blocks = results.get(held.stage(), held.task()).blocks();
        long bytes = blocks.stream().mapToLong(block -> block.bytes().length()).sum();
        String source = sources.get(new Key(held.stage(), held.task()));
        boolean lasting =
            held.nanos() > 0
                ? runner.lastingStages.contains(held.stage())
                : source != null && !executors.contains(source);
        offers.add(new Offer(held.stage(), held.task(), bytes, lasting));
      }
    }
    return offers;
  }

  /** Asks a giver what it has for a move. */
  public byte[] askStock(int giver, long move, TaskThread thread) {
    return thread.await(
        thread.ask(giver, ByteBuffer.allocate(1 + Long.BYTES).put(STOCK).putLong(move).array()));
  }

  /** Waits a little, before a giver that was not ready is asked again. */
  public void pause(TaskThread thread) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    runner.files.environment().orElseThrow().scheduler().schedule(POLL, () -> over.complete(true));
    thread.await(over);
  }

  /**
   * Answers {@link #askStock} by a function of the move, and {@link #fetch} itself; with nothing,
   * if a step has dropped a result meanwhile.
   */
  public byte[] answer(byte[] request, LongFunction<byte[]> stock) {
    if (request[0] == STOCK) {
      return stock.apply(ByteBuffer.wrap(request).getLong(1));
    }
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
        .filter(Offer::lasting)
        .forEach(
            each ->
                sources.putIfAbsent(
                    new Key(each.stage, each.task), handover.executors().get(giver)));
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
