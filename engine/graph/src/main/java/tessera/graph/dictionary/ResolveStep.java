package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;

/**
 * A worker's part in {@link DictionaryCommand.Resolve}. A message has the numbers of an encoder and
 * of its request, and then the ranks.
 *
 * @param splits gets each split that was read, once it is complete
 */
record ResolveStep(CollectStep collected, ShardLayout layout, Map<Integer, EncodedEdges> splits)
    implements Step {
  @Override
  public void send(TaskThreads threads) throws IOException {
    threads.forEach(
        threads.count(),
        (thread, _) -> collected.reply((request, ranks) -> reply(request, ranks, thread)));
  }

  private static void reply(KeyRouter.Header request, int[] ranks, TaskThread thread) {
    ByteBuffer message = thread.message(request.worker(), Integer.BYTES * (2 + ranks.length));
    message.putInt(request.encoder()).putInt(request.request()).asIntBuffer().put(ranks);
    message.position(message.position() + Integer.BYTES * ranks.length);
    thread.send();
  }

  @Override
  public void receive(ByteBuffer message) {
    Encoder encoder = collected.encoding().encoders().get(message.getInt());
    int request = message.getInt();
    int[] ranks = new int[message.remaining() / Integer.BYTES];
    message.asIntBuffer().get(ranks);
    encoder.router().receive(request, ranks);
  }

  @Override
  public byte[] finish(TaskThreads threads) throws IOException {
    List<Encoder> encoders = collected.encoding().encoders();
    threads.forEach(
        encoders.size(),
        (thread, item) -> {
          Map<Integer, EncodedEdges> translated = new HashMap<>();
          for (TextSplit.Contents split : encoders.get(item).splitsRead()) {
            translated.put(split.index(), new EncodedEdges());
          }
          encoders.get(item).translate(layout, translated, thread);
          splits.putAll(translated);
        });
    return new byte[0];
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return report;
  }
}
