package tessera.engine.exchange;

import java.util.function.UnaryOperator;
import tessera.engine.step.Step;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.Payload;

/**
 * Carries one worker's parcels and remote reads through the steps of one epoch. Each step's parcels
 * take the grid that its order names: the plan's, or where that is direct, perhaps a square one
 * over the same connections.
 */
public final class Exchange {
  private final Seat seat;
  private final Mesh planned;
  private final Mesh square;
  private final Questions questions;
  private final StepLanes lanes;

  /** The answerer is called on tasks, with other workers' remote reads. */
  public Exchange(Seat seat, UnaryOperator<byte[]> answerer) {
    this.seat = seat;
    Grid grid = Grid.of(seat.plan());
    planned = new Mesh(seat, grid);
    square = grid.isDirect() ? new Mesh(seat, Grid.square(grid.workers())) : planned;
    questions = new Questions(seat, answerer);
    lanes = new StepLanes(seat, questions);
  }

  /** On the loop: connects to the neighbours. Of each pair, only the lower dials. */
  public void warm() {
    planned.neighbours().filter(other -> other > seat.self()).forEach(seat.streams()::warm);
  }

  /** From a task: makes ready for a step to send, and starts handing it what arrives. */
  public Transfer begin(EpochMessage.Order order, Step step) {
    return Transfer.begin(seat, meshOfWidth(order.columns()), lanes, order.step(), step);
  }

  /** The bytes of remote reads, both questions and answers, that came since the last call. */
  public long takeReadBytes() {
    return questions.takeBytesReceived();
  }

  public void received(int source, EpochMessage.Batch header, Payload batch) {
    meshOfWidth(header.columns()).received(source, header, batch);
  }

  public void received(int source, EpochMessage.Credit credit) {
    meshOfWidth(credit.columns()).received(source, credit);
  }

  public void received(EpochMessage.Question question) {
    questions.received(question);
  }

  public void received(EpochMessage.Response response) {
    questions.received(response);
  }

  private Mesh meshOfWidth(int columns) {
    return columns == seat.plan().columns() ? planned : square;
  }
}
