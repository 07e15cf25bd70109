package tessera.jobs.kmeans;

import java.util.List;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Points;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * K-means: a {@link Start}, {@link Lloyd}'s rounds on all points or on a sample, and then the
 * centroids and every point's {@link Labels label}. The output has the same bits for any workers,
 * processors and crashes.
 */
public final class KMeans implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Settings settings = Settings.from(options);
    Output output =
        settings.distances()
            ? tables.output(
                List.of(Column.id("id"), Column.int64("cluster"), Column.float64("distance")))
            : tables.output();
    Points points = Points.declare(tables, "vectors", options, output, settings.use());
    // After the input's options have been read, so that --help lists them.
    if (settings.centroids().isPresent() == (settings.clusters() > 0)) {
      throw new BadInputException("kmeans needs either --k K or --centroids FILE, and not both");
    }
    Training training = new Training(points, settings.metric(), settings.probes());
    Lloyd lloyd = new Lloyd(tables, training);
    Start start =
        settings.centroids().isPresent()
            ? Start.given(tables, training, lloyd.table, settings)
            : Start.drawn(tables, training, lloyd.table, _ -> settings.clusters(), settings.seed());
    CentroidFile centroidFile = new CentroidFile(tables, lloyd.table, output);
    Labels labels = new Labels(tables, lloyd, output, settings.distances());

    return controller -> {
      int dimensions = points.dimensions(controller);
      settings
          .advice(settings.clusters(), points.count(controller), dimensions)
          .ifPresent(controller::note);
      int clusters = start.choose(controller);
      Runnable writeCentroids = centroidFile.writer(controller, clusters, dimensions);
      if (settings.probes() < Groups.countFor(clusters)) {
        controller.note(
            "the clusters are approximate: each vector searches %d of about %d groups of centroids"
                .formatted(settings.probes(), Groups.countFor(clusters)));
      }
      controller.expectRounds(settings.iterations() + labels.rounds(controller));
      double tolerance = settings.tolerance().orElse(0.0);
      Progress last = lloyd.train(controller, settings.iterations(), tolerance);
      if (last.furthest() <= tolerance) {
        controller.note("converged in round " + last.moves());
      } else if (settings.tolerance().isPresent()) {
        controller.warn(
            "did not converge to --tolerance %s in %d rounds (the last moved a centroid by %s; raise --iterations)"
                .formatted(tolerance, last.moves(), (float) last.furthest()));
      }
      writeCentroids.run();
      int empty = clusters - labels.write(controller, last);
      if (empty > 0 && !settings.onlyAssigns()) {
        controller.warn(
            "%d of the %d clusters are empty (try fewer clusters, or other initial centroids)"
                .formatted(empty, clusters));
      }
    };
  }
}
