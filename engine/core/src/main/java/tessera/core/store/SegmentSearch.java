package tessera.core.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.protocol.Payload;
import tessera.protocol.SavedFileName;

/**
 * Fetches one segment from the holders of its file. It takes the first full copy that passes the
 * checksum, or else rebuilds the segment from stripes. It never returns unverified bytes. Used by
 * one task.
 */
public final class SegmentSearch {
  /**
   * A copy or stripe that is missing or fails its checksum. The holder is empty for shared storage.
   */
  public record BadCopy(SavedFileName file, String holder) {}

  private final SavedFileReader reader;
  private final Manifest.SavedFile file;
  private final Manifest.Segment segment;
  private final Consumer<BadCopy> onBad;
  private final Optional<StripedSegment> striped;
  private final List<String> unheard;
  private final List<Payload> held = new ArrayList<>();

  public SegmentSearch(
      SavedFileReader reader,
      Manifest.SavedFile file,
      Manifest.Segment segment,
      Consumer<BadCopy> onBad) {
    this.reader = reader;
    this.file = file;
    this.segment = segment;
    this.onBad = onBad;
    striped = file.isStriped() ? Optional.of(new StripedSegment(file, segment)) : Optional.empty();
    unheard = new ArrayList<>(reader.bestFirst(file));
  }

  /** The segment's bytes, which are valid until {@link #release}. */
  public Optional<InputStream> find() throws IOException {
    // The only good copy may lie beyond a path that is still being repaired, or on a slow disk.
    for (boolean lastTry : List.of(false, true)) {
      for (String holder : List.copyOf(unheard)) {
        // The first holder is the writer, which has a full copy even of a striped file.
        int stripe = file.holders().indexOf(holder) - 1;
        Optional<List<ByteBuffer>> bytes =
            file.isStriped() && stripe >= 0
                ? askForStripe(stripe, lastTry)
                : askForCopy(holder, lastTry);
        if (bytes.isPresent()) {
          return bytes.map(SegmentSearch::streamOf);
        }
      }
    }
    return Optional.empty();
  }

  /** After a search that failed: whether some holder did not answer, and so may yet have it. */
  public boolean hasSilentHolders() {
    return !unheard.isEmpty();
  }

  public void release() {
    held.forEach(Payload::recycle);
  }

  private Optional<List<ByteBuffer>> askForCopy(String holder, boolean lastTry) throws IOException {
    return ask(
            holder, lastTry, FileRange.of(segment), chunks -> segment.matches(contentsOf(chunks)))
        .map(SegmentSearch::contentsOf);
  }

  /** Returns the segment, if this stripe completes it. */
  private Optional<List<ByteBuffer>> askForStripe(int stripe, boolean lastTry) throws IOException {
    StripedSegment stripes = striped.orElseThrow();
    FileRange range = stripes.rangeOf(stripe);
    return ask(holderOf(stripe), lastTry, range, range::isAllOf)
        .flatMap(cells -> stripes.add(stripe, cells, corrupt -> blame(holderOf(corrupt))));
  }

  /** Returns the holder's bytes, if it answers and they are valid. */
  private Optional<List<Payload>> ask(
      String holder, boolean lastTry, FileRange range, Predicate<List<Payload>> isSound)
      throws IOException {
    Optional<List<Payload>> answer = reader.read(holder, lastTry, range);
    if (answer.isEmpty()) {
      return answer;
    }
    unheard.remove(holder);
    if (!isSound.test(answer.get())) {
      blame(holder);
      return Optional.empty();
    }
    held.addAll(answer.get());
    return answer;
  }

  private String holderOf(int stripe) {
    return file.holders().get(1 + stripe);
  }

  private void blame(String holder) {
    onBad.accept(new BadCopy(file.name(), holder));
  }

  static List<ByteBuffer> contentsOf(List<Payload> chunks) {
    return chunks.stream().map(Payload::contents).toList();
  }

  private static InputStream streamOf(List<ByteBuffer> bytes) {
    List<InputStream> streams = new ArrayList<>();
    for (ByteBuffer part : bytes) {
      streams.add(new ByteArrayInputStream(part.array(), part.position(), part.remaining()));
    }
    return new SequenceInputStream(Collections.enumeration(streams));
  }
}
