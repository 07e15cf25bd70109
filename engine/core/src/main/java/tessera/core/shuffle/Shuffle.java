package tessera.core.shuffle;

import tessera.core.step.Step;
import tessera.protocol.EpochMessage;
import tessera.protocol.Payload;

/**
 * Carries one worker's messages through the steps of one epoch. Each step's messages take the grid
 * that its command names: the plan's, or where that is direct, perhaps a square one over the same
 * connections.
 */
public final class Shuffle {
  private final EpochContext context;
  private final GridChannels planned;
  private final GridChannels square;
  private final StepThreads threads;

  public Shuffle(EpochContext context, RemoteReads remoteReads) {
    this.context = context;
    Grid grid = Grid.of(context.plan());
    planned = new GridChannels(context, grid);
    square = grid.isDirect() ? new GridChannels(context, Grid.square(grid.workers())) : planned;
    threads = new StepThreads(context, remoteReads);
  }

  /** On the event loop: connects to the neighbours. Of each pair, only the lower dials. */
  public void warm() {
    context.streams().sparePaths().reset();
    planned.neighbours().filter(other -> other > context.self()).forEach(context.streams()::warm);
  }

  /**
   * From a task: makes ready for a step to send, and starts handing it what arrives.
   *
   * @param uncommanded how many steps of this epoch, up to this one, have had no command of their
   *     own
   */
  public StepShuffle begin(EpochMessage.Command command, long uncommanded, Step step) {
    return new StepShuffle(
        context, channelsOfWidth(command.columns()), threads, command.step() + uncommanded, step);
  }

  public void received(int source, EpochMessage.Batch header, Payload batch) {
    channelsOfWidth(header.columns()).inputs[header.hop()].received(source, header, batch);
  }

  public void received(int source, EpochMessage.Credit credit) {
    channelsOfWidth(credit.columns()).outputs[source].credit(credit.bytes());
  }

  private GridChannels channelsOfWidth(int columns) {
    return columns == context.plan().columns() ? planned : square;
  }
}
