package tessera.engine.exchange;

import java.io.IOException;
import java.util.function.IntFunction;
import tessera.engine.step.Lanes;
import tessera.engine.step.Step;
import tessera.engine.task.Scope;
import tessera.engine.transport.Streams;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Plan;

/**
 * Carries one worker's parcels through the steps of one epoch, each step on the grid that its order
 * names: the plan's, or where that is direct, perhaps a square one over the same connections.
 */
public final class Exchange {
  /**
   * The bytes of parcels that a worker sent of its own in a step, and of batches that it took in.
   *
   * @param readNanos how long its own work stood waiting for remote reads
   */
  public record Traffic(long bytesSent, long bytesReceived, long readNanos) {}

  /** Told, on the step's task, that its own sending is over. */
  @FunctionalInterface
  public interface Sent {
    /** Returns false only if every worker's sending is over, and none sent a parcel. */
    boolean mayHaveParcels(boolean own);
  }

  private final Streams streams;
  private final int self;
  private final Mesh planned;
  private final IntFunction<Mesh> meshOfWidth;
  private final StepLanes lanes;

  public Exchange(Scope scope, Streams streams, Questions questions, Plan plan, int self) {
    this.streams = streams;
    this.self = self;
    Grid grid = Grid.of(plan);
    planned = new Mesh(scope, streams, plan, grid, self);
    Mesh square =
        grid.columns() == 1
            ? new Mesh(scope, streams, plan, Grid.square(grid.workers()), self)
            : planned;
    meshOfWidth = columns -> columns == grid.columns() ? planned : square;
    lanes = new StepLanes(scope, questions, self, plan.members().get(self).lanes());
  }

  public Lanes lanes() {
    return lanes;
  }

  /** On the loop: connects to the neighbours. Of each pair, only the lower dials. */
  public void warm() {
    planned.neighbours().filter(other -> other > self).forEach(streams::warm);
  }

  public void received(int source, EpochMessage.Batch header, Payload batch) {
    meshOfWidth.apply(header.columns()).received(source, header, batch);
  }

  public void received(int source, EpochMessage.Credit credit) {
    meshOfWidth.apply(credit.columns()).received(source, credit);
  }

  /** From a task: has the step send, and returns once it has received every parcel. */
  public Traffic run(EpochMessage.Order order, Step step, Sent sent) throws IOException {
    return meshOfWidth.apply(order.columns()).run(order.step(), step, lanes, sent);
  }
}
