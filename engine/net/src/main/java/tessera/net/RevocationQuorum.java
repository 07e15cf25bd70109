package tessera.net;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides when a process knows enough of the revocations to trust other nodes. It may have missed
 * some, and a revoked node looks like any other, so it first needs the lists of a majority of the
 * controllers, none of whom is on any of those lists. A revoked node at one controller's address
 * can then neither pass, nor have the others shut out by naming them. Not safe for several threads.
 *
 * <p>Controllers on an outside ZooKeeper work without a majority. There, once the others have
 * refused or had {@link #PATIENCE} to answer, those that no list names are believed.
 */
final class RevocationQuorum {
  static final Duration PATIENCE = Duration.ofSeconds(1);

  /** Bounds the search among answers that name each other. */
  private static final int MOST_COMPARED = 10;

  private List<String> controllers;
  private final boolean needsMajority;
  private final Map<String, Answer> answers = new HashMap<>();
  private final Set<String> failed = new HashSet<>();

  /** A controller's list, and the serial of the certificate with which it came. */
  private record Answer(long serial, List<Long> revoked) {}

  RevocationQuorum(List<String> controllers, boolean needsMajority) {
    this.controllers = controllers;
    this.needsMajority = needsMajority;
  }

  void growTo(List<String> more) {
    controllers = more;
  }

  void answered(String address, long serial, List<Long> revoked) {
    if (controllers.contains(address)) {
      answers.put(address, new Answer(serial, revoked));
    }
  }

  void failed(String address) {
    if (controllers.contains(address)) {
      failed.add(address);
    }
  }

  void forget() {
    answers.clear();
    failed.clear();
  }

  boolean hasAnswers() {
    return !answers.isEmpty();
  }

  /** The revocations to believe, if enough controllers have answered. */
  Optional<List<Long>> revoked(boolean patienceIsOver) {
    List<Answer> all = List.copyOf(answers.values());
    List<Answer> unnamed = all.stream().filter(each -> !isNamed(each, all)).toList();
    boolean allTried =
        controllers.stream().allMatch(each -> answers.containsKey(each) || failed.contains(each));
    if (isMajority(unnamed)
        || (!needsMajority && (allTried || patienceIsOver) && !unnamed.isEmpty())) {
      return Optional.of(unionOf(unnamed));
    }
    return IntStream.range(0, 1 << Math.min(all.size(), MOST_COMPARED))
        .mapToObj(bits -> subset(all, bits))
        .filter(some -> isMajority(some) && some.stream().noneMatch(each -> isNamed(each, some)))
        .findFirst()
        .map(RevocationQuorum::unionOf);
  }

  /** Why no node is trusted yet. */
  String explain() {
    List<String> silent = controllers.stream().filter(each -> !answers.containsKey(each)).toList();
    Collection<Answer> all = answers.values();
    List<String> named =
        controllers.stream()
            .filter(each -> answers.containsKey(each) && isNamed(answers.get(each), all))
            .toList();
    return "no majority of the %d controllers answers, so none is trusted"
            .formatted(controllers.size())
        + (named.isEmpty() ? "" : "; said to be revoked: " + String.join(", ", named))
        + (silent.isEmpty()
            ? ""
            : "; waiting for the other controllers, at %s. Each must run with the same cluster.properties; if one is gone for good, start it again at its address with an empty state directory"
                .formatted(String.join(", ", silent)));
  }

  private boolean isMajority(List<Answer> some) {
    return some.size() > controllers.size() / 2;
  }

  private static boolean isNamed(Answer answer, Collection<Answer> by) {
    return by.stream().anyMatch(each -> each.revoked.contains(answer.serial));
  }

  private static List<Answer> subset(List<Answer> all, int bits) {
    return IntStream.range(0, all.size())
        .filter(i -> (bits >> i & 1) == 1)
        .mapToObj(all::get)
        .toList();
  }

  private static List<Long> unionOf(List<Answer> some) {
    return some.stream().flatMap(each -> each.revoked.stream()).distinct().toList();
  }
}
