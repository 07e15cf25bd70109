package tessera.graph.load;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.core.stage.ResultCopies;
import tessera.core.stage.ResultCopies.Offer;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.step.Handover;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Wire;

/**
 * Ahead of a move, brings a worker the partitions that it is to adopt, and its share of what
 * leaving workers hold.
 */
final class Adoption {
  /**
   * What a giver holds.
   *
   * @param byPartition the stages whose tasks are partitions: their rows, or their files
   * @param ready whether it has written the files for the move that was asked about
   */
  private record Stock(List<Offer> results, List<Long> byPartition, boolean ready) {}

  /** See {@link Stock}. */
  final Set<Long> byPartition = new ConcurrentSkipListSet<>();

  /** The one of those that has files. */
  volatile long filesStage;

  private final Set<Long> readyMoves = new ConcurrentSkipListSet<>();
  private final ResultCopies copies;

  Adoption(StageRunner runner) {
    copies = new ResultCopies(runner);
  }

  /**
   * Called once this worker has written the files that it gives.
   *
   * @param usedByRounds whether rounds read a result, other than a partition, from a worker
   */
  void fetch(Handover handover, BiPredicate<Offer, Integer> usedByRounds, TaskThreads threads)
      throws IOException {
    copies.begin(handover);
    readyMoves.add(moveOf(handover));
    int[] givers = handover.givers();
    threads.forEach(
        givers.length, (thread, item) -> fetch(handover, givers[item], usedByRounds, thread));
  }

  void await(BooleanSupplier condition, TaskThreads threads) throws IOException {
    threads.forEach(
        1,
        (thread, _) -> {
          while (!condition.getAsBoolean()) {
            copies.pause(thread);
          }
        });
  }

  /** After rounds: the same move may be planned again, when its files are gone. */
  void forgetMoves() {
    readyMoves.removeIf(move -> move < 0);
  }

  /** A request is a move, to ask for the stock, or else one of {@link ResultCopies}. */
  byte[] answer(byte[] request) {
    return copies.answer(
        request,
        move -> {
          boolean ready = readyMoves.contains(move);
          return Wire.encode(
              Stock.class,
              new Stock(ready ? copies.offers() : List.of(), List.copyOf(byPartition), ready));
        });
  }

  private void fetch(
      Handover handover, int giver, BiPredicate<Offer, Integer> usedByRounds, TaskThread thread) {
    Stock stock = stockOf(giver, moveOf(handover), thread);
    byPartition.addAll(stock.byPartition);
    Predicate<Offer> isPartition = each -> byPartition.contains(each.stage());
    Set<Integer> withFiles =
        stock.results.stream()
            .filter(each -> each.stage() == filesStage)
            .map(Offer::task)
            .collect(Collectors.toSet());
    List<Offer> partitions =
        stock.results.stream()
            .filter(each -> isPartition.test(each) && each.task() < handover.nextOwners().length)
            .filter(each -> handover.nextOwners()[each.task()] == handover.worker())
            .filter(each -> each.stage() == filesStage || !withFiles.contains(each.task()))
            .toList();
    copies.fetch(handover, giver, partitions, thread);
    IntPredicate share = handover.shareOf(giver);
    List<Offer> others =
        stock.results.stream()
            .filter(each -> share.test(each.task()))
            .filter(isPartition.negate())
            .filter(
                each ->
                    handover.loaded()
                        ? usedByRounds.test(each, giver)
                        : !handover.isSpare() || each.lasting())
            .toList();
    copies.fetch(handover, giver, others, thread);
  }

  private Stock stockOf(int giver, long move, TaskThread thread) {
    while (true) {
      Stock stock = Wire.decode(Stock.class, copies.askStock(giver, move, thread));
      if (stock.ready) {
        return stock;
      }
      copies.pause(thread);
    }
  }

  /** Negative if the epoch has loaded. */
  private static long moveOf(Handover handover) {
    long owners = Arrays.stream(handover.nextOwners()).asLongStream().reduce(0, Stage::hash) >>> 1;
    return handover.loaded() ? ~owners : owners;
  }
}
