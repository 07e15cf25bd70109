package tessera.graph.links;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tessera.api.FileInput;
import tessera.storage.links.LinkSource;
import tessera.storage.links.ReadSummary;
import tessera.storage.records.Split;

/** Links in memory, in a fixed number of splits. Counts how many it is asked to read. */
final class ListedLinks implements LinkSource {
  record Link(long source, long target, double weight) {}

  static final String VERTICES = "vertices";
  private static final int SPLITS = 24;

  final List<Link> links = new ArrayList<>();
  final List<Link> vertices = new ArrayList<>();
  String version = "1";
  long linksRead;

  void add(long source, long target) {
    links.add(new Link(source, target, 1 + Math.floorMod(source ^ target, 7) / 10.0));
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
      List<Link> batch =
          at(split.location()).subList((int) from, (int) Math.min(split.end(), from + 1000));
      linksRead += batch.size();
      sink.accept(
          batch.stream().mapToLong(Link::source).toArray(),
          batch.stream().mapToLong(Link::target).toArray(),
          batch.stream().mapToDouble(Link::weight).toArray(),
          batch.size());
    }
    return ReadSummary.EMPTY;
  }

  @Override
  public long estimateLinks(List<Split> splits) {
    return links.size();
  }

  private List<Link> at(String location) {
    return location.equals(VERTICES) ? vertices : links;
  }
}
