package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Step;

/**
 * A worker's part in {@link Command.Replicate}. A parcel has a shard's number, its count of blocks,
 * a block's index and the block.
 */
final class ReplicateStep implements Step {
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  private final Replicas.Instructions instructions;
  private final Map<Integer, Shard> shards;
  private final Map<Integer, byte[][]> arriving = new ConcurrentHashMap<>();

  ReplicateStep(Replicas.Instructions instructions, Map<Integer, Shard> shards) {
    this.instructions = instructions;
    this.shards = shards;
  }

  @Override
  public void send(Lanes lanes) throws IOException {
    List<Replicas.Copy> copies = instructions.copies();
    lanes.forEach(copies.size(), (lane, item) -> send(copies.get(item), lane));
  }

  private void send(Replicas.Copy copy, Lane lane) {
    List<byte[]> blocks = Objects.requireNonNull(shards.get(copy.shard())).blocks();
    for (int block = 0; block < blocks.size(); block++) {
      lane.parcel(copy.toWorker(), HEADER_BYTES + blocks.get(block).length)
          .putInt(copy.shard())
          .putInt(blocks.size())
          .putInt(block)
          .put(blocks.get(block));
      lane.send();
    }
  }

  @Override
  public void receive(ByteBuffer parcel) {
    int shard = parcel.getInt();
    int blocks = parcel.getInt();
    int index = parcel.getInt();
    byte[] block = new byte[parcel.remaining()];
    parcel.get(block);
    arriving.computeIfAbsent(shard, _ -> new byte[blocks][])[index] = block;
  }

  @Override
  public byte[] finish(Lanes lanes) {
    // No parcel comes for an empty shard.
    for (int shard : instructions.shards()) {
      shards.computeIfAbsent(shard, _ -> new Shard(arriving.getOrDefault(shard, new byte[0][])));
    }
    shards.keySet().retainAll(Set.copyOf(instructions.shards()));
    return new byte[0];
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return report;
  }
}
