package tessera.core.table;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import tessera.core.step.Snapshot;

/** What a checkpoint store keeps of one partition. */
public final class SavedChain {
  public final List<byte[]> segments = new ArrayList<>();

  /** Saves and releases the snapshot, and returns its segment's size. */
  public int save(Snapshot snapshot) {
    byte[] segment = bytesOf(snapshot);
    snapshot.unpin().run();
    segments.subList(0, Math.min(snapshot.dropsOldest(), segments.size())).clear();
    segments.subList(segments.size() - snapshot.dropsNewest(), segments.size()).clear();
    if (snapshot.rewrites().isPresent() && segment.length == 0) {
      segments.remove((int) snapshot.rewrites().get());
    } else if (snapshot.rewrites().isPresent()) {
      segments.set(snapshot.rewrites().get(), segment);
    } else if (segment.length > 0) {
      segments.add(segment);
    }
    return segment.length;
  }

  public long bytes() {
    return segments.stream().mapToLong(segment -> segment.length).sum();
  }

  public static byte[] bytesOf(Snapshot snapshot) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      snapshot.content().writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }
}
