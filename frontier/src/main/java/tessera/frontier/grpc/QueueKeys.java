package tessera.frontier.grpc;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.formats.urls.HostNames;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * Finds the queue that a crawler means. All the spellings of a host share the queue of its {@link
 * HostNames name}, whether the host comes from a URL or is given as a key.
 *
 * <p>A frontier that began before hosts had one name may have stored URLs under another spelling.
 * Nothing is moved: such a queue keeps its URLs, its delay and its spelling until it is deleted. No
 * new one is ever made, so the answer for a URL cannot change while it is leased. Only spellings
 * that differ from their names cost a question to the cluster.
 */
record QueueKeys(Partitions partitions) {
  /** Other keys are the crawler's own words, such as {@code Shard1} or {@code 1.5}. */
  private static final Pattern DOMAIN =
      Pattern.compile("[^A-Z/:@?#\\\\ ]+[.\u3002][^A-Z/:@?#\\\\ .0-9][^A-Z/:@?#\\\\ .]*\\.*");

  /** The key of a new queue that a crawler calls so. */
  static String usual(String key) {
    String name = key.length() > Items.MOST_KEY_CHARACTERS ? key : HostNames.of(key);
    return !name.equals(key)
            && name.length() <= Items.MOST_KEY_CHARACTERS
            && DOMAIN.matcher(key).matches()
        ? name
        : key;
  }

  /** The key of the queue that a crawler calls so. */
  String resolve(QueueName spelt) {
    Url any = new Url(spelt, "", new byte[0]);
    return stored(List.of(any)).isEmpty() ? usual(spelt.key()) : spelt.key();
  }

  /** Each URL in the queue that it belongs to. */
  List<Url> resolve(List<Items.Parsed> urls) {
    List<Url> questions =
        urls.stream().filter(Items.Parsed::isRenamed).map(QueueKeys::question).toList();
    Set<Integer> stored = stored(questions);
    List<Url> resolved = new ArrayList<>(urls.size());
    int asked = 0;
    for (Items.Parsed each : urls) {
      boolean stays = each.isRenamed() && stored.contains(asked++);
      resolved.add(
          stays ? new Url(each.spelt(), each.url().text(), each.url().metadata()) : each.url());
    }
    return resolved;
  }

  /**
   * In {@code http://a\@b/} the host was taken to be b. That queue is another host's, so it keeps
   * only the URLs that it has.
   */
  private static Url question(Items.Parsed parsed) {
    boolean sameHost = usual(parsed.spelt().key()).equals(parsed.url().queue().key());
    return new Url(parsed.spelt(), sameHost ? "" : parsed.url().text(), new byte[0]);
  }

  /** The positions of those that are stored, as {@link Command.Holds} means it. */
  private Set<Integer> stored(List<Url> questions) {
    Map<Integer, List<Integer>> shares =
        IntStream.range(0, questions.size())
            .boxed()
            .collect(Collectors.groupingBy(at -> partitions.of(questions.get(at).queue())));
    Map<Integer, Command> commands = new TreeMap<>();
    shares.forEach(
        (partition, share) ->
            commands.put(
                partition, new Command.Holds(share.stream().map(questions::get).toList())));
    Set<Integer> stored = new HashSet<>();
    partitions
        .ask(commands, Answer.Held.class)
        .forEach(
            (partition, held) ->
                held.positions()
                    .forEach(
                        at -> stored.add(Objects.requireNonNull(shares.get(partition)).get(at))));
    return stored;
  }
}
