package tessera.core.store;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.store.Manifest.Segment;

/**
 * Reads the segments of a file that is being copied, with neighbours together. A serving job's file
 * has dozens of small ones, and a round trip for each would be slower than the job writes them.
 * Used by one task.
 */
final class ReadAhead {
  private static final int MAX_SPAN_BYTES = 2 << 20;

  /** Dead bytes between two segments are read too, up to this many. */
  private static final int MAX_GAP_BYTES = 16 << 10;

  private final SavedFileReader reader;
  private final FileCopier.Source source;
  private final int spanBytes;
  private Map<Segment, byte[]> span = Map.of();
  private int next;
  private int spanEnd;

  ReadAhead(SavedFileReader reader, FileCopier.Source source, int partBytes) {
    this.reader = reader;
    this.source = source;
    spanBytes = Math.min(partBytes, MAX_SPAN_BYTES);
  }

  /** The next segment's bytes, which have passed its checksum. Empty if it must be searched for. */
  Optional<byte[]> next() throws IOException {
    List<Segment> segments = source.segments();
    if (next == spanEnd) {
      do {
        spanEnd++;
      } while (spanEnd < segments.size() && extendsSpan(segments.get(spanEnd)));
      span =
          spanEnd - next > 1
              ? SegmentSearch.readTogether(reader, source.file(), segments.subList(next, spanEnd))
              : Map.of();
    }
    return Optional.ofNullable(span.get(segments.get(next++)));
  }

  private boolean extendsSpan(Segment segment) {
    long gap = segment.offset() - source.segments().get(spanEnd - 1).end();
    return gap >= 0
        && gap <= MAX_GAP_BYTES
        && segment.end() - source.segments().get(next).offset() <= spanBytes;
  }
}
