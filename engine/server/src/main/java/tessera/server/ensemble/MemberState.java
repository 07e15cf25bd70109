package tessera.server.ensemble;

/**
 * What a member says of itself. Between elections its history is at rest, and both bounds are the
 * same.
 *
 * @param promisedEpoch it will follow no leader of an earlier epoch
 * @param holds its history reaches at least this far
 * @param mayHold and at most this far
 * @param serving whether it is in a working quorum, in the promised epoch
 */
record MemberState(long promisedEpoch, LogPosition holds, LogPosition mayHold, boolean serving) {
  static MemberState atRest(long promisedEpoch, LogPosition position) {
    return new MemberState(promisedEpoch, position, position, false);
  }
}
