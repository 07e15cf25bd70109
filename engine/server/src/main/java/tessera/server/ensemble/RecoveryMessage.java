package tessera.server.ensemble;

import java.nio.ByteBuffer;
import java.util.Optional;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Wire;
import tessera.protocol.spi.Network;
import tessera.server.ensemble.VoteGuard.QuorumConstraint;

/** The messages by which a restarted member learns the others' states; see {@link VoteGuard}. */
final class RecoveryMessage {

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
   * @param incarnation see {@link VoteGuard#incarnation}
   * @param token from that member's last reply, so that a delayed request to hold is ignored
   * @param lacks a version that the asker's history is known to lack; see {@link Branches}
   */
  record Request(
      int asker,
      long incarnation,
      ConstraintAction action,
      long token,
      Optional<QuorumConstraint> constraint,
      Optional<MetadataVersion> lacks) {}

  /**
   * The reply to a {@link Request}.
   *
   * @param members how many the ensemble has that the state is of
   * @param planned how many the member's cluster directory names
   * @param insisting whether it counts no write as done on two disks; see {@link Growth}
   * @param memberState empty if the member cannot read its disk
   * @param proofs what it can prove about its records
   * @param held the asker's quorum constraint, if the member holds one
   * @param lacks a version that the member's history is known to lack
   * @param supplies whether it has the one that the asker lacks
   * @param leased whether it gives the asker one of its {@link WriteLeases}
   */
  record Reply(
      long token,
      int members,
      int planned,
      boolean insisting,
      Optional<MemberState> memberState,
      VoteGuard.Disk disk,
      VoteGuard.Proofs proofs,
      Optional<QuorumConstraint> held,
      Optional<MetadataVersion> lacks,
      boolean supplies,
      boolean leased) {}

  static <T> void send(Network.Connection connection, Class<T> type, T message) {
    connection.send(ByteBuffer.wrap(Wire.encode(type, message)), ByteBuffer.allocate(0));
  }

  static <T> T decode(Class<T> type, ByteBuffer frame) {
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    return Wire.decode(type, bytes);
  }
}
