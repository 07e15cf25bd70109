package tessera.graph.view;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.ReadSummary;

/** Edges in memory, in a fixed number of splits. Counts how many it is asked to read. */
final class ListedEdges implements EdgeReader {
  record Edge(long source, long target, double weight) {}

  static final String VERTICES = "vertices";
  private static final int SPLITS = 24;

  final List<Edge> edges = new ArrayList<>();
  final List<Edge> vertices = new ArrayList<>();
  String version = "1";
  long edgesRead;

  void add(long source, long target) {
    edges.add(new Edge(source, target, 1 + Math.floorMod(source ^ target, 7) / 10.0));
  }

  @Override
  public List<Split> split(FileInput input, long targetBytes) {
    String location = input.name();
    long size = at(location).size();
    return IntStream.range(0, SPLITS)
        .mapToObj(
            i ->
                new Split(
                    location, size * i / SPLITS, size * (i + 1) / SPLITS, 100, version, List.of()))
        .toList();
  }

  @Override
  public ReadSummary read(Split split, Columns columns, Sink sink) {
    for (long from = split.start(); from < split.end(); from += 1000) {
      List<Edge> batch =
          at(split.location()).subList((int) from, (int) Math.min(split.end(), from + 1000));
      edgesRead += batch.size();
      sink.accept(
          batch.stream().mapToLong(Edge::source).toArray(),
          batch.stream().mapToLong(Edge::target).toArray(),
          batch.stream().mapToDouble(Edge::weight).toArray(),
          batch.size());
    }
    return ReadSummary.EMPTY;
  }

  @Override
  public long estimateLinks(List<Split> splits) {
    return edges.size();
  }

  private List<Edge> at(String location) {
    return location.equals(VERTICES) ? vertices : edges;
  }
}
