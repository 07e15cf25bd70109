package tessera.engine.round;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;
import tessera.engine.exchange.Tree;
import tessera.engine.transport.Streams;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.EpochMessage.Report;
import tessera.engine.wire.Plan;

/** One worker's place in the barrier: it passes orders down, and gathers reports. On the loop. */
final class Subtree {
  private final Streams streams;
  private final Tree tree;
  private final int self;
  private final int[] children;
  private final List<Report> reports = new ArrayList<>();
  private @Nullable CompletableFuture<List<Report>> waiter;

  Subtree(Streams streams, Plan plan, int self) {
    this.streams = streams;
    this.self = self;
    tree = Tree.of(plan);
    children = tree.childrenOf(self);
  }

  void passDown(EpochMessage message) {
    for (int child : children) {
      streams.send(
          child,
          switch (message) {
            case EpochMessage.Order(
                    long step,
                    int columns,
                    var work,
                    int input,
                    byte[] common,
                    var own) ->
                new EpochMessage.Order(step, columns, work, input, common, tree.within(child, own));
            case EpochMessage.Save(long checkpoint, var renewals) ->
                new EpochMessage.Save(checkpoint, tree.within(child, renewals));
            default -> message;
          });
    }
  }

  void received(Report report) {
    reports.add(report);
    handOver();
  }

  /** Completes the future once every child has reported on the present step. */
  void gather(CompletableFuture<List<Report>> all) {
    waiter = all;
    handOver();
  }

  void passUp(Report report) {
    streams.send(tree.parentOf(self), report);
  }

  /** Adds a child's report to this worker's. On a task. */
  static Report combine(Report own, Report child, BinaryOperator<byte[]> combiner) {
    if (child.step() != own.step()) {
      throw new Violation("a report on step " + child.step() + " came in step " + own.step());
    }
    Report slower = child.computeMicros() > own.computeMicros() ? child : own;
    return new Report(
        own.step(),
        combiner.apply(own.report(), child.report()),
        own.bytesSent() + child.bytesSent(),
        slower.computeMicros(),
        slower.exchangeMicros());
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
}
