package tessera.formats.generate;

import java.io.IOException;
import java.io.OutputStream;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.protocol.encoding.Decimal;

/**
 * A run of a graph's links as lines of text, in a buffer that is used again and again. With rows,
 * consecutive links of one source share a line.
 */
final class EdgeText {
  static final int MOST_LINKS = 1 << 15;

  private static final int LONGEST_LINE_BYTES = 42;

  private final GeneratedGraph graph;
  private final @Nullable Urls urls;

  private final byte[] text;
  private final boolean rows;
  private int length;
  private long firstSource;
  private long lastSource;

  /** Where the last source is in the text. */
  private int sourceStart;

  private int sourceBytes;

  EdgeText(GraphRecipe recipe, boolean rows) {
    this.rows = rows;
    graph = new GeneratedGraph(recipe);
    urls = recipe.ids() == GraphRecipe.Ids.URLS ? graph.urls() : null;
    int lineBytes = urls == null ? LONGEST_LINE_BYTES : 2 * Urls.MAX_BYTES + 2;
    text = new byte[(int) Math.min(recipe.links(), MOST_LINKS) * lineBytes + Decimal.ROOM_BYTES];
  }

  /** Replaces the text with that of links {@code start} up to {@code end}. */
  EdgeText format(long start, long end) {
    length = 0;
    for (long first = start; first < end; first += GeneratedGraph.BATCH_LINKS) {
      int count = graph.fill(first, end);
      firstSource = length == 0 ? graph.sources[0] : firstSource;
      appendLinks(count);
    }
    return this;
  }

  /**
   * Writes the text without its last newline, as the next may continue its last row.
   *
   * @param before the last source that is in the file
   * @return the last source that is in the file now
   */
  OptionalLong writeTo(OutputStream file, OptionalLong before) throws IOException {
    if (length == 0) {
      return before;
    }
    int start = before.isEmpty() ? 1 : 0;
    while (rows && before.equals(OptionalLong.of(firstSource)) && text[start] != ' ') {
      start++;
    }
    file.write(text, start, length - start);
    return OptionalLong.of(lastSource);
  }

  /** Each line is preceded by a newline. */
  private void appendLinks(int count) {
    int position = length;
    for (int i = 0; i < count; i++) {
      boolean repeated = position > 0 && graph.sources[i] == lastSource;
      if (!repeated) {
        text[position++] = '\n';
        lastSource = graph.sources[i];
        sourceStart = position;
        position = append(lastSource, position);
        sourceBytes = position - sourceStart;
      } else if (!rows) {
        text[position++] = '\n';
        System.arraycopy(text, sourceStart, text, position, sourceBytes);
        position += sourceBytes;
      }
      text[position++] = ' ';
      position = append(graph.targets[i], position);
    }
    length = position;
  }

  private int append(long id, int position) {
    return urls == null
        ? Decimal.writeUnsigned(text, position, id)
        : urls.append(id, text, position);
  }
}
