package tessera.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tessera.api.Points;
import tessera.formats.vectors.PointTable;

/** Some workers' tables of points. */
final class PointWorkers extends InlineWorkers<PointTable> {
  PointWorkers(String location, int workers) {
    super(() -> new PointTable(new Points(0, "vectors", location), Storage.files()), workers);
  }

  /** Every point, at the place of its number. */
  List<List<Float>> points() {
    List<List<Float>> all = new ArrayList<>();
    for (int partition = 0; partition < placement().partitions(); partition++) {
      Points.View view = tables.get(placement().ownerOf(partition)).view(partition, this);
      view.forEach(
          (number, values, offset) ->
              all.add(
                  (int) number,
                  IntStream.range(0, view.dimensions())
                      .mapToObj(i -> values[offset + i])
                      .toList()));
    }
    return all;
  }
}
