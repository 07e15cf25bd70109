package tessera.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.core.driver.program.History;
import tessera.core.metadata.JobMetadata;
import tessera.core.output.Publication;
import tessera.core.store.Manifest;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Wire;
import tessera.protocol.WireException;
import tessera.simulation.Simulation;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * Any bytes are either refused with a {@link WireException}, or give a value that survives being
 * written and read again. The build runs only the seeds, which simulated clusters really sent and
 * recorded; to search, set {@code JAZZER_FUZZ=1} and run one method.
 */
class WireFuzzTest {
  private static final List<Class<?>> RECORDED =
      List.of(
          Manifest.class,
          Publication.class,
          JobMetadata.Submitted.class,
          JobMetadata.Owners.class,
          JobMetadata.Inputs.class,
          JobMetadata.Ending.class);

  /** One frame of each kind, and one value for each kind of key. */
  private static final class Specimens implements Observer {
    final Map<String, byte[]> frames = new TreeMap<>();
    final Map<String, byte[]> values = new TreeMap<>();

    static Specimens collect() {
      Specimens specimens = new Specimens();
      for (long seed = 1; seed <= 8; seed++) {
        Simulation.run(seed, world -> world.addObserver(specimens));
      }
      return specimens;
    }

    @Override
    public void sent(Machine from, Machine to, ByteBuffer frame) {
      Object kind =
          switch (Frames.decode(frame).message()) {
            case Message.Envelope envelope when envelope.body().isPresent() ->
                envelope.body().get();
            case Message.ClientRequest ask -> ask.request();
            case Message.ClientReply answer -> answer.reply();
            case Message other -> other;
          };
      frames.computeIfAbsent(kind.getClass().getName(), _ -> frame.array().clone());
    }

    @Override
    public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
      puts.forEach((key, value) -> values.put(key.replaceAll("[-0-9]", ""), value));
    }
  }

  static Stream<byte[]> frames() {
    return Specimens.collect().frames.values().stream();
  }

  static List<byte[]> values() {
    Map<String, byte[]> recorded = Specimens.collect().values;
    List<byte[]> values = new ArrayList<>(recorded.values());
    values.add(Wire.decode(Manifest.class, recorded.get("checkpoint")).history());
    return values;
  }

  @MethodSource("frames")
  @FuzzTest(maxDuration = "1m")
  void aFrameIsRefusedOrMakesTheRoundTrip(byte[] bytes) {
    ByteBuffer head;
    try {
      Frames.Frame frame = Frames.decode(ByteBuffer.wrap(bytes == null ? new byte[0] : bytes));
      frame.payload().recycle();
      head = Frames.head(frame.message());
    } catch (WireException _) {
      return;
    }
    assertThat(Frames.head(Frames.decode(head.duplicate()).message())).isEqualTo(head);
  }

  @MethodSource("values")
  @FuzzTest(maxDuration = "1m")
  void metadataValueIsRefusedOrMakesTheRoundTrip(byte[] bytes) {
    if (bytes == null) {
      return;
    }
    RECORDED.forEach(type -> roundTrip(type, bytes));
    byte[] history;
    try {
      history = History.decode(bytes).encode();
    } catch (WireException _) {
      return;
    }
    assertThat(History.decode(history).encode()).isEqualTo(history);
  }

  private static <T> void roundTrip(Class<T> type, byte[] bytes) {
    byte[] again;
    try {
      again = Wire.encode(type, Wire.decode(type, bytes));
    } catch (WireException _) {
      return;
    }
    assertThat(Wire.encode(type, Wire.decode(type, again))).isEqualTo(again);
  }
}
