package tessera.core.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import tessera.core.store.Manifest.Segment;
import tessera.protocol.Payload;

/**
 * Splits a segment that may not fit in a worker's small heap into parts with their own checksums,
 * so that a {@link SegmentSearch} can fetch each. The checksums are computed during one read of the
 * whole segment, which must itself pass the segment's checksum. Used by one task.
 */
final class SegmentParts {
  /** One way of reading a part, whose checksum is not yet known. */
  private interface Source {
    Optional<List<ByteBuffer>> read(Segment part) throws IOException;
  }

  private final SavedFileReader reader;
  private final Manifest.SavedFile file;
  private final int partBytes;

  SegmentParts(SavedFileReader reader, Manifest.SavedFile file, int partBytes) {
    this.reader = reader;
    this.file = file;
    this.partBytes = partBytes;
  }

  /** Empty if no good copy is within reach. */
  Optional<List<Segment>> of(Segment segment) throws IOException {
    if (segment.bytes() <= partBytes) {
      return Optional.of(List.of(segment));
    }
    for (Source source : candidates()) {
      Optional<List<Segment>> parts = cut(segment, source);
      if (parts.isPresent()) {
        return parts;
      }
    }
    return Optional.empty();
  }

  /** Each whole copy, and then the stripes without each one in turn. */
  private List<Source> candidates() {
    List<Source> candidates = new ArrayList<>();
    if (!file.isStriped()) {
      reader.bestFirst(file).forEach(holder -> candidates.add(part -> fromCopy(holder, part)));
      return candidates;
    }
    candidates.add(part -> fromCopy(file.holders().getFirst(), part));
    for (int stripe = file.holders().size() - 2; stripe >= 0; stripe--) {
      int leftOut = stripe;
      candidates.add(part -> fromStripes(leftOut, part));
    }
    return candidates;
  }

  private Optional<List<Segment>> cut(Segment segment, Source source) throws IOException {
    List<Segment> parts = new ArrayList<>();
    CRC32C ofWhole = new CRC32C();
    for (long at = segment.offset(); at < segment.end(); at += partBytes) {
      long bytes = Math.min(partBytes, segment.end() - at);
      Optional<List<ByteBuffer>> content = source.read(new Segment(file.name(), at, bytes, 0));
      if (content.isEmpty()) {
        return Optional.empty();
      }
      CRC32C ofPart = new CRC32C();
      for (ByteBuffer buffer : content.get()) {
        ofWhole.update(buffer.duplicate());
        ofPart.update(buffer);
      }
      parts.add(new Segment(file.name(), at, bytes, (int) ofPart.getValue()));
    }
    return (int) ofWhole.getValue() == segment.crc() ? Optional.of(parts) : Optional.empty();
  }

  private Optional<List<ByteBuffer>> fromCopy(String holder, Segment part) throws IOException {
    return read(holder, FileRange.of(part)).map(SegmentSearch::contentsOf);
  }

  private Optional<List<ByteBuffer>> fromStripes(int leftOut, Segment part) throws IOException {
    StripedSegment striped = new StripedSegment(file, part);
    for (int stripe = 0; stripe < file.holders().size() - 1; stripe++) {
      if (stripe != leftOut) {
        Optional<List<Payload>> cells =
            read(file.holders().get(1 + stripe), striped.rangeOf(stripe));
        if (cells.isEmpty()) {
          return Optional.empty();
        }
        striped.put(stripe, cells.get());
      }
    }
    return Optional.of(striped.assembleWithout(leftOut));
  }

  private Optional<List<Payload>> read(String holder, FileRange range) throws IOException {
    Optional<List<Payload>> chunks = reader.read(holder, false, range);
    return (chunks.isPresent() ? chunks : reader.read(holder, true, range)).filter(range::isAllOf);
  }
}
