package tessera.server.ensemble;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** The messages by which a restarted member learns the others' states; see {@link VoteGuard}. */
final class RecoveryMessage {
  private static final int MOST_BYTES = 96;
  private static final List<ConstraintAction> ACTIONS =
      List.of(ConstraintAction.NOTHING, ConstraintAction.HOLD, ConstraintAction.RELEASE);

  private RecoveryMessage() {}

  /** What the receiver is to do with the sender's quorum constraint. */
  enum ConstraintAction {
    NOTHING,
    HOLD,
    RELEASE
  }

  /**
   * Asks for a member's state.
   *
   * @param token from that member's last reply, so that a delayed request to hold is ignored
   */
  record Request(int asker, ConstraintAction action, long token, LogPosition from) {
    ByteBuffer encode() {
      ByteBuffer frame =
          ByteBuffer.allocate(MOST_BYTES).putInt(asker).put((byte) ACTIONS.indexOf(action));
      return put(frame.putLong(token), from).flip();
    }

    static Request decode(ByteBuffer frame) {
      return new Request(
          frame.getInt(), ACTIONS.get(frame.get()), frame.getLong(), position(frame));
    }
  }

  /**
   * The reply to a {@link Request}.
   *
   * @param memberState empty if the member cannot read its disk
   * @param held where the asker's quorum constraint starts, if the member holds one
   */
  record Reply(long token, Optional<MemberState> memberState, Optional<LogPosition> held) {
    ByteBuffer encode() {
      ByteBuffer frame =
          put(ByteBuffer.allocate(MOST_BYTES).putLong(token), memberState.isPresent());
      if (memberState.isPresent()) {
        put(frame.putLong(memberState.get().promisedEpoch()), memberState.get().holds());
        put(put(frame, memberState.get().mayHold()), memberState.get().serving());
      }
      put(frame, held.isPresent());
      held.ifPresent(from -> put(frame, from));
      return frame.flip();
    }

    static Reply decode(ByteBuffer frame) {
      return new Reply(
          frame.getLong(),
          flag(frame)
              ? Optional.of(
                  new MemberState(frame.getLong(), position(frame), position(frame), flag(frame)))
              : Optional.empty(),
          flag(frame) ? Optional.of(position(frame)) : Optional.empty());
    }
  }

  private static ByteBuffer put(ByteBuffer frame, LogPosition position) {
    return frame.putLong(position.epoch()).putLong(position.zxid());
  }

  private static ByteBuffer put(ByteBuffer frame, boolean flag) {
    return frame.put((byte) (flag ? 1 : 0));
  }

  private static LogPosition position(ByteBuffer frame) {
    return new LogPosition(frame.getLong(), frame.getLong());
  }

  private static boolean flag(ByteBuffer frame) {
    return frame.get() != 0;
  }
}
