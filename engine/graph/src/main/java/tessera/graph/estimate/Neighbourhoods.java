package tessera.graph.estimate;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Sorts the targets of excerpts that come source by source into those nearby and those elsewhere.
 */
final class Neighbourhoods {
  /** A site may reach past the end of an excerpt, by up to this many times its length. */
  private static final int REACH = 16;

  /** For each vertex of an excerpt that is a target there, how many of its edges point at it. */
  final IntStream.Builder inDegrees = IntStream.builder();

  final LongStream.Builder elsewhere = LongStream.builder();
  long sources;
  final LongStream.Builder vertices = LongStream.builder();

  /** In input sorted by source, an excerpt's vertices are those within the range of its sources. */
  void addSorted(Excerpt excerpt, double allIds) {
    Counts own = addSources(excerpt);
    Counts targets = Counts.of(excerpt.targets());
    long first = own.ids()[0];
    long last = own.ids()[own.ids().length - 1];
    double reach = Math.min(REACH * ((double) last - first), allIds / 100);
    for (int i = 0; i < targets.ids().length; i++) {
      long id = targets.ids()[i];
      if (id >= first && id <= last) {
        addNearby(own, id, targets.times()[i]);
      } else if (id < first - reach || id > last + reach) {
        addElsewhere(id, targets.times()[i]);
      }
    }
  }

  /** Otherwise they are its sources, and the targets that it repeats and no other excerpt has. */
  void addUnsorted(Excerpt excerpt, Counts allTargets) {
    Counts own = addSources(excerpt);
    Counts targets = Counts.of(excerpt.targets());
    for (int i = 0; i < targets.ids().length; i++) {
      long id = targets.ids()[i];
      int times = targets.times()[i];
      if (own.timesOf(id) > 0 || (times > 1 && times == allTargets.timesOf(id))) {
        addNearby(own, id, times);
      } else {
        addElsewhere(id, times);
      }
    }
  }

  private Counts addSources(Excerpt excerpt) {
    Counts own = Counts.of(excerpt.sources());
    sources += own.ids().length;
    Arrays.stream(own.ids()).forEach(vertices);
    return own;
  }

  private void addNearby(Counts own, long id, int times) {
    inDegrees.add(times);
    if (own.timesOf(id) == 0) {
      vertices.add(id);
    }
  }

  private void addElsewhere(long id, int times) {
    LongStream.range(0, times).forEach(_ -> elsewhere.add(id));
  }
}
