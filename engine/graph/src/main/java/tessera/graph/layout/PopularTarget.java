package tessera.graph.layout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A vertex that about this many of a group's edges point at. */
public record PopularTarget(long id, long edges) {
  private static final int LEAST_SIGHTINGS = 5;

  /** The most popular, at most so many, in a sorted sample of the targets of so many edges. */
  public static List<PopularTarget> among(long[] sample, long edges, int most) {
    List<PopularTarget> found = new ArrayList<>();
    for (int from = 0, to = 0; from < sample.length; from = to) {
      while (to < sample.length && sample[to] == sample[from]) {
        to++;
      }
      if (to - from >= LEAST_SIGHTINGS) {
        found.add(new PopularTarget(sample[from], edges * (to - from) / sample.length));
      }
    }
    found.sort(Comparator.comparingLong(PopularTarget::edges).reversed());
    return List.copyOf(found.subList(0, Math.min(most, found.size())));
  }
}
