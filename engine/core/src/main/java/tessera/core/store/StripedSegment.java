package tessera.core.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import tessera.protocol.Payload;

/**
 * Reassembles one segment from its file's {@link Stripes}. Stripes have no checksums of their own:
 * a corrupt one is the one without which the segment passes its checksum.
 */
final class StripedSegment {

  private final Stripes stripes;
  private final Manifest.Segment segment;

  // The part of the checkpoint file that is read: the whole rows in which the segment lies.
  private final long start;
  private final long end;

  private final Map<Integer, List<Payload>> cellsByStripe = new TreeMap<>();

  StripedSegment(Manifest.SavedFile file, Manifest.Segment segment) {
    this.segment = segment;
    stripes = Stripes.across(file.holders().size(), file.cellBytes());
    long rowBytes = stripes.rowBytes();
    start = segment.offset() / rowBytes * rowBytes;
    end = Math.min(file.bytes(), Math.ceilDiv(segment.end(), rowBytes) * rowBytes);
  }

  /** What is needed of a stripe's file, to be read a cell at a time. */
  FileRange rangeOf(int stripe) {
    long from = stripes.stripeBytes(stripe, start);
    return new FileRange(
        segment.file(), from, stripes.stripeBytes(stripe, end) - from, stripes.cellBytes());
  }

  /**
   * Takes all the cells of {@link #rangeOf} for a stripe, and returns the segment if that completes
   * it.
   *
   * @param corrupt is told of a stripe that had to be left out
   */
  Optional<List<ByteBuffer>> add(int stripe, List<Payload> cells, IntConsumer corrupt) {
    put(stripe, cells);
    for (int leftOut = stripes.width(); leftOut >= 0; leftOut--) {
      boolean present = cellsByStripe.containsKey(leftOut);
      if (cellsByStripe.size() - (present ? 1 : 0) == stripes.width()) {
        List<ByteBuffer> bytes = assembleWithout(leftOut);
        if (segment.matches(bytes)) {
          if (present) {
            corrupt.accept(leftOut);
          }
          return Optional.of(bytes);
        }
      }
    }
    return Optional.empty();
  }

  void put(int stripe, List<Payload> cells) {
    cellsByStripe.put(stripe, cells);
  }

  /** The segment, unchecked, from all stripes but one, which may be the parity. */
  List<ByteBuffer> assembleWithout(int rebuilt) {
    List<ByteBuffer> bytes = new ArrayList<>();
    for (long at = start, place = 0; at < end; at += stripes.cellBytes(), place++) {
      int stripe = (int) (place % stripes.width());
      int row = (int) (place / stripes.width());
      int length = (int) Math.min(stripes.cellBytes(), end - at);
      int from = Math.clamp(segment.offset() - at, 0, length);
      int to = Math.clamp(segment.end() - at, 0, length);
      if (from < to) {
        Payload cell = stripe == rebuilt ? rebuild(stripe, row, length) : cellAt(stripe, row);
        bytes.add(ByteBuffer.wrap(cell.array(), from, to - from));
      }
    }
    return bytes;
  }

  private Payload rebuild(int stripe, int row, int length) {
    List<Payload> others =
        cellsByStripe.keySet().stream()
            .filter(other -> other != stripe)
            .map(other -> cellAt(other, row))
            .toList();
    return Stripes.exclusiveOr(others, length);
  }

  private Payload cellAt(int stripe, int row) {
    List<Payload> cells = cellsByStripe.getOrDefault(stripe, List.of());
    return row < cells.size() ? cells.get(row) : Payload.NONE;
  }
}
