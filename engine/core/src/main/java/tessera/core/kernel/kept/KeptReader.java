package tessera.core.kernel.kept;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import tessera.api.PublishedInput;
import tessera.core.published.ShardLocation;
import tessera.core.published.ShardReader;
import tessera.core.step.KeptInput;
import tessera.protocol.Fault;

/** Reads the parts of one kept input for an executor, in one epoch. Any task may, and waits. */
public final class KeptReader {
  /** After so long the epoch ends, and the job waits as it would for any storage. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final ShardReader.Nodes nodes;
  private final String outage;
  private final Map<Long, ShardReader> byVersion = new ConcurrentHashMap<>();

  /** {@code outage} is what the user is told if some part cannot be read. */
  public KeptReader(ShardReader.Nodes nodes, String outage) {
    this.nodes = nodes;
    this.outage = outage;
  }

  /**
   * A part's bytes from a position on. It fetches a segment when it first needs one of its bytes.
   */
  public InputStream open(KeptInput.Part part, long position) {
    if (position >= part.bytes()) {
      return InputStream.nullInputStream();
    }
    ShardReader shards =
        byVersion.computeIfAbsent(
            part.version(), version -> new ShardReader(nodes, version, PATIENCE));
    ShardLocation location = shards.locate(part.shard()).orElseThrow(this::unavailable);
    List<Supplier<InputStream>> segments = new ArrayList<>();
    long start = 0;
    for (int index = 0; index < location.segments().size(); index++) {
      int segment = index;
      int bytes = Math.toIntExact(location.segments().get(index).bytes());
      int skipped = Math.clamp(position - start, 0, bytes);
      if (skipped < bytes) {
        segments.add(
            () ->
                new ByteArrayInputStream(
                    shards
                        .readSegment(part.shard(), location, segment)
                        .orElseThrow(this::unavailable),
                    skipped,
                    bytes - skipped));
      }
      start += bytes;
    }
    return oneAfterAnother(segments);
  }

  /** Opens each stream only once the one before it has been read to its end, and more is wanted. */
  public static InputStream oneAfterAnother(List<Supplier<InputStream>> streams) {
    Iterator<Supplier<InputStream>> unread = streams.iterator();
    return new InputStream() {
      private InputStream open = nullInputStream();

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int most) throws IOException {
        int count = open.read(into, offset, most);
        while (count < 0 && most > 0 && unread.hasNext()) {
          open = unread.next().get();
          count = open.read(into, offset, most);
        }
        return most == 0 ? 0 : count;
      }
    };
  }

  private RuntimeException unavailable() {
    return new Fault.Outage().tag(new PublishedInput.Unavailable(outage));
  }
}
