package tessera.node.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tessera.node.ensemble.Testimony.Question;
import tessera.node.ensemble.Testimony.Wish;

class GuardTest {
  private final Guard guard = new Guard(0, 3);

  @Test
  void aRestartedMemberFollowsOnlyALeaderThatHasAllThatAnyOtherHas() throws Exception {
    guard.stand(atRest(1, 5));
    guard.hear(1, atRest(1, 7));
    assertThat(consents(guard, 1)).isFalse();
    guard.hear(2, atRest(1, 9));
    assertThat(consents(guard, 0)).isFalse();
    assertThat(consents(guard, 1)).isFalse();
    assertThat(consents(guard, 2)).isTrue();
  }

  @Test
  void aLeaderThatMayStillCommitOutranksAnyHistoryOfItsEpoch() throws Exception {
    guard.stand(atRest(1, 5));
    guard.hear(1, atRest(1, 9));
    guard.hear(2, leading(1));
    assertThat(consents(guard, 1)).isFalse();
    assertThat(consents(guard, 2)).isTrue();
  }

  @Test
  void aRestartedMemberRenewsThePromisesThatItMayHaveMade() {
    guard.stand(atRest(1, 5));
    guard.hear(1, leading(1));
    guard.hear(2, Standing.atRest(4, new Position(1, 5)));
    assertThat(guard.forgottenPromise()).isEqualTo(4);
  }

  @Test
  void aMemberThatHasServedNeedsNoWitnessesUntilItRestarts() throws Exception {
    guard.stand(following(1));
    guard.stand(atRest(1, 5));
    assertThat(consents(guard, 1)).isTrue();
    guard.restart();
    guard.stand(atRest(1, 5));
    assertThat(consents(guard, 1)).isFalse();
  }

  @Test
  void ofFiveAMajorityThatServesIsEnoughButOneAtRestIsNot() throws Exception {
    Guard ofFive = new Guard(0, 5);
    ofFive.stand(atRest(0, 0));
    ofFive.hear(1, leading(2));
    ofFive.hear(2, following(2));
    ofFive.hear(3, atRest(2, 8));
    assertThat(consents(ofFive, 1)).isFalse();
    ofFive.hear(3, following(2));
    assertThat(consents(ofFive, 1)).isTrue();
  }

  @Test
  void aPledgeShutsOutTheThirdMemberUntilItIsReleased() throws Exception {
    guard.stand(atRest(1, 0));
    guard.hear(1, leading(2));
    guard.hear(2, atRest(1, 0));
    assertThat(consents(guard, 1)).isTrue();
    guard.stand(following(2));
    guard.pledgeTo(1);
    assertThat(consents(guard, 2)).isFalse();
    guard.released();
    assertThat(consents(guard, 2)).isTrue();
  }

  @Test
  void anInheritedPledgeStandsInForTheThirdMembersAnswer() throws Exception {
    guard.stand(atRest(1, 5));
    guard.inherit(new Guard.Pledge(1, new Position(2, 20)));
    guard.hear(1, atRest(2, 19));
    assertThat(consents(guard, 1)).isFalse();
    guard.hear(1, atRest(2, 20));
    assertThat(consents(guard, 1)).isTrue();
  }

  @Test
  void aWishToHoldThatIsOvertakenByItsReleaseIsIgnored() {
    guard.stand(leading(1));
    Witness witness = new Witness(guard);
    long token = ask(witness, Wish.NOTHING, 0).token();
    Testimony.Answer held = ask(witness, Wish.HOLD, token);
    assertThat(held.held()).contains(new Position(1, 3));
    assertThat(ask(witness, Wish.RELEASE, held.token()).held()).isEmpty();
    assertThat(ask(witness, Wish.HOLD, held.token()).held()).isEmpty();
  }

  private static Testimony.Answer ask(Witness witness, Wish wish, long token) {
    Question question = Question.decode(new Question(1, wish, token, new Position(1, 3)).encode());
    return Testimony.Answer.decode(witness.answer(question).encode());
  }

  private static boolean consents(Guard guard, int leader) throws InterruptedException {
    return guard.awaitConsent(leader, Duration.ZERO);
  }

  private static Standing atRest(long epoch, long zxid) {
    return Standing.atRest(epoch, new Position(epoch, zxid));
  }

  private static Standing leading(long epoch) {
    return new Standing(epoch, Position.allOf(epoch), Position.allOf(epoch), true);
  }

  private static Standing following(long epoch) {
    return new Standing(epoch, Position.START, Position.allOf(epoch), true);
  }
}
