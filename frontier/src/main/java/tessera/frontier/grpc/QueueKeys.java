package tessera.frontier.grpc;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.HostKeys;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * Settles the keys that are {@linkplain HostKeys#isAmbiguous ambiguous}. Such a key is a word,
 * unless the job has recorded it as a former key: one that a host's queue had before an upgrade,
 * and that crawlers may therefore hold. That record is complete before any call is answered, and
 * never changes.
 */
final class QueueKeys {
  private static final int MOST_REMEMBERED = 1 << 14;

  private final Partitions partitions;
  private final Map<QueueName, Boolean> isFormer = new ConcurrentHashMap<>();

  QueueKeys(Partitions partitions) {
    this.partitions = partitions;
  }

  /** The queue that a crawler calls so. It asks the cluster only about an ambiguous key. */
  QueueName resolve(QueueName given) {
    return HostKeys.isAmbiguous(given.key()) && formerAmong(List.of(given)).isEmpty()
        ? given
        : given.asHost();
  }

  /** Each of the URLs that {@link Items} has parsed, in the queue that it belongs to. */
  List<Url> resolve(List<Url> urls) {
    Set<QueueName> former =
        formerAmong(
            urls.stream()
                .map(Url::queue)
                .distinct()
                .filter(queue -> HostKeys.isAmbiguous(queue.key()))
                .toList());
    return urls.stream().map(url -> former.contains(url.queue()) ? url.atHost() : url).toList();
  }

  private Set<QueueName> formerAmong(List<QueueName> names) {
    Set<QueueName> former = new HashSet<>();
    Map<Integer, Command.AreFormer> questions = new TreeMap<>();
    for (QueueName name : names) {
      Boolean known = isFormer.get(name);
      if (known == null) {
        questions
            .computeIfAbsent(
                partitions.of(name.asHost()), _ -> new Command.AreFormer(new ArrayList<>()))
            .keys()
            .add(name);
      } else if (known) {
        former.add(name);
      }
    }
    for (var answer : partitions.ask(questions, Answer.Former.class).entrySet()) {
      former.addAll(answer.getValue().keys());
      for (QueueName asked : Objects.requireNonNull(questions.get(answer.getKey())).keys()) {
        if (isFormer.size() >= MOST_REMEMBERED) {
          isFormer.clear();
        }
        isFormer.put(asked, former.contains(asked));
      }
    }
    return former;
  }
}
