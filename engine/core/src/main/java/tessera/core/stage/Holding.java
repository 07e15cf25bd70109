package tessera.core.stage;

/**
 * What the driver knows of one result on one worker.
 *
 * @param hasData whether it is more than its summary
 * @param nanos how long its task took there, or 0 if it was copied
 */
record Holding(
    long stage, int task, int worker, long digest, int summaryBytes, boolean hasData, long nanos) {
  static Holding of(long stage, int task, int worker, Result result) {
    Block summary = result.summary();
    return new Holding(
        stage,
        task,
        worker,
        summary.tag(),
        summary.bytes().length(),
        result.blocks().size() > 1,
        result.nanos);
  }
}
