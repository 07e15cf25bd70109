package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Points;

/**
 * Finds points' nearest centroids, a batch at a time: the lowest index with the least distance,
 * among all the centroids, or among those of the few {@link Groups} that a point probes.
 */
final class Nearest {
  /** In place of a number of probes. */
  static final int EXACT = Integer.MAX_VALUE;

  /** A batch of a two-level search is large enough to bring each group about so many points. */
  private static final int POINTS_PER_GROUP = 48;

  private static final int MOST_POINTS = 2048;

  private final Consumer<Query> sink;
  private final Query[] batch;
  private final Search search;

  // In a two-level search, the same points in search of their groups.
  private final Query[] probing;
  private final @Nullable Search groupSearch;

  private int waiting;

  /** The sink gets each point when its search is over, and must not keep it. */
  Nearest(Centroids centroids, int probes, Consumer<Query> sink) {
    this(centroids, probes, 1, sink);
  }

  /** The same for so many nearest centroids of each point. */
  Nearest(Centroids centroids, int probes, int kept, Consumer<Query> sink) {
    this.sink = sink;
    int groups = Groups.countFor(centroids.count());
    if (probes >= groups) {
      // Many stripes come from memory, once for each batch.
      batch = queries(Filter.SLOTS * Math.clamp(centroids.count() / Simd.COLUMNS, 1, 8), kept);
      search = new Search(centroids.bounds(), batch);
      probing = new Query[0];
      groupSearch = null;
    } else {
      batch =
          queries(Math.clamp(POINTS_PER_GROUP * groups / probes, Filter.SLOTS, MOST_POINTS), kept);
      search = new Search(centroids.groups().members(), batch);
      probing = queries(batch.length, Math.min(probes, centroids.groups().centres().count()));
      groupSearch = new Search(centroids.groups().centres().bounds(), probing);
    }
  }

  private static Query[] queries(int count, int kept) {
    Query[] queries = new Query[count];
    Arrays.setAll(queries, _ -> new Query(kept));
    return queries;
  }

  static void findAll(Points.View points, Centroids centroids, Consumer<Query> sink) {
    Nearest search = new Nearest(centroids, EXACT, sink);
    points.forEach(search::add);
    search.flush();
  }

  /** Adds a point, which the sink gets by the next {@link #flush} at the latest. */
  void add(long number, float[] values, int offset) {
    add(number, values, offset, Query.NONE, 0);
  }

  /**
   * The same for a point of which something is known.
   *
   * @param favourite a centroid that is tried whatever its group, or {@link Query#NONE}
   * @param others no other centroid is at a lesser squared distance
   */
  void add(long number, float[] values, int offset, int favourite, double others) {
    Query point = batch[waiting];
    point.reset(number, values, offset);
    if (favourite != Query.NONE) {
      search.offer(point, favourite);
    }
    if (point.distance() < others) {
      point.ruleOut(others);
      sink.accept(point);
    } else if (++waiting == batch.length) {
      flush();
    }
  }

  void flush() {
    if (groupSearch != null) {
      probe(groupSearch);
    } else {
      for (int row = 0; row < waiting; row++) {
        search.want(row, 0);
      }
    }
    search.run(waiting);
    for (int row = 0; row < waiting; row++) {
      sink.accept(batch[row]);
    }
    waiting = 0;
  }

  private void probe(Search groups) {
    for (int row = 0; row < waiting; row++) {
      probing[row].reset(batch[row].number, batch[row].values, batch[row].offset);
      groups.want(row, 0);
    }
    groups.run(waiting);
    for (int row = 0; row < waiting; row++) {
      for (int group : probing[row].kept) {
        search.want(row, group);
      }
      // Nothing is known of the other groups.
      batch[row].ruleOut(0);
    }
  }
}
