package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;

/**
 * A worker's part in {@link DictionaryCommand.Replicate}. A message has a shard's number, its count
 * of blocks, a block's index and the block.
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
  public void send(TaskThreads threads) throws IOException {
    List<Replicas.Copy> copies = instructions.copies();
    threads.forEach(copies.size(), (thread, item) -> send(copies.get(item), thread));
  }

  private void send(Replicas.Copy copy, TaskThread thread) {
    List<byte[]> blocks = Objects.requireNonNull(shards.get(copy.shard())).blocks();
    for (int block = 0; block < blocks.size(); block++) {
      thread
          .message(copy.toWorker(), HEADER_BYTES + blocks.get(block).length)
          .putInt(copy.shard())
          .putInt(blocks.size())
          .putInt(block)
          .put(blocks.get(block));
      thread.send();
    }
  }

  @Override
  public void receive(ByteBuffer message) {
    int shard = message.getInt();
    int blocks = message.getInt();
    int index = message.getInt();
    byte[] block = new byte[message.remaining()];
    message.get(block);
    arriving.computeIfAbsent(shard, _ -> new byte[blocks][])[index] = block;
  }

  @Override
  public byte[] finish(TaskThreads threads) {
    // No message comes for an empty shard.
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
