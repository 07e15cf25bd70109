package tessera.core.worker.epoch;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tessera.api.Violation;
import tessera.core.shuffle.CommandTree;
import tessera.core.shuffle.EpochContext;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochMessage.Command;
import tessera.protocol.EpochMessage.Report;
import tessera.protocol.EpochMessage.Save;
import tessera.protocol.EpochMessage.StepKind;
import tessera.protocol.Frames;

/**
 * A worker's node in the command tree: it passes commands down, and combines reports on their way
 * up. {@link tessera.core.coordinator.job.Barrier} describes the protocol.
 */
final class BarrierNode {
  private final EpochContext context;

  private final int[] children;
  private final List<Report> reports = new ArrayList<>();

  /** Replaced before this worker reports, and so before any child can report on the next step. */
  private volatile CompletableFuture<List<Report>> allReports = new CompletableFuture<>();

  BarrierNode(EpochContext context) {
    this.context = context;

    children = context.children();
  }

  /** On the event loop. */
  void passDown(EpochMessage message) {
    for (int child : children) {
      context.streams().send(child, partFor(child, message));
    }
  }

  /** On the event loop. */
  void received(Report report) {
    reports.add(report);
    if (reports.size() == children.length) {
      allReports.complete(List.copyOf(reports));
      reports.clear();
    }
  }

  /** From a task: waits for every child's report, and sends them up as one with this worker's. */
  void passUp(Report own, Function<List<byte[]>, byte[]> combiner) {
    Report all =
        children.length == 0 ? own : combine(own, context.scope().await(allReports), combiner);
    allReports = new CompletableFuture<>();
    Frames.checkSize("a round's aggregates and replies", all.report().length);
    context.scope().post(() -> context.streams().send(context.parent(), all));
  }

  /** Leaves out what is meant only for workers in other subtrees. */
  private EpochMessage partFor(int child, EpochMessage message) {
    CommandTree tree = CommandTree.of(context.plan());
    return switch (message) {
      case Command(long step, int columns, StepKind kind, int input, byte[] common, var own) ->
          new Command(step, columns, kind, input, common, tree.within(child, own));
      case EpochMessage.RestoreEarly(var own) ->
          new EpochMessage.RestoreEarly(tree.within(child, own));
      case Save save ->
          new Save(
              save.checkpoint(),
              save.fork(),
              tree.within(child, save.rewrites()),
              tree.within(child, save.earlier()),
              save.laggards());
      default -> message;
    };
  }

  private static Report combine(
      Report own, List<Report> others, Function<List<byte[]>, byte[]> combiner) {
    List<byte[]> reports = new ArrayList<>(List.of(own.report()));
    Report slower = own;
    long bytesSent = own.bytesSent();
    long readBytes = own.remoteReadBytes();
    for (Report child : others) {
      if (child.step() != own.step()) {
        throw new Violation("a report on step " + child.step() + " came in step " + own.step());
      }
      reports.add(child.report());
      slower = child.computeMicros() > slower.computeMicros() ? child : slower;
      bytesSent += child.bytesSent();
      readBytes += child.remoteReadBytes();
    }
    return new Report(
        own.step(),
        combiner.apply(reports),
        bytesSent,
        readBytes,
        slower.slowest(),
        slower.computeMicros(),
        slower.exchangeMicros());
  }
}
