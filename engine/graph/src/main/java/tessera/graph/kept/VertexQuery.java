package tessera.graph.kept;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Row;
import tessera.core.step.KeptInput;
import tessera.graph.kept.KeptRanges.Range;
import tessera.graph.names.NamePages;
import tessera.graph.saved.GraphManifest;
import tessera.graph.saved.PageWriter.Page;
import tessera.graph.saved.SavedGraph;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.protocol.rows.KeyList;

/**
 * Reads one vertex of a kept graph without a job. The leader says which pieces are live, and all
 * later reads name those, whose files never change. So an answer is of one state of the graph, and
 * that was the latest at some time during the call. See journal/decisions/questioning-a-graph.md.
 *
 * <pre>
 * name --a page of names--&gt; id --a block of ids--&gt; position --8 bytes of each column--&gt; values
 *                            `--pages of rows--&gt; targets --pages of names--&gt; their names
 * </pre>
 */
public final class VertexQuery {
  public static final int USUAL_LINKS = 1000;
  public static final int MOST_LINKS = 10_000;

  /** Bounds the memory of a query whose links lead all over the graph. */
  private static final int READS_AT_ONCE = 32;

  /** Sends requests together, and waits for their replies. It throws if one is refused. */
  @FunctionalInterface
  public interface Leader {
    List<Reply> askAll(List<Request> requests);
  }

  /**
   * An id is a String or a Number, and so is a value.
   *
   * @param links the targets in the graph's order, with their repeats
   * @param hasMoreLinks whether it has more than were asked for
   */
  public record Vertex(
      Object id, Map<String, Object> columns, List<Object> links, boolean hasMoreLinks) {}

  /**
   * What one state of a graph has for an id.
   *
   * @param version the greatest among those of the graph and its columns
   * @param types of the columns, by name
   */
  public record Answer(long version, Map<String, String> types, Optional<Vertex> vertex) {}

  /** A part of the base that has vertices. */
  private record Part(KeptInput.Part stored, KeptGraph.Summary summary) {
    GraphManifest manifest() {
      return summary.files().manifest();
    }

    long firstId() {
      return manifest().parts().getFirst().firstId();
    }

    Range index() {
      long start = PageIndex.startIn(summary);
      return new Range(stored, start, PageIndex.endIn(summary) - start);
    }

    Range rows(Page page) {
      return rangeOf(page, 0);
    }

    Range names(Page page) {
      return rangeOf(page, summary.files().rowsEnd());
    }

    private Range rangeOf(Page page, long file) {
      return new Range(
          stored,
          file + page.offset(),
          page.stored().bytes(),
          Optional.of(page.stored().checksum()));
    }
  }

  private final KeptGraph graph;
  private final KeptRanges ranges;
  private final Map<String, String> types;

  /** In the order of their ids. */
  private final List<Part> parts;

  private final NamePages names;
  private final Row.Type idType;
  private final Map<Long, PageIndex> indexByFirstId = new HashMap<>();

  private VertexQuery(KeptInput kept, KeptRanges ranges) {
    graph = new KeptGraph(kept, KeptGraph.Source.NONE);
    this.ranges = ranges;
    types = graph.types();
    types.remove(KeptInfo.BASE);
    parts =
        IntStream.range(0, graph.summaries.size())
            .mapToObj(at -> new Part(graph.base.get(at), graph.summaries.get(at)))
            .filter(part -> !part.manifest().parts().isEmpty())
            .sorted(Comparator.comparing(Part::firstId, Long::compareUnsigned))
            .toList();
    names = new NamePages(parts.getFirst().manifest());
    idType = parts.getFirst().manifest().idType();
  }

  /** A vertex with its columns, and at most so many of its links. */
  public static Answer get(Leader leader, String graph, String id, long links) throws IOException {
    if (links < 0 || links > MOST_LINKS) {
      throw new BadInputException(
          "0 to %d links of a vertex can be read at once, not %d".formatted(MOST_LINKS, links));
    }
    while (true) {
      var opened =
          (Reply.OpenedKept) leader.askAll(List.of(new Request.OpenKept(graph))).getFirst();
      var query =
          new VertexQuery(
              Wire.decode(KeptInput.class, opened.input()),
              new KeptRanges(leader, opened.fingerprints()));
      if (query.parts.getFirst().index().length() == 0) {
        throw new BadInputException(
            "an earlier release kept the graph %s, so it has no index of its vertices; \"run import --graph %1$s\" adds one"
                .formatted(graph));
      }
      try {
        long version = opened.fingerprints().keySet().stream().reduce(0L, Math::max);
        return new Answer(version, query.types, query.find(id, (int) links));
      } catch (KeptRanges.VersionGone _) {
        // The next attempt reads what has replaced it.
      }
    }
  }

  private Optional<Vertex> find(String text, int mostLinks) throws IOException {
    OptionalLong found = names.areIds() ? numberOf(text) : parse(text);
    OptionalLong position = found.isPresent() ? positionOf(found.getAsLong()) : found;
    if (position.isEmpty()) {
      return Optional.empty();
    }
    long id = found.getAsLong();
    Map<String, Long> bits = valuesAt(position.getAsLong());
    List<Long> targets = targetsOf(id, mostLinks + 1);
    List<Long> shown = targets.subList(0, Math.min(mostLinks, targets.size()));

    SortedSet<Long> vertices = new TreeSet<>(shown);
    vertices.add(id);
    bits.forEach(
        (column, value) -> {
          if (typeOf(column) == Column.Type.ID) {
            vertices.add(value);
          }
        });
    Map<Long, ?> ids = names.areIds() ? spell(vertices) : asNumbers(vertices);
    Object own = Objects.requireNonNull(ids.get(id));
    Map<String, Object> columns = new TreeMap<>();
    // As for a job, a label whose page has gone is the vertex itself.
    bits.forEach(
        (column, value) ->
            columns.put(
                column,
                typeOf(column) == Column.Type.ID
                    ? Objects.requireNonNullElse(ids.get(value), own)
                    : number(typeOf(column).rowType().orElseThrow(), value)));
    List<Object> links =
        shown.stream().<Object>map(each -> Objects.requireNonNull(ids.get(each))).toList();
    return Optional.of(new Vertex(own, columns, links, targets.size() > mostLinks));
  }

  private OptionalLong parse(String id) {
    if (!id.matches("[-+]?[0-9]+")) {
      throw new BadInputException(
          "the ids of this graph are whole numbers, and \"%s\" is not".formatted(id));
    }
    return KeyList.parse(idType, id);
  }

  private OptionalLong numberOf(String name) throws IOException {
    OptionalLong found = OptionalLong.empty();
    for (byte[] key : names.keysOf(name)) {
      found = found.isPresent() ? found : numberOf(key);
    }
    return found;
  }

  private OptionalLong numberOf(byte[] key) throws IOException {
    Predicate<byte[]> notAbove = first -> Arrays.compareUnsigned(first, key) <= 0;
    Part part =
        parts.get(lastOf(parts, each -> notAbove.test(new NamePages(each.manifest()).firstKey())));
    List<Page> pages = indexOf(part).names();
    Page page = pages.get(lastOf(pages, each -> notAbove.test(each.firstKey())));
    return NamePages.numberOf(key, page, PageIndex.decompress(ranges.read(part.names(page))));
  }

  private OptionalLong positionOf(long id) {
    List<VertexOrder.Placed> blocks = graph.order.blocks;
    var placed = blocks.get(lastOf(blocks, each -> isAtMost(each.block().first(), id)));
    byte[] runs = ranges.read(new Range(placed.part(), placed.offset(), placed.block().bytes()));
    return VertexOrder.positionOf(id, placed, runs);
  }

  private Map<String, Long> valuesAt(long position) {
    List<String> columns = List.copyOf(types.keySet());
    List<byte[]> values =
        ranges.read(
            columns.stream().map(each -> ColumnParts.rangeOf(graph, each, position)).toList());
    Map<String, Long> bits = new TreeMap<>();
    for (int at = 0; at < columns.size(); at++) {
      bits.put(
          columns.get(at),
          ByteBuffer.wrap(values.get(at)).order(ByteOrder.LITTLE_ENDIAN).getLong());
    }
    return bits;
  }

  /** A long row goes on over several pages, and may begin in one that starts below it. */
  private List<Long> targetsOf(long id, int most) throws IOException {
    Part part = partOf(id);
    List<Page> pages = indexOf(part).rows();
    List<Long> targets = new ArrayList<>();
    for (int at = lastOf(pages, each -> !isAtMost(id, each.firstId()));
        at < pages.size() && isAtMost(pages.get(at).firstId(), id) && targets.size() < most;
        at++) {
      byte[] content = PageIndex.decompress(ranges.read(part.rows(pages.get(at))));
      // Only the last page of a frame ends with the length 0.
      SavedGraph.readBlocks(
          new ByteArrayInputStream(Arrays.copyOf(content, content.length + Integer.BYTES)),
          /* weighted= */ false,
          rows ->
              IntStream.range(0, rows.rows)
                  .filter(row -> rows.sources[row] == id)
                  .flatMap(row -> IntStream.range(rows.starts[row], rows.starts[row + 1]))
                  .limit(most - targets.size())
                  .forEach(edge -> targets.add(rows.targets[edge])));
    }
    return targets;
  }

  private Map<Long, String> spell(SortedSet<Long> ids) throws IOException {
    Map<Part, List<Long>> byPart = new TreeMap<>(Comparator.comparingLong(Part::firstId));
    ids.forEach(id -> byPart.computeIfAbsent(partOf(id), _ -> new ArrayList<>()).add(id));
    Map<Range, Page> pages = new LinkedHashMap<>();
    for (List<Part> some : batchesOf(byPart.keySet())) {
      readIndexes(some);
      for (Part part : some) {
        List<Page> all = Objects.requireNonNull(indexByFirstId.remove(part.firstId())).names();
        for (long id : byPart.getOrDefault(part, List.of())) {
          Page page = all.get(lastOf(all, each -> isAtMost(each.firstId(), id)));
          pages.put(part.names(page), page);
        }
      }
    }
    Set<Long> wanted = Set.copyOf(ids);
    Map<Long, String> found = new HashMap<>();
    for (List<Range> some : batchesOf(pages.keySet())) {
      List<byte[]> stored = ranges.read(some);
      for (int at = 0; at < some.size(); at++) {
        Page page = Objects.requireNonNull(pages.get(some.get(at)));
        NamePages.spell(wanted, page, PageIndex.decompress(stored.get(at)), found);
      }
    }
    return found;
  }

  private Map<Long, Number> asNumbers(Set<Long> ids) {
    Map<Long, Number> numbers = new HashMap<>();
    ids.forEach(id -> numbers.put(id, number(idType, id)));
    return numbers;
  }

  private PageIndex indexOf(Part part) throws IOException {
    readIndexes(List.of(part));
    return Objects.requireNonNull(indexByFirstId.get(part.firstId()));
  }

  private void readIndexes(List<Part> wanted) throws IOException {
    List<Part> unread =
        wanted.stream().filter(each -> !indexByFirstId.containsKey(each.firstId())).toList();
    List<byte[]> stored = ranges.read(unread.stream().map(Part::index).toList());
    for (int at = 0; at < unread.size(); at++) {
      indexByFirstId.put(unread.get(at).firstId(), PageIndex.decode(stored.get(at)));
    }
  }

  private Part partOf(long id) {
    return parts.get(lastOf(parts, each -> isAtMost(each.firstId(), id)));
  }

  private Column.Type typeOf(String column) {
    return ColumnParts.typeOf(graph.piece(column).type());
  }

  private static Number number(Row.Type type, long bits) {
    if (type == Row.Type.DOUBLE) {
      return Double.longBitsToDouble(bits);
    }
    return type == Row.Type.UINT64 && bits < 0 ? new BigInteger(Long.toUnsignedString(bits)) : bits;
  }

  private static <T> List<List<T>> batchesOf(Set<T> items) {
    return items.stream().gather(Gatherers.<T>windowFixed(READS_AT_ONCE)).toList();
  }

  private static boolean isAtMost(long id, long other) {
    return Long.compareUnsigned(id, other) <= 0;
  }

  /** The last item that passes a test which only a list's first items pass; or 0 if none does. */
  private static <T> int lastOf(List<T> items, Predicate<T> test) {
    int low = 0;
    for (int high = items.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (test.test(items.get(middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
