package tessera.formats;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tessera.api.FileInput;
import tessera.api.Input;
import tessera.api.Points;
import tessera.formats.vectors.PointTable;

/** Some workers' tables of points. */
final class PointWorkers extends InlineWorkers<PointTable> {
  PointWorkers(String location, int workers) {
    this(new Points(0, "vectors", FileInput.of(location), false), workers);
  }

  PointWorkers(Points points, int workers) {
    this(points, List.of(), workers);
  }

  PointWorkers(Points points, List<Input<?>> allInputs, int workers) {
    super(() -> new PointTable(points, allInputs, Storage.files(), localFiles()), workers);
  }

  /** Every point, at the place of its number. */
  List<List<Float>> points() {
    Map<Long, Supplier<List<Float>>> all = new TreeMap<>();
    for (int partition = 0; partition < placement().partitions(); partition++) {
      Points.View view = tables.get(placement().ownerOf(partition)).view(partition, this);
      // The values are looked at only afterwards, as a visitor may keep the array.
      view.forEach(
          (number, values, offset) ->
              all.put(
                  number,
                  () ->
                      IntStream.range(0, view.dimensions())
                          .mapToObj(i -> values[offset + i])
                          .toList()));
    }
    return all.values().stream().map(Supplier::get).toList();
  }
}
