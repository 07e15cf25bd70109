package tessera.engine.round;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import tessera.engine.checkpoint.PieceStore;
import tessera.engine.checkpoint.Saver;
import tessera.engine.exchange.Exchange;
import tessera.engine.exchange.Seat;
import tessera.engine.exchange.StorageNeighbours;
import tessera.engine.exchange.Transfer;
import tessera.engine.port.FileStore;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Ports;
import tessera.engine.step.Activity;
import tessera.engine.step.Step;
import tessera.engine.task.Scope;
import tessera.engine.task.TaskQueue;
import tessera.engine.transport.Forwarder;
import tessera.engine.transport.Peers;
import tessera.engine.transport.Streams;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.EpochMessage.Report;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Plan;

/**
 * One worker in one epoch of one job. Messages arrive on the loop; what they order runs on one task
 * after another, so a snapshot falls exactly between two steps.
 */
public final class WorkerEpoch {
  private final FileStore files;
  private final Seat seat;
  private final TaskQueue orders;
  private final Subtree subtree;
  private final Poll poll;
  private final WorkerTables tables;
  private final Exchange exchange;
  private final Saver saver;
  private final Vitals vitals;

  /**
   * Makes ready for the epoch's first envelope.
   *
   * @param inherited what the previous epoch held, once it has let go
   */
  public WorkerEpoch(
      Ports ports,
      Peers peers,
      Forwarder requests,
      PieceStore store,
      Plan plan,
      long epoch,
      int self,
      CompletableFuture<Optional<Holdings>> inherited,
      Consumer<Failure> onFailure) {
    files = ports.files();
    Scope scope = new Scope(ports.scheduler(), onFailure);
    seat = new Seat(scope, new Streams(peers, plan, epoch, self, this::receive), plan, self);
    orders = new TaskQueue(scope, "step", 1);
    subtree = new Subtree(seat);
    poll = new Poll(seat);
    saver = new Saver(seat, store, ports.scheduler(), onFailure);
    tables = new WorkerTables(ports, store, seat, saver, requests, inherited);
    exchange = new Exchange(seat, tables::answer);

    vitals = new Vitals(seat, epoch, tables, ports.scheduler());
  }

  public void received(Connection from, Message.Envelope envelope, Payload payload) {
    seat.streams().received(from, envelope, payload);
  }

  public void lost(String address) {
    seat.streams().lost(address);
  }

  public void tick() {
    vitals.tick();
    seat.streams().tick();
  }

  public Message.JobProgress progress() {
    return vitals.progress(saver.problem());
  }

  /** Ends the epoch here. Returns what the next may inherit, once no task can touch it any more. */
  public CompletableFuture<Optional<Holdings>> close() {
    seat.scope().abort();
    saver.close();
    return tables.bequest();
  }

  private void receive(int sender, EpochMessage message, Payload payload) {
    switch (message) {
      case EpochMessage.Begin _ -> {
        subtree.passDown(message);
        orders.add(_ -> begin());
      }
      case EpochMessage.Order order -> {
        subtree.passDown(order);
        if (order.step() == 1) {
          // Not sooner: only now is every member sure to be in this epoch.
          exchange.warm();
          saver.warm();
        }
        orders.add(_ -> carryOut(order));
      }
      case EpochMessage.Save save -> {
        subtree.passDown(save);
        orders.add(_ -> save(save));
      }
      case EpochMessage.Probe probe -> vitals.received(sender, probe);
      case EpochMessage.Batch batch -> exchange.received(sender, batch, payload);
      case EpochMessage.Credit credit -> exchange.received(sender, credit);
      case EpochMessage.Question question -> exchange.received(question);
      case EpochMessage.Response response -> exchange.received(response);
      case EpochMessage.Vote(boolean sent) -> poll.count(sent);
      case EpochMessage.Verdict(boolean sent) -> poll.decided(sent);
      case Report report -> subtree.received(report);
      case EpochMessage.Append append -> saver.received(sender, append, payload);
      case EpochMessage.Appended appended -> saver.received(appended);
      case EpochMessage.Saved saved -> saver.received(saved);
      case EpochMessage.Greeting _ -> {}
    }
  }

  private void begin() throws IOException {
    files.keep(StorageNeighbours.of(seat.plan(), seat.self()));
    tables.takeOver();
    report(new Report(0, new byte[0], 0, 0, seat.self(), 0, 0), (own, _) -> own);
  }

  /** One step, such as a round: send, wait for every parcel, finish, and report. */
  private void carryOut(EpochMessage.Order order) throws IOException {
    long startNanos = nowNanos();
    Activity activity = tables.activityFor(order);
    vitals.began(order.step(), activity);
    Step step = tables.stepFor(order);

    vitals.doing(step, activity);
    Transfer transfer = exchange.begin(order, step);
    step.send(transfer.lanes());
    // Taken now, before the step sends on what it held as a relay.
    long bytesSent = transfer.bytesSent();
    long sentNanos = nowNanos();

    vitals.doing(Activity.EXCHANGING);
    long bytesReceived = awaitParcels(order, transfer);
    long readBytes = exchange.takeReadBytes();
    // Waiting for others' answers is not computing: it must not make this worker a straggler.
    long exchangeMicros = (nowNanos() - sentNanos + transfer.readNanos()) / 1000;

    vitals.doing(step, activity);
    byte[] result = step.finish(transfer.lanes());
    long computeMicros = (nowNanos() - startNanos) / 1000 - exchangeMicros;

    vitals.finished(
        new Message.Timing(order.step(), computeMicros, exchangeMicros, bytesReceived + readBytes));
    report(
        new Report(
            order.step(), result, bytesSent, readBytes, seat.self(), computeMicros, exchangeMicros),
        step::combine);
  }

  /** Returns the bytes that came. A round that was expected to be quiet first asks if it was. */
  private long awaitParcels(EpochMessage.Order order, Transfer transfer) throws IOException {
    boolean mayHaveParcels =
        order.work() != EpochMessage.Work.QUIET_ROUND || poll.vote(transfer.bytesSent() > 0);
    if (mayHaveParcels) {
      return transfer.complete();
    }
    transfer.closeUnused();
    return 0;
  }

  private void report(Report own, BinaryOperator<byte[]> combiner) {
    vitals.doing(Activity.NONE);
    subtree.passUp(own, combiner);
  }

  private void save(EpochMessage.Save save) {
    saver.save(save.checkpoint(), tables.snapshotsFor(save), tables.areReplaceable());
  }

  private long nowNanos() {
    return seat.scope().nowNanos();
  }
}
