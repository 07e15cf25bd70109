package tessera.formats.generate;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.internal.ByteSink;

/**
 * Writes a run of a graph's links as one file of columns: a record for each link, or each source.
 */
final class EdgeColumns {
  private final GeneratedGraph graph;
  private final @Nullable Urls urls;
  private final Row.Type type;
  private final boolean rows;
  private final byte[] url = new byte[Urls.MAX_BYTES];

  // The record that is being filled: its source, and then its targets.
  private long[] ids = new long[2];
  private final ByteSink texts = new ByteSink(0);
  private long source;
  private int fields;

  EdgeColumns(GraphRecipe recipe, boolean rows) {
    this.rows = rows;
    graph = new GeneratedGraph(recipe);
    urls = recipe.ids() == GraphRecipe.Ids.URLS ? graph.urls() : null;
    type =
        switch (recipe.ids()) {
          case DENSE, SPARSE -> Row.Type.INT64;
          case HASHED -> Row.Type.UINT64;
          case URLS -> Row.Type.TEXT;
        };
  }

  void write(ColumnFormat format, OutputStream out, long start, long end) throws IOException {
    ColumnFormat.Encoder file = format.begin(out, List.of(type, type), List.of("src", "dst"), rows);

    for (long first = start; first < end; first += GeneratedGraph.BATCH_LINKS) {
      int count = graph.fill(first, end);
      for (int i = 0; i < count; i++) {
        if (fields == 0 || !rows || graph.sources[i] != source) {
          endRecord(file);
          source = graph.sources[i];
          add(source);
        }
        add(graph.targets[i]);
      }
    }
    endRecord(file);
    file.finish();
  }

  private void add(long id) {
    if (fields == ids.length) {
      ids = Arrays.copyOf(ids, 2 * fields);
    }
    int start = texts.length();
    if (urls != null) {
      texts.write(url, 0, urls.append(id, url, 0));
    }
    ids[fields++] = urls == null ? id : ColumnFormat.Encoder.range(start, texts.length());
  }

  private void endRecord(ColumnFormat.Encoder file) throws IOException {
    if (fields > 0) {
      file.add(ids, texts.array(), fields);
    }
    fields = 0;
    texts.clear();
  }
}
