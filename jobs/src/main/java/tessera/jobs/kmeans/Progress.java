package tessera.jobs.kmeans;

import tessera.api.Codec;

/** How often the centroids have moved, and the furthest that any went the last time. */
record Progress(int moves, double furthest) {
  static final Progress START = new Progress(0, Double.POSITIVE_INFINITY);
  static final Codec<Progress> CODEC = Codec.ofRecord(Progress.class);

  Progress next(double distance) {
    return new Progress(moves + 1, distance);
  }

  /** With the last move made longer by the rounding of the centroids. */
  Progress rounded(double distance) {
    return new Progress(moves, furthest + distance);
  }
}
