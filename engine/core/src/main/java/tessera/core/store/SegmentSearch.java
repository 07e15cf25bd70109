package tessera.core.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import tessera.protocol.Payload;
import tessera.protocol.SavedFileName;

/**
 * Fetches one segment from the holders of its file, and never returns unverified bytes. Used by one
 * task.
 *
 * <p>Each holder stands for one <em>source</em> of the segment: its own full copy, or if it holds a
 * stripe, all the stripes but that one. The first source that passes the checksum is taken. Stripes
 * have no checksums of their own: a corrupt one is the one without which the segment passes.
 */
public final class SegmentSearch {
  /**
   * A copy or stripe that is missing or fails its checksum. The holder is empty for shared storage.
   */
  public record BadCopy(SavedFileName file, String holder) {}

  private final SavedFileReader reader;
  private final Manifest.SavedFile file;
  private final Manifest.Segment segment;

  /** By holder, of those that have answered; empty if the answer is known to be bad. */
  private final Map<String, Optional<List<Payload>>> answers = new HashMap<>();

  private boolean reportsBadCopies = true;

  public SegmentSearch(SavedFileReader reader, Manifest.SavedFile file, Manifest.Segment segment) {
    this.reader = reader;
    this.file = file;
    this.segment = segment;
  }

  /** The segment's bytes, which are valid until {@link #release}. */
  public Optional<InputStream> find() throws IOException {
    boolean someStripeIsCorrupt = false;
    // The only good copy may lie beyond a path that is still being repaired, or on a slow disk.
    for (boolean lastTry : List.of(false, true)) {
      for (String source : sources()) {
        boolean fromStripes = file.stripeOf(source) >= 0;
        Optional<List<ByteBuffer>> bytes = read(source, lastTry);
        if (bytes.filter(segment::matches).isPresent()) {
          if (fromStripes && someStripeIsCorrupt) {
            reader.badCopies.add(new BadCopy(file.name(), source));
          }
          return bytes.map(SegmentSearch::streamOf);
        } else if (bytes.isPresent() && fromStripes) {
          someStripeIsCorrupt = true;
        } else if (bytes.isPresent()) {
          reject(source);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Reads neighbouring segments of one file at once, from the best source. Returns those that pass
   * their checksums; the others must be searched for.
   */
  public static Map<Manifest.Segment, byte[]> readTogether(
      SavedFileReader reader, Manifest.SavedFile file, List<Manifest.Segment> ascending)
      throws IOException {
    long from = ascending.getFirst().offset();
    var span =
        new Manifest.Segment(file.name(), from, ascending.getLast().end() - from, /* crc= */ 0);
    SegmentSearch search = new SegmentSearch(reader, file, span);
    Optional<List<ByteBuffer>> content = search.read(search.sources().getFirst(), false);
    Map<Manifest.Segment, byte[]> found = new HashMap<>();
    if (content.isPresent()) {
      byte[] all = streamOf(content.get()).readAllBytes();
      for (Manifest.Segment each : ascending) {
        byte[] bytes =
            Arrays.copyOfRange(all, (int) (each.offset() - from), (int) (each.end() - from));
        if (each.matches(List.of(ByteBuffer.wrap(bytes)))) {
          found.put(each, bytes);
        }
      }
    }
    search.release();
    return found;
  }

  /**
   * Reads part of a segment, which the caller can check. That may fail because of what the caller
   * has read before, so no copy is reported as bad.
   */
  public static Optional<byte[]> readPart(
      SavedFileReader reader,
      Manifest.SavedFile file,
      long offset,
      int length,
      Predicate<byte[]> isIntact)
      throws IOException {
    var part = new Manifest.Segment(file.name(), offset, length, /* crc= */ 0);
    SegmentSearch search = new SegmentSearch(reader, file, part);
    search.reportsBadCopies = false;
    for (boolean lastTry : List.of(false, true)) {
      for (String source : search.sources()) {
        Optional<byte[]> bytes =
            search.read(source, lastTry).map(parts -> joined(parts, length)).filter(isIntact);
        if (bytes.isPresent()) {
          search.release();
          return bytes;
        }
      }
    }
    return Optional.empty();
  }

  private static byte[] joined(List<ByteBuffer> parts, int length) {
    ByteBuffer all = ByteBuffer.allocate(length);
    parts.forEach(part -> all.put(part.duplicate()));
    return all.array();
  }

  /** After a search that failed: whether some holder did not answer, and so may yet have it. */
  public boolean hasSilentHolders() {
    return !answers.keySet().containsAll(file.places());
  }

  public void release() {
    answers.values().forEach(answer -> answer.orElse(List.of()).forEach(Payload::recycle));
    answers.clear();
  }

  /**
   * Splits a segment that may not fit in a worker's small heap into parts with their own checksums,
   * each of which can then be searched for. Those are computed during one read of the whole
   * segment, which must itself pass the segment's checksum. Empty if no good source is within
   * reach.
   */
  Optional<List<SegmentSearch>> split(int partBytes) throws IOException {
    if (segment.bytes() <= partBytes) {
      return Optional.of(List.of(this));
    }
    for (String source : sources()) {
      Optional<List<SegmentSearch>> parts = split(source, partBytes);
      if (parts.isPresent()) {
        return parts;
      }
    }
    return Optional.empty();
  }

  private Optional<List<SegmentSearch>> split(String source, int partBytes) throws IOException {
    List<SegmentSearch> parts = new ArrayList<>();
    CRC32C ofWhole = new CRC32C();
    for (long at = segment.offset(); at < segment.end(); at += partBytes) {
      long bytes = Math.min(partBytes, segment.end() - at);
      SegmentSearch part = partAt(at, bytes, /* crc= */ 0);
      Optional<List<ByteBuffer>> content = part.read(source, false);
      content = content.isPresent() ? content : part.read(source, true);
      if (content.isEmpty()) {
        return Optional.empty();
      }
      CRC32C ofPart = new CRC32C();
      for (ByteBuffer buffer : content.get()) {
        ofWhole.update(buffer.duplicate());
        ofPart.update(buffer);
      }
      parts.add(partAt(at, bytes, (int) ofPart.getValue()));
    }
    return (int) ofWhole.getValue() == segment.crc() ? Optional.of(parts) : Optional.empty();
  }

  private SegmentSearch partAt(long offset, long bytes, int crc) {
    return new SegmentSearch(reader, file, new Manifest.Segment(file.name(), offset, bytes, crc));
  }

  /** Best first. Of the sets of stripes, the best is the one without the worst holder. */
  private List<String> sources() {
    List<String> holders = reader.bestFirst(file);
    if (!file.isStriped()) {
      return holders;
    }
    String writer = file.holders().getFirst();
    List<String> sources = new ArrayList<>(holders.reversed());
    sources.remove(writer);
    sources.add(holders.getFirst().equals(writer) ? 0 : 1, writer);
    return sources;
  }

  /**
   * The segment as a source has it, unchecked; or empty if a holder is silent or lacks its part.
   */
  private Optional<List<ByteBuffer>> read(String source, boolean lastTry) throws IOException {
    int leftOut = file.stripeOf(source);
    if (leftOut < 0) {
      return ask(source, lastTry, FileRange.of(segment))
          .map(chunks -> chunks.stream().map(Payload::contents).toList());
    }
    StripedSegment striped = new StripedSegment(file, segment);
    Map<Integer, List<Payload>> cells = new TreeMap<>();
    // All are asked even if one fails, so that a search which fails has heard from everyone it can.
    for (String holder : file.holders()) {
      int stripe = file.stripeOf(holder);
      if (stripe >= 0 && stripe != leftOut) {
        ask(holder, lastTry, striped.rangeOf(stripe)).ifPresent(got -> cells.put(stripe, got));
      }
    }
    return striped.assemble(cells);
  }

  /**
   * The holder's bytes, if it answers with all of them. Once it has answered, it is not asked
   * again.
   */
  private Optional<List<Payload>> ask(String holder, boolean lastTry, FileRange range)
      throws IOException {
    if (!answers.containsKey(holder)) {
      Optional<List<Payload>> answer = reader.read(holder, lastTry, range);
      if (answer.filter(range::isAllOf).isPresent()) {
        answers.put(holder, answer);
      } else if (answer.isPresent()) {
        reject(holder);
      }
    }
    return answers.getOrDefault(holder, Optional.empty());
  }

  private void reject(String holder) {
    answers.put(holder, Optional.empty());
    if (reportsBadCopies) {
      reader.badCopies.add(new BadCopy(file.name(), holder));
    }
  }

  private static InputStream streamOf(List<ByteBuffer> bytes) {
    List<InputStream> streams = new ArrayList<>();
    for (ByteBuffer part : bytes) {
      streams.add(new ByteArrayInputStream(part.array(), part.position(), part.remaining()));
    }
    return new SequenceInputStream(Collections.enumeration(streams));
  }
}
