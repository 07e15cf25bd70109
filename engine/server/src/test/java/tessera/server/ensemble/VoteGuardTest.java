package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.metadata.Ancestry;
import tessera.protocol.Wire;
import tessera.server.ensemble.RecoveryMessage.ConstraintAction;
import tessera.server.ensemble.RecoveryMessage.Request;
import tessera.server.ensemble.VoteGuard.Disk;

class VoteGuardTest {
  private final VoteGuard guard = new VoteGuard(0, 3);

  @Test
  void aMemberWhoseDiskHangsGivesNoStateUntilItAnswers() {
    VoteGuard hung = new VoteGuard(0, 3);
    hung.setState(MemberState.atRest(1, LogPosition.START));
    RecoveryResponder responder = new RecoveryResponder(hung, () -> new Acknowledgements(3));
    var request =
        new RecoveryMessage.Request(
            1, 0, RecoveryMessage.ConstraintAction.NOTHING, 0, Optional.empty(), Optional.empty());

    hung.diskHung = true;
    assertThat(responder.answer(request).memberState()).isEmpty();
    hung.diskHung = false;
    assertThat(responder.answer(request).memberState()).isPresent();
  }

  @Test
  void aRestartedMemberFollowsOnlyALeaderThatHasAllThatAnyOtherHas() throws Exception {
    guard.setState(atRest(1, 5));
    guard.hear(1, atRest(1, 7));
    assertThat(consents(guard, 1)).isFalse();
    guard.hear(2, atRest(1, 9));
    assertThat(consents(guard, 0)).isFalse();
    assertThat(consents(guard, 1)).isFalse();
    assertThat(consents(guard, 2)).isTrue();
  }

  @Test
  void leaderThatMayStillCommitCountsAsAheadOfAnyLogOfItsEpoch() throws Exception {
    guard.setState(atRest(1, 5));
    guard.hear(1, atRest(1, 9));
    guard.hear(2, leading(1));
    assertThat(consents(guard, 1)).isFalse();
    assertThat(consents(guard, 2)).isTrue();
  }

  @Test
  void aRestartedMemberRenewsThePromisesThatItMayHaveMade() {
    guard.setState(atRest(1, 5));
    guard.hear(1, leading(1));
    guard.hear(2, MemberState.atRest(4, new LogPosition(1, 5)));
    assertThat(guard.forgottenPromise()).isEqualTo(4);
  }

  @Test
  void memberThatHasServedNeedsNoRecoveryRepliesUntilItRestarts() throws Exception {
    guard.setState(following(1));
    guard.setState(atRest(1, 5));
    assertThat(consents(guard, 1)).isTrue();
    guard.restart();
    guard.setState(atRest(1, 5));
    assertThat(consents(guard, 1)).isFalse();
  }

  @Test
  void ofFiveMembersAServingMajorityIsEnoughButAnIdleOneIsNot() throws Exception {
    VoteGuard ofFive = new VoteGuard(0, 5);
    ofFive.setState(atRest(0, 0));
    ofFive.hear(1, leading(2));
    ofFive.hear(2, following(2));
    ofFive.hear(3, atRest(2, 8));
    assertThat(consents(ofFive, 1)).isFalse();
    ofFive.hear(3, following(2));
    assertThat(consents(ofFive, 1)).isTrue();
  }

  @Test
  void quorumConstraintExcludesTheThirdMemberUntilItIsReleased() throws Exception {
    guard.setState(atRest(1, 0));
    guard.hear(1, leading(2));
    guard.hear(2, atRest(1, 0));
    assertThat(consents(guard, 1)).isTrue();
    guard.setState(following(2));
    guard.constrainTo(List.of(1), true);
    assertThat(consents(guard, 2)).isFalse();
    guard.released(1);
    assertThat(consents(guard, 2)).isTrue();
  }

  @Test
  void inheritedQuorumConstraintReplacesTheThirdMembersReply() throws Exception {
    guard.setState(atRest(1, 5));
    guard.hearOfHold(1, constraint(new LogPosition(2, 20), 1));
    guard.hear(1, atRest(2, 19));
    assertThat(consents(guard, 1)).isFalse();
    guard.hear(1, atRest(2, 20));
    assertThat(consents(guard, 1)).isTrue();
  }

  @Test
  void memberOfFiveRestartsBesideTwoOnlyIfBothStillHoldItsConstraint() throws Exception {
    VoteGuard ofFive = new VoteGuard(0, 5);
    var given = constraint(new LogPosition(2, 0), 1, 2);
    ofFive.setState(atRest(1, 5));
    ofFive.hearOfHold(1, given);
    ofFive.hear(1, atRest(2, 9));
    assertThat(consents(ofFive, 1)).isFalse();

    ofFive.hearOfHold(2, given);
    ofFive.hear(2, atRest(2, 8));
    assertThat(consents(ofFive, 2)).isFalse();
    assertThat(consents(ofFive, 1)).isTrue();
    assertThat(ofFive.actionFor(1, List.of(1, 2, 3))).isEqualTo(ConstraintAction.NOTHING);

    ofFive.hearOfHold(2, Optional.empty());
    assertThat(consents(ofFive, 1)).isFalse();
    assertThat(ofFive.actionFor(1, List.of(1, 2))).isEqualTo(ConstraintAction.RELEASE);
  }

  /** Passes only while its bug shows: the silent partners never confirm that they have let go. */
  @Test
  @Tag("known-bug")
  void memberOfFiveJoinsTwoThatReturnAsItsPartnersFallSilent() throws Exception {
    VoteGuard ofFive = constrainedLeaderOfFive(true);
    ofFive.hear(3, atRest(1, 5));
    ofFive.hear(4, atRest(1, 5));
    assertThat(ofFive.actionFor(1, List.of(3, 4))).isEqualTo(ConstraintAction.RELEASE);

    assertThat(consents(ofFive, 3)).isFalse();
    assertThat(ofFive.constraint()).as("as a leader, it counts no quorum with them").isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void constraintEndsWithBothPartnersOnlyIfTheOthersWereMerelySilent(boolean silent) {
    VoteGuard ofFive = constrainedLeaderOfFive(silent);
    ofFive.outlive(List.of(1));
    assertThat(ofFive.constraint()).isPresent();

    ofFive.outlive(List.of(1, 2));

    assertThat(ofFive.constraint().isEmpty()).isEqualTo(silent);
  }

  @ParameterizedTest
  @CsvSource({"true, 7, true", "true, 8, false", "false, 8, true"})
  void constraintThatMayHaveEndedCountsOnlyWithTheSameDisk(
      boolean silent, long disk, boolean counts) throws Exception {
    var given = constrainedLeaderOfFive(silent).constraint();
    VoteGuard restarted = new VoteGuard(0, 5);
    restarted.disk = () -> disk;
    restarted.setState(atRest(1, 5));
    for (int partner : List.of(1, 2)) {
      restarted.hearOfHold(partner, given);
      restarted.hear(partner, atRest(1, 5));
    }

    assertThat(consents(restarted, 1)).isEqualTo(counts);
  }

  private static VoteGuard constrainedLeaderOfFive(boolean silent) {
    VoteGuard ofFive = new VoteGuard(0, 5);
    ofFive.disk = () -> 7;
    ofFive.setState(leading(1));
    ofFive.hear(1, following(1));
    ofFive.hear(2, following(1));
    ofFive.constrainTo(List.of(1, 2), silent);
    return ofFive;
  }

  @Test
  void holderOfASecondConstraintIsNotHeardUntilItLetsGo() {
    VoteGuard ofFive = new VoteGuard(0, 5);
    assertThat(ofFive.hearOfHold(1, constraint(LogPosition.START, 1, 2))).isTrue();

    assertThat(ofFive.hearOfHold(3, constraint(LogPosition.START, 3, 4))).isFalse();
    assertThat(ofFive.actionFor(3, List.of(1, 3))).isEqualTo(ConstraintAction.RELEASE);
  }

  @Test
  void memberOfAGrownEnsembleForgetsItsConstraintAndMustHearAllFive() throws Exception {
    guard.hearOfHold(1, constraint(LogPosition.START, 1));
    guard.setState(following(1));
    guard.growTo(5);
    guard.setState(atRest(1, 5));
    guard.hearOfHold(1, constraint(LogPosition.START, 1));
    for (int member = 1; member < 4; member++) {
      guard.hear(member, atRest(1, 5));
    }
    assertThat(consents(guard, 1)).isFalse();
    assertThat(guard.awaited()).contains("of ids [4]");
    guard.hear(4, atRest(0, 0));
    assertThat(consents(guard, 1)).isTrue();
  }

  @Test
  void sourcesAreTheDisksThatWereHeardBeforeTheFirstElection() throws Exception {
    guard.setState(atRest(0, 0));
    guard.hear(1, atRest(1, 7));
    guard.hearOfDisk(1, new Disk(11, Optional.empty()), guard.ownProofs());
    assertThat(consents(guard, 1)).isFalse();
    assertThat(guard.ownProofs().sources()).isEmpty();
    guard.hear(2, atRest(1, 5));
    guard.hearOfDisk(2, new Disk(12, Optional.empty()), guard.ownProofs());
    assertThat(consents(guard, 1)).isTrue();
    guard.setState(following(2));
    guard.hearOfDisk(2, new Disk(22, Optional.empty()), guard.ownProofs());
    assertThat(consents(guard, 1)).isTrue();

    assertThat(guard.ownProofs().sources()).isEqualTo(Map.of(1, 11L, 2, 12L));
    guard.restart();
    assertThat(guard.ownProofs().sources()).isEmpty();
  }

  @Test
  void diskWhoseRecordsTheLeaderLacksIsNoSource() throws Exception {
    guard.setState(atRest(0, 0));
    guard.hear(1, atRest(3, 0));
    guard.hearOfDisk(1, new Disk(11, Optional.of(Histories.version(5))), guard.ownProofs());
    guard.hear(2, atRest(1, 9));
    guard.hearOfDisk(2, new Disk(12, Optional.of(Histories.version(9))), guard.ownProofs());
    assertThat(consents(guard, 1)).isTrue();

    guard.ancestry = Ancestry.of(Histories.endingAt(5));
    assertThat(guard.ownProofs().sources()).isEqualTo(Map.of(1, 11L));
    guard.ancestry = Ancestry.of(Histories.withSuccessorFrom(5));
    assertThat(guard.ownProofs().sources()).isEqualTo(Map.of(1, 11L, 2, 12L));
  }

  @Test
  void inheritedConstraintMakesTheLostDiskASource() throws Exception {
    guard.disk = () -> 20;
    guard.setState(atRest(0, 0));
    guard.hearOfHold(
        1, Optional.of(new VoteGuard.QuorumConstraint(List.of(1), LogPosition.START, 10, false)));
    guard.hear(1, atRest(1, 7));
    guard.hearOfDisk(1, new Disk(11, Optional.empty()), guard.ownProofs());

    assertThat(consents(guard, 1)).isTrue();
    assertThat(guard.ownProofs().sources()).isEqualTo(Map.of(0, 10L, 1, 11L));
  }

  @Test
  void holdRequestArrivingAfterItsReleaseIsIgnored() {
    guard.setState(leading(1));
    RecoveryResponder responder = new RecoveryResponder(guard, () -> new Acknowledgements(3));
    long token = ask(responder, ConstraintAction.NOTHING, 0).token();
    RecoveryMessage.Reply held = ask(responder, ConstraintAction.HOLD, token);
    assertThat(held.held()).isEqualTo(constraint(new LogPosition(1, 3), 0));
    assertThat(ask(responder, ConstraintAction.RELEASE, held.token()).held()).isEmpty();
    assertThat(ask(responder, ConstraintAction.HOLD, held.token()).held()).isEmpty();
  }

  private static RecoveryMessage.Reply ask(
      RecoveryResponder responder, ConstraintAction action, long token) {
    byte[] request =
        Wire.encode(
            Request.class,
            new Request(
                1, 0, action, token, constraint(new LogPosition(1, 3), 0), Optional.empty()));
    RecoveryMessage.Reply reply = responder.answer(Wire.decode(Request.class, request));
    return Wire.decode(
        RecoveryMessage.Reply.class, Wire.encode(RecoveryMessage.Reply.class, reply));
  }

  private static Optional<VoteGuard.QuorumConstraint> constraint(
      LogPosition from, Integer... partners) {
    return Optional.of(new VoteGuard.QuorumConstraint(List.of(partners), from, 0, false));
  }

  private static boolean consents(VoteGuard guard, int leader) throws InterruptedException {
    return guard.mayAccept(leader, Duration.ZERO);
  }

  private static MemberState atRest(long epoch, long zxid) {
    return MemberState.atRest(epoch, new LogPosition(epoch, zxid));
  }

  private static MemberState leading(long epoch) {
    return new MemberState(epoch, LogPosition.allOf(epoch), LogPosition.allOf(epoch), true);
  }

  private static MemberState following(long epoch) {
    return new MemberState(epoch, LogPosition.START, LogPosition.allOf(epoch), true);
  }
}
