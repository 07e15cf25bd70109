package tessera.node.ensemble;

/**
 * How far a history has come, in the order in which ZooKeeper elects: a later history holds every
 * write that was committed in an earlier one.
 *
 * @param epoch that of the last ZooKeeper leader with which the history was brought in line
 * @param zxid its last transaction
 */
record Position(long epoch, long zxid) {
  static final Position START = new Position(0, 0);

  /** Everything that the leader of the epoch has proposed, or ever will. */
  static Position allOf(long epoch) {
    return new Position(epoch, Long.MAX_VALUE);
  }

  boolean reaches(Position other) {
    return epoch != other.epoch ? epoch > other.epoch : zxid >= other.zxid;
  }
}
