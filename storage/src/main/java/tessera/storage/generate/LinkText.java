package tessera.storage.generate;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** A run of a graph's links as lines of text, in a buffer that is used again and again. */
final class LinkText {
  static final int MOST_LINKS = 1 << 16;

  private static final int LONGEST_LINE_BYTES = 42;
  private static final long EIGHT_DIGITS = 100_000_000;
  private static final long ZEROS = 0x3030303030303030L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Graph graph;
  private final @Nullable Urls urls;
  private final long[] sources = new long[Graph.BATCH_LINKS];
  private final long[] targets = new long[Graph.BATCH_LINKS];
  private final byte[] text;
  private int length;

  LinkText(GraphRecipe recipe) {
    graph = new Graph(recipe);
    urls = recipe.ids() == GraphRecipe.Ids.URLS ? graph.urls() : null;
    int lineBytes = urls == null ? LONGEST_LINE_BYTES : 2 * Urls.MAX_BYTES + 2;
    text = new byte[(int) Math.min(recipe.links(), MOST_LINKS) * lineBytes + Long.BYTES];
  }

  /** Replaces the text with that of links {@code start} up to {@code end}. */
  LinkText format(long start, long end) {
    length = 0;
    for (long first = start; first < end; first += Graph.BATCH_LINKS) {
      int count = (int) Math.min(Graph.BATCH_LINKS, end - first);
      graph.fill(first, count, sources, targets);
      if (urls == null) {
        appendLines(count);
      } else {
        appendLines(count, urls);
      }
    }
    return this;
  }

  void writeTo(OutputStream file) throws IOException {
    file.write(text, 0, length);
  }

  private void appendLines(int count) {
    int position = length;
    for (int i = 0; i < count; i++) {
      position = append(position, sources[i]);
      text[position++] = ' ';
      position = append(position, targets[i]);
      text[position++] = '\n';
    }
    length = position;
  }

  private void appendLines(int count, Urls names) {
    int sourceStart = 0;
    int sourceLength = 0;
    for (int i = 0; i < count; i++) {
      if (i > 0 && sources[i] == sources[i - 1]) {
        System.arraycopy(text, sourceStart, text, length, sourceLength);
      } else {
        sourceStart = length;
        sourceLength = names.append(sources[i], text, length) - length;
      }
      length += sourceLength;
      text[length++] = ' ';
      length = names.append(targets[i], text, length);
      text[length++] = '\n';
    }
  }

  private int append(int position, long id) {
    if (id < 0 || id >= EIGHT_DIGITS) {
      long upper = (id >>> 1) / (EIGHT_DIGITS / 2);
      int next = append(position, upper);
      WORDS.set(text, next, digits(id - upper * EIGHT_DIGITS) | ZEROS);
      return next + Long.BYTES;
    }
    long digits = digits(id);
    int leadingZeros = Long.numberOfTrailingZeros(digits | 1L << 56) >>> 3;
    WORDS.set(text, position, (digits | ZEROS) >>> (8 * leadingZeros));
    return position + Long.BYTES - leadingZeros;
  }

  /** The eight digits of a number, the first in the lowest byte, by dividing all lanes at once. */
  private static long digits(long number) {
    long fours = number / 10_000 | number % 10_000 << 32;
    long hundreds = ((fours * 10_486) >>> 20) & 0x0000007f0000007fL;
    long pairs = hundreds | (fours - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
    return tens | (pairs - 10 * tens) << 8;
  }
}
