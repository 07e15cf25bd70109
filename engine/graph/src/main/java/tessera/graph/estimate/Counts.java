package tessera.graph.estimate;

import java.util.Arrays;

/** Distinct ids, ascending, and how often each occurred. */
record Counts(long[] ids, int[] times) {
  static Counts of(long[] occurrences) {
    long[] ids = occurrences.clone();
    Arrays.sort(ids);
    int[] times = new int[ids.length];
    int distinct = 0;
    for (long id : ids) {
      if (distinct == 0 || ids[distinct - 1] != id) {
        ids[distinct++] = id;
      }
      times[distinct - 1]++;
    }
    return new Counts(Arrays.copyOf(ids, distinct), Arrays.copyOf(times, distinct));
  }

  /** The fraction of the ids that occurred just once. */
  double novelty() {
    return (double) Arrays.stream(times).filter(each -> each == 1).count()
        / Math.max(1, ids.length);
  }
}
