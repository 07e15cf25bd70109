package tessera.formats.generate;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import tessera.protocol.encoding.Decimal;

/** A run of a graph's links as lines of text, in a buffer that is used again and again. */
final class EdgeText {
  static final int MOST_LINKS = 1 << 16;

  private static final int LONGEST_LINE_BYTES = 42;

  private final GeneratedGraph graph;
  private final @Nullable Urls urls;
  private final long[] sources = new long[GeneratedGraph.BATCH_LINKS];
  private final long[] targets = new long[GeneratedGraph.BATCH_LINKS];
  private final byte[] text;
  private int length;

  EdgeText(GraphRecipe recipe) {
    graph = new GeneratedGraph(recipe);
    urls = recipe.ids() == GraphRecipe.Ids.URLS ? graph.urls() : null;
    int lineBytes = urls == null ? LONGEST_LINE_BYTES : 2 * Urls.MAX_BYTES + 2;
    text = new byte[(int) Math.min(recipe.links(), MOST_LINKS) * lineBytes + Decimal.ROOM_BYTES];
  }

  /** Replaces the text with that of links {@code start} up to {@code end}. */
  EdgeText format(long start, long end) {
    length = 0;
    for (long first = start; first < end; first += GeneratedGraph.BATCH_LINKS) {
      int count = (int) Math.min(GeneratedGraph.BATCH_LINKS, end - first);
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
      position = Decimal.writeUnsigned(text, position, sources[i]);
      text[position++] = ' ';
      position = Decimal.writeUnsigned(text, position, targets[i]);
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
}
