package tessera.server.ensemble;

/**
 * How far a history has come, in the order in which ZooKeeper elects: a later history holds every
 * write that was committed in an earlier one.
 *
 * @param epoch that of the last ZooKeeper leader with which the history was brought in line
 * @param zxid its last transaction
 */
record LogPosition(long epoch, long zxid) {
  static final LogPosition START = new LogPosition(0, 0);

  /** Everything that the leader of the epoch has proposed, or ever will. */
  static LogPosition allOf(long epoch) {
    return new LogPosition(epoch, Long.MAX_VALUE);
  }

  boolean reaches(LogPosition other) {
    return epoch != other.epoch ? epoch > other.epoch : zxid >= other.zxid;
  }
}
