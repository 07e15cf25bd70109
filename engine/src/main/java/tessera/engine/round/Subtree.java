package tessera.engine.round;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;
import tessera.engine.exchange.Seat;
import tessera.engine.exchange.Tree;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.EpochMessage.Order;
import tessera.engine.wire.EpochMessage.Report;
import tessera.engine.wire.EpochMessage.Save;
import tessera.engine.wire.Frames;

/** One worker's place in the barrier: it passes orders down, and gathers reports. */
final class Subtree {
  private final Seat seat;
  private final Tree tree;
  private final int[] children;
  private final List<Report> reports = new ArrayList<>();
  private @Nullable CompletableFuture<List<Report>> waiter;

  Subtree(Seat seat) {
    this.seat = seat;
    tree = Tree.of(seat.plan());
    children = seat.children();
  }

  /** On the loop. */
  void passDown(EpochMessage message) {
    for (int child : children) {
      seat.streams().send(child, partFor(child, message));
    }
  }

  /** On the loop. */
  void received(Report report) {
    reports.add(report);
    handOver();
  }

  /** From a task: waits for every child's report, and sends them up as one with this worker's. */
  void passUp(Report own, BinaryOperator<byte[]> combiner) {
    List<Report> gathered = children.length == 0 ? List.of() : seat.scope().call(this::gather);
    Report all = gathered.stream().reduce(own, (sum, child) -> combine(sum, child, combiner));
    Frames.checkSize("a round's aggregates and replies", all.report().length);
    seat.scope().post(() -> seat.streams().send(seat.parent(), all));
  }

  /** Leaves out what is meant only for workers in other subtrees. */
  private EpochMessage partFor(int child, EpochMessage message) {
    return switch (message) {
      case Order order ->
          new Order(
              order.step(),
              order.columns(),
              order.work(),
              order.input(),
              order.common(),
              tree.within(child, order.own()));
      case Save save -> new Save(save.checkpoint(), tree.within(child, save.renewals()));
      default -> message;
    };
  }

  private void gather(CompletableFuture<List<Report>> all) {
    waiter = all;
    handOver();
  }

  private void handOver() {
    if (waiter != null && reports.size() == children.length) {
      CompletableFuture<List<Report>> all = waiter;
      List<Report> gathered = List.copyOf(reports);
      waiter = null;
      reports.clear();
      all.complete(gathered);
    }
  }

  private static Report combine(Report own, Report child, BinaryOperator<byte[]> combiner) {
    if (child.step() != own.step()) {
      throw new Violation("a report on step " + child.step() + " came in step " + own.step());
    }
    Report slower = child.computeMicros() > own.computeMicros() ? child : own;
    return new Report(
        own.step(),
        combiner.apply(own.report(), child.report()),
        own.bytesSent() + child.bytesSent(),
        own.remoteReadBytes() + child.remoteReadBytes(),
        slower.slowest(),
        slower.computeMicros(),
        slower.exchangeMicros());
  }
}
