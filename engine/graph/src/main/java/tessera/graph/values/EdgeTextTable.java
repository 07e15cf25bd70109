package tessera.graph.values;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import tessera.api.ByteSlice;
import tessera.api.Fields;
import tessera.core.input.LocalFiles;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.EdgeReader;
import tessera.graph.EdgeTexts;
import tessera.graph.VertexIds;
import tessera.protocol.Failure;
import tessera.protocol.Placement;

/**
 * Implements {@link EdgeTexts}, as a last filter of the edges which sees those that others keep.
 */
public final class EdgeTextTable extends UnreadSplits {
  private static final int BATCH_BYTES = 2 << 20;

  /** What an edge or an id takes in a batch, besides its text. */
  private static final int OVERHEAD_BYTES = 64;

  private final EdgeTexts texts;
  private final FileStore store;

  public EdgeTextTable(EdgeTexts texts, FileStore store, LocalFiles files) {
    super(
        texts.name(),
        texts.graph().input().files(),
        Storage.links(store, texts.graph().input().edgeOptions()),
        Optional.of(store),
        List.of((split, thread) -> read(texts, store, split, thread, _ -> false)),
        files);
    this.texts = texts;
    this.store = store;
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return run ->
        (EdgeTexts.View)
            (ids, visitor) -> {
              Batch batch = new Batch(ids, visitor);
              List<Integer> checksums = new ArrayList<>();
              for (Split split : splitsOf(run.partition())) {
                try {
                  checksums.add(read(texts, store, split, run.thread(), batch::add));
                } catch (IOException e) {
                  throw new Failure.At("reading " + split.location(), e);
                }
              }
              verify(run.partition(), checksums);
              batch.flush();
            };
  }

  /** Returns the split's checksum. */
  private static int read(
      EdgeTexts texts, FileStore store, Split split, TaskThread thread, Predicate<Fields> edges)
      throws IOException {
    var last = new EdgeOptions.Filter(List.of(texts.column()), edges);
    return Storage.links(store, texts.graph().input().edgeOptions().withFilter(last))
        .readText(split, EdgeReader.Columns.LINKS, _ -> thread.checkAborted())
        .checksum();
  }

  /** Edges whose ids are looked up together, each distinct one once. */
  private static final class Batch {
    /** Its ends are positions among the names. */
    private record Edge(int source, int target, String text) {}

    private final VertexIds ids;
    private final EdgeTexts.Visitor visitor;
    private final List<Edge> edges = new ArrayList<>();
    private final List<byte[]> names = new ArrayList<>();
    private final Map<ByteBuffer, Integer> positions = new HashMap<>();
    private long bytes;

    Batch(VertexIds ids, EdgeTexts.Visitor visitor) {
      this.ids = ids;
      this.visitor = visitor;
    }

    /** Returns false, since the reader need do no more with the edge. */
    boolean add(Fields edge) {
      if (!edge.isNull(2)) {
        edges.add(
            new Edge(
                positionOf(edge.getBytes(0)), positionOf(edge.getBytes(1)), edge.getString(2)));
        bytes += OVERHEAD_BYTES + edges.getLast().text.length();
        if (bytes >= BATCH_BYTES) {
          flush();
        }
      }
      return false;
    }

    private int positionOf(ByteSlice id) {
      byte[] name = Arrays.copyOfRange(id.array(), id.offset(), id.offset() + id.length());
      return positions.computeIfAbsent(
          ByteBuffer.wrap(name),
          _ -> {
            bytes += OVERHEAD_BYTES + name.length;
            names.add(name);
            return names.size() - 1;
          });
    }

    void flush() {
      List<OptionalLong> numbers = ids.parseAll(names);
      for (Edge edge : edges) {
        OptionalLong source = numbers.get(edge.source);
        OptionalLong target = numbers.get(edge.target);
        if (source.isPresent() && target.isPresent()) {
          visitor.visit(source.getAsLong(), target.getAsLong(), edge.text);
        }
      }
      edges.clear();
      names.clear();
      positions.clear();
      bytes = 0;
    }
  }
}
