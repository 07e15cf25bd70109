package tessera.engine.round;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.engine.checkpoint.PieceStore;
import tessera.engine.checkpoint.RestoreStep;
import tessera.engine.checkpoint.Saver;
import tessera.engine.exchange.Seat;
import tessera.engine.kernel.KernelInput;
import tessera.engine.kernel.TableShare;
import tessera.engine.port.Ports;
import tessera.engine.published.RowCollector;
import tessera.engine.step.Activity;
import tessera.engine.step.HotKey;
import tessera.engine.step.Placement;
import tessera.engine.step.Share;
import tessera.engine.step.Snapshot;
import tessera.engine.step.Step;
import tessera.engine.transport.Forwarder;
import tessera.engine.wire.EpochMessage;

/**
 * One worker's tables in one epoch, and the steps that work on them. They come in three stages: the
 * epoch's beginning brings the {@link Holdings}, loading fills their inputs, and the restore makes
 * the {@link Share} that rounds change.
 *
 * <p>Only the task that carries out orders changes anything here. Any thread may look.
 */
final class WorkerTables {
  private final Ports ports;
  private final PieceStore store;
  private final Seat seat;
  private final Saver saver;
  private final KernelInput.Nodes nodes;
  private final Placement placement;
  private final CompletableFuture<Optional<Holdings>> inherited;
  private volatile @Nullable Holdings holdings;
  private volatile @Nullable Share share;
  private Optional<RowCollector> published = Optional.empty();

  WorkerTables(
      Ports ports,
      PieceStore store,
      Seat seat,
      Saver saver,
      Forwarder requests,
      CompletableFuture<Optional<Holdings>> inherited) {
    this.ports = ports;
    this.store = store;
    this.seat = seat;
    this.saver = saver;
    nodes = new KernelInput.Nodes(requests, seat.plan().controller());
    this.inherited = inherited;
    placement = seat.plan().placement();
  }

  /** Waits for the previous epoch to let go, and keeps what this one can use. */
  void takeOver() throws IOException {
    holdings = Holdings.carriedInto(seat.plan(), seat.scope().await(inherited), ports);
    inputs().forEach(input -> input.connect(nodes));
  }

  /** What the next epoch may inherit, once no task of this one or an earlier can touch it. */
  CompletableFuture<Optional<Holdings>> bequest() {
    return seat.scope()
        .ended()
        .thenCombine(inherited, (_, earlier) -> Optional.ofNullable(holdings).or(() -> earlier));
  }

  Step stepFor(EpochMessage.Order order) throws IOException {
    byte[] own = order.own().getOrDefault(seat.self(), new byte[0]);
    return switch (order.work()) {
      case LOAD -> inputs().get(order.input()).step(placement, seat.self(), order.common(), own);
      case RESTORE -> new RestoreStep(seat, store, emptyShare(), own);
      case ROUND, QUIET_ROUND -> share().round(order.common(), own);
      case FIND_SCHEMA -> published.orElseThrow().schemaStep();
      case WRITE_TABLE -> published.orElseThrow().writeStep(order.common(), saver);
    };
  }

  /** What the worker is doing in a step that cannot say so itself. */
  Activity activityFor(EpochMessage.Order order) {
    return Activity.of(
        switch (order.work()) {
          case LOAD -> "loading " + inputs().get(order.input()).name();
          case RESTORE -> "restoring";
          case ROUND, QUIET_ROUND -> "starting";
          case FIND_SCHEMA, WRITE_TABLE -> "publishing";
        });
  }

  byte[] answer(byte[] question) {
    return share().answer(question);
  }

  /** Renewals go first: their positions are in the chains as the last checkpoint left them. */
  List<Snapshot> snapshotsFor(EpochMessage.Save save) {
    List<Snapshot> snapshots = new ArrayList<>();
    for (EpochMessage.Renewal renewal : save.renewals().getOrDefault(seat.self(), List.of())) {
      snapshots.add(share().renew(renewal.table(), renewal.partition(), renewal.position()));
    }
    snapshots.addAll(share().snapshot());
    return snapshots;
  }

  /** Whether the tables could be computed again, as they hold nothing from outside clients. */
  boolean areReplaceable() {
    return Objects.requireNonNull(holdings).job().allServices().isEmpty();
  }

  /** The bytes that each table holds here, roughly, by name. */
  Map<String, Long> bytes() {
    Map<String, Long> bytes = new TreeMap<>();
    Optional.ofNullable(share).map(Share::bytes).ifPresent(bytes::putAll);
    inputs().forEach(input -> bytes.merge(input.name(), input.bytes(), Long::sum));
    return bytes;
  }

  /** The keys that this worker updates most, directly and through input tables. */
  Stream<HotKey> hotKeys() {
    return Stream.concat(
        Stream.ofNullable(share).flatMap(changing -> changing.hotKeys().stream()),
        inputs().stream().flatMap(input -> input.hotKeys().stream()));
  }

  private Share emptyShare() {
    Holdings held = Objects.requireNonNull(holdings);
    if (!held.inputs().isEmpty()) {
      // Loading is over.
      ports.scheduler().releaseMemory();
    }
    published = held.job().published().map(_ -> new RowCollector(seat, ports.output()));
    share =
        new TableShare(
            held.job(), placement, seat.self(), held.inputs(), held.written(), published, ports);
    return share();
  }

  private List<KernelInput> inputs() {
    Holdings held = holdings;
    return held == null ? List.of() : held.inputs();
  }

  private Share share() {
    return Objects.requireNonNull(share, "no tables before the restore");
  }
}
