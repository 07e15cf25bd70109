package tessera.formats.remote;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import tessera.core.spi.FileStore;

/**
 * A file in a store where one connection is slower than a parser, or is at times. While a stretch
 * of it is read in order, several requests for what follows are in flight. A stretch is one that
 * the caller has announced, one large read, or the rest of a file that has long been read in order.
 * All other reads go to a plain {@link ReadAhead}.
 */
public final class ParallelRanges implements FileStore.Reader {
  /** What one open file may hold, in all its requests. It leaves most of a small heap alone. */
  public static final int BYTES_IN_FLIGHT =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 8 / Runtime.getRuntime().availableProcessors(),
          8 << 20,
          32 << 20);

  /** Requests start small, so that the parser starts soon, and grow, since each has its price. */
  private static final int FIRST_BYTES = 512 << 10;

  private static final int MOST_BYTES = BYTES_IN_FLIGHT / 8;

  /** A short stretch comes in small requests, or its reader would wait for the longest. */
  private static final int REQUESTS_A_STRETCH = 8;

  /** Readers of every split look at the start of its file, for its format and header. */
  private static final int HEAD_BYTES = 16 << 10;

  /** Fetches exactly these bytes into the start of an array. Called on several threads at once. */
  public interface Source {
    byte[] fetch(long position, int length, byte[] into) throws IOException;
  }

  private record Range(long start, int length, Future<byte[]> bytes) {
    long end() {
      return start + length;
    }
  }

  private final long fileBytes;
  private final Source source;
  private final ReadAhead plain;

  /** The start of the file, if it was announced. */
  private final Deque<Range> head = new ArrayDeque<>();

  /** Consecutive, and not yet passed by the reader. */
  private final Deque<Range> ranges = new ArrayDeque<>();

  /** Arrays of {@link #MOST_BYTES} that no request uses any more. */
  private final Deque<byte[]> spares = new ArrayDeque<>();

  /** How far ahead of the reader the requests may be. It grows with what has been read. */
  private int inFlight;

  // What is left to request of the stretch.
  private long next;
  private long end;
  private int nextBytes;
  private int mostBytes;

  // The latest plain reads that followed one another.
  private long runStart;
  private long runEnd;

  public ParallelRanges(long fileBytes, Source source) {
    this(fileBytes, source, BYTES_IN_FLIGHT);
  }

  /**
   * For a store that answers at once. Little is fetched ahead until the reader has shown that it
   * goes on, so one that only takes a sample wastes little.
   */
  public static ParallelRanges startingSlowly(long fileBytes, Source source) {
    return new ParallelRanges(fileBytes, source, 2 * FIRST_BYTES);
  }

  private ParallelRanges(long fileBytes, Source source, int firstInFlight) {
    inFlight = firstInFlight;
    this.fileBytes = fileBytes;
    this.source = source;
    plain =
        new ReadAhead(fileBytes, 4 * FIRST_BYTES) {
          @Override
          protected byte[] fetch(long position, int length, byte[] spare) throws IOException {
            return source.fetch(position, length, spare);
          }

          @Override
          public void close() {}
        };
  }

  /** Begins to fetch the start of the file, and a stretch that is about to be read in order. */
  @Override
  public void expect(long from, long to) {
    if (fileBytes > 0 && head.isEmpty()) {
      head.add(
          request(
              0,
              (int)
                  Math.min(from < HEAD_BYTES && to > from ? FIRST_BYTES : HEAD_BYTES, fileBytes)));
    }
    begin(Math.max(from, head.isEmpty() ? 0 : head.getFirst().end()), to);
  }

  @Override
  public int read(long position, byte[] into, int offset, int length) throws IOException {
    int total = Math.clamp(fileBytes - position, 0, length);
    for (int done = 0; done < total; ) {
      done += readSome(position + done, into, offset + done, total - done);
    }
    return total;
  }

  private int readSome(long position, byte[] into, int offset, int wanted) throws IOException {
    if (!head.isEmpty() && position < head.getFirst().end()) {
      return copy(head.getFirst(), position, into, offset, wanted);
    }
    if (ranges.isEmpty() || position < ranges.getFirst().start || position >= next) {
      runStart = position == runEnd ? runStart : position;
      runEnd = position + wanted;
      if (runEnd - runStart > BYTES_IN_FLIGHT / 2 && runStart < position) {
        begin(position, fileBytes);
      } else if (wanted > 2 * FIRST_BYTES) {
        begin(position, runEnd);
      } else {
        return plain.read(position, into, offset, wanted);
      }
    }
    while (ranges.getFirst().end() <= position) {
      Range passed = ranges.removeFirst();
      if (passed.length == MOST_BYTES && passed.bytes.state() == Future.State.SUCCESS) {
        spares.add(passed.bytes.resultNow());
      }
      passed.bytes.cancel(true);
      inFlight = Math.min(BYTES_IN_FLIGHT, inFlight + 2 * passed.length);
    }
    requestMore();
    return copy(ranges.getFirst(), position, into, offset, wanted);
  }

  private int copy(Range range, long position, byte[] into, int offset, int wanted)
      throws IOException {
    byte[] bytes;
    try {
      bytes = InterruptibleCall.await(range.bytes);
    } catch (IOException | RuntimeException e) {
      // A later read asks again.
      close();
      throw e;
    }
    int count = (int) Math.min(wanted, range.end() - position);
    System.arraycopy(bytes, (int) (position - range.start), into, offset, count);
    return count;
  }

  private void begin(long from, long to) {
    cancel(ranges);
    next = from;
    end = Math.min(to, fileBytes);
    nextBytes = FIRST_BYTES;
    mostBytes = Math.clamp((end - from) / REQUESTS_A_STRETCH, FIRST_BYTES, MOST_BYTES);
    requestMore();
  }

  private void requestMore() {
    while (next < end
        && (ranges.size() < 2 || next + nextBytes - ranges.getFirst().start <= inFlight)) {
      ranges.add(request(next, (int) Math.min(nextBytes, end - next)));
      next = ranges.getLast().end();
      nextBytes = Math.min(mostBytes, nextBytes + nextBytes / 2);
    }
  }

  private Range request(long start, int length) {
    byte[] spare = length == MOST_BYTES ? spares.poll() : null;
    return new Range(
        start,
        length,
        InterruptibleCall.start(
            () -> source.fetch(start, length, spare == null ? new byte[length] : spare)));
  }

  @Override
  public void close() {
    cancel(head);
    cancel(ranges);
  }

  /** Their arrays are not used again, since a request that was given up may still write. */
  private static void cancel(Deque<Range> requests) {
    requests.forEach(range -> range.bytes.cancel(true));
    requests.clear();
  }
}
