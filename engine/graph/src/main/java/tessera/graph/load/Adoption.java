package tessera.graph.load;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import tessera.core.stage.ResultCopies;
import tessera.core.stage.ResultCopies.Offer;
import tessera.core.stage.StageRunner;
import tessera.core.step.Handover;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.load.Loader.Command.Draft;
import tessera.protocol.Wire;

/**
 * Ahead of a move, brings a worker the built partitions that it is to adopt, and its share of what
 * leaving workers hold.
 */
final class Adoption {
  /** What a giver holds, and by which command each of its partitions was laid out. */
  private record Stock(List<Offer> results, Map<Integer, Draft> drafted) {
    boolean isPartition(Offer offer) {
      Draft draft = drafted.get(offer.task());
      return draft != null && draft.built() == offer.stage();
    }
  }

  /** By partition, for those that were laid out here, or that are being adopted. */
  final Map<Integer, Draft> drafted = new ConcurrentSkipListMap<>();

  private final ResultCopies copies;

  Adoption(StageRunner runner) {
    copies = new ResultCopies(runner);
  }

  /**
   * {@code usedByRounds} says whether rounds read a result, other than a partition, from a worker.
   */
  void fetch(Handover handover, BiPredicate<Offer, Integer> usedByRounds, TaskThreads threads)
      throws IOException {
    int[] givers = handover.givers();
    threads.forEach(
        givers.length, (thread, item) -> fetch(handover, givers[item], usedByRounds, thread));
  }

  private void fetch(
      Handover handover, int giver, BiPredicate<Offer, Integer> usedByRounds, TaskThread thread) {
    Stock stock = Wire.decode(Stock.class, thread.await(thread.ask(giver, new byte[0])));
    List<Offer> partitions =
        stock.results.stream()
            .filter(each -> stock.isPartition(each) && each.task() < handover.nextOwners().length)
            .filter(each -> handover.nextOwners()[each.task()] == handover.worker())
            .toList();
    drafted.putAll(stock.drafted);
    copies.fetch(handover, giver, partitions, thread);
    IntPredicate share = handover.shareOf(giver);
    List<Offer> others =
        stock.results.stream()
            .filter(each -> share.test(each.task()))
            .filter(each -> !stock.isPartition(each))
            .filter(each -> !handover.loaded() || usedByRounds.test(each, giver))
            .toList();
    copies.fetch(handover, giver, others, thread);
  }

  /** An empty request asks for the stock. */
  byte[] answer(byte[] request) {
    return request.length == 0
        ? Wire.encode(Stock.class, new Stock(copies.offers(), new TreeMap<>(drafted)))
        : copies.answer(request);
  }
}
