package tessera.core.stage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tessera.core.input.LocalFile;
import tessera.core.step.Handover;
import tessera.core.step.TaskThread;
import tessera.protocol.Wire;

/**
 * Copies whole results to a worker ahead of a move, or as spares, beside any steps. They come from
 * the job's store if they are there, since a giver may be slow, or about to go, and has many
 * takers. The next epoch finds the copies when it asks what the workers hold.
 */
public final class ResultCopies {
  /** A copy is only a convenience, so it may take at most this fraction of a disk's free space. */
  private static final int DISK_FRACTION = 4;

  /** The end of an epoch throws away what has come of a portion. */
  private static final long PORTION_BYTES = 16 << 20;

  private static final Duration POLL = Duration.ofMillis(20);

  /** Begins a request for the stock. No {@link Request} begins so. */
  private static final byte STOCK = -1;

  /**
   * A result that a worker holds.
   *
   * @param needed whether no later stage has yet taken the place of its own
   * @param made whether the worker made it
   * @param source the executor from which it was copied, if that was its only holder
   * @param stored its file in the store, if that is whole
   */
  public record Offer(
      long stage,
      int task,
      long bytes,
      boolean needed,
      boolean made,
      Optional<String> source,
      Optional<String> stored) {
    /** A copy needs one only once it has outlived its source, or copies would multiply. */
    public boolean needsSpare(Handover handover) {
      return made || source.filter(each -> !handover.executors().contains(each)).isPresent();
    }
  }

  private record Key(long stage, int task) {}

  private final StageRunner runner;
  private final Results results;

  /** The executor from which each spare result was copied. */
  private final Map<Key, String> sources = new ConcurrentHashMap<>();

  public ResultCopies(StageRunner runner) {
    this.runner = runner;
    results = runner.results;
  }

  public List<Offer> offers() {
    synchronized (results) {
      return results.holdings(Stages.NOBODY).stream()
          .map(held -> offerOf(held.stage(), held.task()))
          .toList();
    }
  }

  /** Of a result that is here. */
  public Offer offerOf(long stage, int task) {
    Result result = results.get(stage, task);
    List<Block> blocks = result.blocks();
    return new Offer(
        stage,
        task,
        result.bytes(),
        !results.isSuperseded(stage),
        result.nanos > 0,
        Optional.ofNullable(sources.get(new Key(stage, task))),
        runner.store.flatMap(store -> store.locationOf(stage, task, blocks)));
  }

  /** Copies another worker's result from the store if need be, and says whether it is here now. */
  public boolean download(Offer offer, TaskThread thread) {
    if (results.find(offer.stage, offer.task).isEmpty()) {
      runner.store.ifPresent(store -> store.downloadBesideSteps(ifRoomFor(List.of(offer)), thread));
    }
    return results.find(offer.stage, offer.task).isPresent();
  }

  /** Asks a giver what it has. */
  public byte[] askStock(int giver, TaskThread thread) {
    return thread.await(thread.ask(giver, new byte[] {STOCK}));
  }

  /** See {@link Results#changes}. */
  public long changes() {
    return results.changes();
  }

  /** Waits a little. */
  public void pause(TaskThread thread) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    runner.files.environment().orElseThrow().scheduler().schedule(POLL, () -> over.complete(true));
    thread.await(over);
  }

  /**
   * Answers {@link #askStock} from a supplier, and {@link #fetch} itself; with nothing, if a step
   * has dropped a result meanwhile.
   */
  public byte[] answer(byte[] request, Supplier<byte[]> stock) {
    if (request[0] == STOCK) {
      return stock.get();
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

  /** Copies those of a giver's results that this worker lacks, and says whether it has any now. */
  public boolean fetch(Handover handover, int giver, List<Offer> wanted, TaskThread thread) {
    Predicate<Offer> lacking = each -> results.find(each.stage, each.task).isEmpty();
    List<Offer> lacked = wanted.stream().filter(lacking).toList();
    var machine = handover.placement().machines().get(handover.worker());
    Transfer transfer = new Transfer(thread, handover.worker(), machine);
    wanted.stream()
        .filter(each -> each.needsSpare(handover))
        .forEach(
            each ->
                sources.putIfAbsent(
                    new Key(each.stage, each.task), handover.executors().get(giver)));
    runner.store.ifPresent(store -> store.downloadBesideSteps(ifRoomFor(lacked), thread));
    for (List<Offer> portion : inPortions(ifRoomFor(lacked.stream().filter(lacking).toList()))) {
      portion.stream()
          .collect(Collectors.groupingBy(Offer::stage, TreeMap::new, Collectors.toList()))
          .forEach((stage, offers) -> copy(stage, offers, giver, transfer));
    }
    return !lacked.stream().allMatch(lacking);
  }

  /** A task's result and its side result go together, since it is repeated if either is lost. */
  private static List<List<Offer>> inPortions(List<Offer> offers) {
    List<List<Offer>> portions = new ArrayList<>();
    long bytes = PORTION_BYTES;
    for (Offer each : offers.stream().sorted(Comparator.comparingInt(Offer::task)).toList()) {
      if (bytes >= PORTION_BYTES) {
        portions.add(new ArrayList<>());
        bytes = 0;
      }
      portions.getLast().add(each);
      bytes += each.bytes;
    }
    return portions;
  }

  private List<Offer> ifRoomFor(List<Offer> offers) {
    long bytes = offers.stream().mapToLong(Offer::bytes).sum();
    return bytes > runner.files.freeBytes() / DISK_FRACTION ? List.of() : offers;
  }

  private void copy(long stage, List<Offer> offers, int giver, Transfer transfer) {
    var tasks = new TreeMap<>(Map.of(giver, offers.stream().mapToInt(Offer::task).toArray()));
    LocalFile file = results.beginCopying(stage);
    try {
      results.adopt(stage, transfer.fetch(stage, tasks, new Request.Whole(), file), file);
    } catch (Handover.Withdrawn _) {
      // Nobody needs them any more.
    } finally {
      results.endCopying(file);
    }
  }
}
