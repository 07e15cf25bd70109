package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Step;

/**
 * A worker's part in {@link Command.Resolve}. A parcel has the numbers of an encoder and of its
 * request, and then the ranks.
 *
 * @param splits gets each split that was read, once it is complete
 */
record ResolveStep(CollectStep collected, ShardLayout layout, Map<Integer, EdgeBuffer> splits)
    implements Step {
  @Override
  public void send(Lanes lanes) throws IOException {
    lanes.forEach(
        lanes.count(),
        (lane, _) -> collected.answer((request, ranks) -> reply(request, ranks, lane)));
  }

  private static void reply(KeyRouter.Header request, int[] ranks, Lane lane) {
    ByteBuffer parcel = lane.parcel(request.worker(), Integer.BYTES * (2 + ranks.length));
    parcel.putInt(request.encoder()).putInt(request.request()).asIntBuffer().put(ranks);
    parcel.position(parcel.position() + Integer.BYTES * ranks.length);
    lane.send();
  }

  @Override
  public void receive(ByteBuffer parcel) {
    Encoder encoder = collected.encoding().encoders().get(parcel.getInt());
    int request = parcel.getInt();
    int[] ranks = new int[parcel.remaining() / Integer.BYTES];
    parcel.asIntBuffer().get(ranks);
    encoder.router().receive(request, ranks);
  }

  @Override
  public byte[] finish(Lanes lanes) throws IOException {
    List<Encoder> encoders = collected.encoding().encoders();
    lanes.forEach(
        encoders.size(),
        (lane, item) -> {
          Map<Integer, EdgeBuffer> translated = new HashMap<>();
          for (TextSplit.Contents split : encoders.get(item).splitsRead()) {
            translated.put(split.index(), new EdgeBuffer());
          }
          encoders.get(item).translate(layout, translated, lane);
          splits.putAll(translated);
        });
    return new byte[0];
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return report;
  }
}
