package tessera.graph.load;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import tessera.core.stage.Result;
import tessera.core.stage.ResultCopies;
import tessera.core.stage.ResultCopies.Offer;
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
  /** What a giver holds, and its {@link #rowsStage}. */
  private record Stock(List<Offer> results, Optional<Long> rowsStage) {}

  /** The stage whose results are the partitions' rows, as the graph is cut now. */
  volatile Optional<Long> rowsStage = Optional.empty();

  private final StageRunner runner;
  private final ResultCopies copies;

  Adoption(StageRunner runner) {
    this.runner = runner;
    copies = new ResultCopies(runner);
  }

  /** A partition's rows, if they are on this worker. */
  Optional<Result> rowsOf(int partition) {
    return rowsStage.flatMap(stage -> runner.result(stage, partition));
  }

  /**
   * In a load, givers go on with their tasks, so this asks again until it finds nothing new.
   *
   * @param usedByRounds whether rounds read a result, other than a partition, from a worker
   */
  void fetch(Handover handover, BiPredicate<Offer, Integer> usedByRounds, TaskThreads threads)
      throws IOException {
    int[] givers = handover.givers();
    threads.forEach(
        givers.length,
        (thread, item) -> {
          boolean found = true;
          while (found) {
            found = fetch(handover, givers[item], usedByRounds, thread) && !handover.isSpare();
          }
        });
  }

  /** Fetches whenever the load has got further here, since it then has on the givers too. */
  void keepFetching(
      Handover handover,
      BiPredicate<Offer, Integer> usedByRounds,
      BooleanSupplier over,
      TaskThreads threads)
      throws IOException {
    do {
      long seen = copies.changes();
      fetch(handover, usedByRounds, threads);
      threads.forEach(
          1,
          (thread, _) -> {
            while (!over.getAsBoolean() && copies.changes() == seen) {
              copies.pause(thread);
            }
          });
    } while (!over.getAsBoolean());
  }

  byte[] answer(byte[] request) {
    return copies.answer(
        request, () -> Wire.encode(Stock.class, new Stock(copies.offers(), rowsStage)));
  }

  /** Returns whether it has copied anything. */
  private boolean fetch(
      Handover handover, int giver, BiPredicate<Offer, Integer> usedByRounds, TaskThread thread) {
    Stock stock = Wire.decode(Stock.class, copies.askStock(giver, thread));
    // Until then the giver may still know the graph as an earlier epoch cut it.
    if (handover.loaded() && stock.rowsStage.isPresent()) {
      rowsStage = stock.rowsStage;
    }
    Predicate<Offer> isPartition = each -> stock.rowsStage.equals(Optional.of(each.stage()));
    List<Offer> partitions =
        stock.results.stream()
            .filter(each -> isPartition.test(each) && each.task() < handover.nextOwners().length)
            .filter(each -> handover.nextOwners()[each.task()] == handover.worker())
            .toList();
    boolean found = copies.fetch(handover, giver, partitions, thread);
    IntPredicate share = handover.shareOf(giver);
    List<Offer> others =
        stock.results.stream()
            .filter(each -> share.test(each.task()))
            .filter(isPartition.negate())
            // In a load a giver holds far more than it has time to send.
            .filter(each -> handover.loaded() || (each.needed() && each.stored().isEmpty()))
            .filter(
                each ->
                    handover.loaded()
                        ? usedByRounds.test(each, giver)
                        : !handover.isSpare() || each.needsSpare(handover))
            .toList();
    return copies.fetch(handover, giver, others, thread) || found;
  }
}
