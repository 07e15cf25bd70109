package tessera.core.table;

import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import tessera.api.Partitioner;
import tessera.api.State;
import tessera.protocol.Placement;
import tessera.protocol.WireException;

/** The values of a {@link State} on one worker. No other worker writes or reads them. */
public final class StateTable<T> extends OwnedTable<StatePartition<T>> {
  StateTable(State<T> state, Placement placement, int worker, KeptTables kept) {
    super(
        state,
        (Partitioner) state.keys(),
        placement,
        worker,
        partition ->
            kept.take(state.index(), partition, _ -> true, () -> new StatePartition<>(state)));
  }

  @Override
  void forEachPlace(int partition, IntConsumer visitor) {}

  @Override
  public void receive(ShuffleMessages.Kind kind, ByteBuffer message) {
    throw new WireException("a partition's own state takes no messages");
  }

  @Override
  public byte[] answer(ByteBuffer question) {
    throw new WireException("a partition's own state has no remote reads");
  }
}
