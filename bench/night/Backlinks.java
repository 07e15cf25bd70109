import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.ByteSlice;
import tessera.api.Codec;
import tessera.api.Fields;
import tessera.api.Hosts;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexValues;

/** The night's backlinks as a job of one's own: each page's ten best from other hosts, as text. */
@SuppressWarnings("DefaultPackage")
public final class Backlinks implements Job {
  private static final int PAGES_PER_BATCH = 1 << 13;
  private static final Comparator<Source> BEST_FIRST =
      Comparator.comparingDouble(Source::score).reversed().thenComparingLong(Source::id);

  private record Source(long id, double score) {}

  @Override
  public Program declare(Tables tables, Options options) {
    GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW);
    var far = input.filter(List.of(), link -> !Arrays.equals(host(link, 0), host(link, 1)));
    Graph links = Graph.declare(tables, "links", far);
    var files = VertexValues.declare(tables, "files", options.location("--scores"));
    var scores = tables.doubles("scores", links.vertices(), Merge.max());
    ObjectTable<Long, List<Source>> best =
        tables.objects(
            "best",
            links.ranges(),
            Codec.listOf(Codec.ofRecord(Source.class)),
            Backlinks::merge,
            Lifetime.JOB);
    var output = tables.output();
    var read =
        tables.kernel(
            "read",
            partition ->
                partition
                    .of(files)
                    .forEach(
                        partition.of(links).ids(),
                        (id, score) -> {
                          if (id != -1) {
                            partition.of(scores).update(id, score);
                          }
                        }));
    var send =
        tables.kernel(
            "send",
            partition ->
                partition
                    .of(links)
                    .forEachVertex(
                        page -> {
                          var source = List.of(new Source(page.id(), page.get(scores)));
                          page.forEachEdge((to, _) -> partition.of(best).update(to, source));
                        }));
    var write =
        tables.kernel(
            "write",
            partition -> write(partition.of(links), partition.of(best), partition.of(output)));
    return controller -> Stream.of(read, send, write).forEach(controller::pass);
  }

  private static byte[] host(Fields link, int column) {
    ByteSlice host = Hosts.of(link.getBytes(column));
    return Arrays.copyOfRange(host.array(), host.offset(), host.offset() + host.length());
  }

  private static List<Source> merge(List<Source> one, List<Source> other) {
    return Stream.concat(one.stream(), other.stream())
        .distinct()
        .sorted(BEST_FIRST)
        .limit(10)
        .toList();
  }

  private static void write(
      Graph.View pages, ObjectTable.View<Long, List<Source>> best, Output.Lines lines) {
    long[][] sources = new long[pages.size()][0];
    best.forEach(
        (id, list) -> sources[pages.indexOf(id)] = list.stream().mapToLong(Source::id).toArray());
    for (int first = 0; first < pages.size(); first += PAGES_PER_BATCH) {
      int end = Math.min(pages.size(), first + PAGES_PER_BATCH);
      long[] all =
          IntStream.range(first, end)
              .boxed()
              .flatMapToLong(at -> Arrays.stream(sources[at]))
              .toArray();
      pages.ids().prefetch(all, all.length);
      for (int at = first; at < end; at++) {
        var names = Arrays.stream(sources[at]).mapToObj(pages.ids()::format);
        pages
            .ids()
            .write(lines, pages.idAt(at))
            .add(names.collect(Collectors.joining(" ")))
            .endLine();
      }
    }
  }
}
