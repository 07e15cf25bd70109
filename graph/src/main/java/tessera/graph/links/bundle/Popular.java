package tessera.graph.links.bundle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A page that about this many of a bundle's links point at. */
public record Popular(long id, long links) {
  private static final int LEAST_SIGHTINGS = 5;
  private static final int MOST = 8;

  /** The most popular in an even sample of the targets of so many links. */
  static List<Popular> among(long[] sample, long links) {
    long[] targets = sample.clone();
    Arrays.sort(targets);
    List<Popular> found = new ArrayList<>();
    for (int from = 0, to = 0; from < targets.length; from = to) {
      while (to < targets.length && targets[to] == targets[from]) {
        to++;
      }
      if (to - from >= LEAST_SIGHTINGS) {
        found.add(new Popular(targets[from], links * (to - from) / targets.length));
      }
    }
    found.sort(Comparator.comparingLong(Popular::links).reversed());
    return List.copyOf(found.subList(0, Math.min(MOST, found.size())));
  }
}
