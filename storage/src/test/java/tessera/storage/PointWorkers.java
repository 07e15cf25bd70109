package tessera.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.Points;
import tessera.engine.step.InputTable.Loaded;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.step.Steps;
import tessera.storage.vectors.PointTable;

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
