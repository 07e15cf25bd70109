package tessera.engine.checkpoint;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.engine.exchange.Seat;
import tessera.engine.port.Scheduler;
import tessera.engine.step.Snapshot;
import tessera.engine.task.Scope;
import tessera.engine.task.TaskQueue;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.EpochMessage.PieceReport;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Payload;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Wire;

/**
 * One worker's part in an epoch's checkpoints: it writes its piece in the background, and reports
 * once its whole subtree has. A write that no spare holder can take is tried again until it works
 * or the epoch ends, with the one snapshot still pinned. Lives on the loop.
 */
public final class Saver {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Its own scope, so that a recovery need not wait for a slow disk. */
  private final Scope scope;

  private final Seat seat;
  private final Scheduler scheduler;
  private final Copies copies;
  private final Spares spares;
  private final TaskQueue packing;
  private final List<byte[]> reports = new ArrayList<>();
  private int reporters;
  private volatile String problem = "";

  public Saver(Seat seat, PieceStore store, Scheduler scheduler, Consumer<Failure> onFailure) {
    this.seat = seat;
    this.scheduler = scheduler;
    scope = new Scope(scheduler, onFailure);
    copies = new Copies(scope, seat, store);
    spares =
        new Spares(seat.plan(), seat.self(), seat.plan().spec().savesOnWorkers(), scope::nowNanos);
    packing = new TaskQueue(scope, "pack", seat.member().lanes());
  }

  /** Connects to the holders ahead of the first checkpoint. */
  public void warm() {
    Holders holders = spares.usual();
    Stream.concat(holders.copies().stream(), holders.striped().stream())
        .distinct()
        .filter(holder -> holder > seat.self())
        .forEach(seat.streams()::warm);
  }

  /** Why the checkpoint in flight is delayed, or empty. */
  public String problem() {
    return problem;
  }

  /**
   * From any thread: saves the snapshots, and releases them.
   *
   * @param replaceable whether they could be computed again. If not they are never striped, since a
   *     third lost disk is ten times as likely to destroy stripes as copies
   */
  public void save(long checkpoint, List<Snapshot> snapshots, boolean replaceable) {
    // A job that serves saves a little at a time, and more tasks would only delay it.
    if (replaceable && seat.member().lanes() > 1) {
      snapshots.forEach(snapshot -> packing.add(_ -> snapshot.prepare()));
    }
    scope.start(
        "save",
        () -> {
          PieceReport report =
              writeUntilDurable(new PieceName(checkpoint, seat.self()), replaceable, snapshots);
          snapshots.forEach(Snapshot::release);
          byte[] encoded = Wire.encode(PieceReport.class, report);
          scope.post(() -> received(new EpochMessage.Saved(checkpoint, List.of(encoded))));
        });
  }

  /**
   * From a step's task: writes this worker's piece of another dataset, and returns once it is
   * durable. It goes to the workers' disks as whole copies, wherever the job's checkpoints go.
   */
  public PieceReport writeOnWorkers(long dataset, List<Snapshot> segments) throws IOException {
    Spares holders =
        new Spares(seat.plan(), seat.self(), /* workersDisks= */ true, scope::nowNanos);
    PieceWriter.Context context =
        new PieceWriter.Context(
            scope, scheduler, seat.plan(), dataset, copies, holders, why -> problem = why);
    PieceName piece = new PieceName(dataset, seat.self());
    return new PieceWriter(context, piece, /* mayStripe= */ false, /* restarts= */ 0)
        .write(segments)
        .orElseThrow();
  }

  /** Takes the report of a child's subtree, or this worker's own. */
  public void received(EpochMessage.Saved saved) {
    reports.addAll(saved.reports());
    if (++reporters > seat.children().length) {
      seat.streams()
          .send(seat.parent(), new EpochMessage.Saved(saved.checkpoint(), List.copyOf(reports)));
      reports.clear();
      reporters = 0;
    }
  }

  public void received(int writer, EpochMessage.Append append, Payload bytes) {
    copies.received(writer, append, bytes);
  }

  public void received(EpochMessage.Appended appended) {
    copies.received(appended);
  }

  /** Stops writing. Nothing may be received afterwards. */
  public void close() {
    scope.abort();
    var _ = scope.ended().thenRun(() -> scheduler.start("discard", copies::discardUnfinished));
  }

  private PieceReport writeUntilDurable(
      PieceName piece, boolean mayStripe, List<Snapshot> snapshots) {
    PieceWriter.Context context =
        new PieceWriter.Context(
            scope, scheduler, seat.plan(), seat.plan().job(), copies, spares, why -> problem = why);
    for (int restarts = 0; ; restarts++) {
      try {
        Optional<PieceReport> report =
            new PieceWriter(context, piece, mayStripe, restarts).write(snapshots);
        if (report.isPresent()) {
          problem = "";
          return report.get();
        }
      } catch (IOException | UncheckedIOException e) {
        problem = String.valueOf(e.getMessage());
        scope.sleep(RETRY_DELAY);
      }
    }
  }
}
