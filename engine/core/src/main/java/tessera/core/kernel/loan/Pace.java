package tessera.core.kernel.loan;

/** The sums over the runs that have written files on one worker, in one pass. */
record Pace(int runs, long nanos, long bytes) {
  static final Pace UNKNOWN = new Pace(0, 0, 0);

  Pace with(long moreNanos, long moreBytes) {
    return new Pace(runs + 1, nanos + moreNanos, bytes + moreBytes);
  }

  /** 0 if it is unknown. */
  double nanosEach() {
    return (double) nanos / Math.max(1, runs);
  }

  double bytesEach() {
    return (double) bytes / Math.max(1, runs);
  }
}
