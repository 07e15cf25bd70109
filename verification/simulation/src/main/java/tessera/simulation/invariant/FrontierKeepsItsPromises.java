package tessera.simulation.invariant;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.Url;
import tessera.testkit.world.World;

/**
 * A crawl that one client uses, a call at a time, has exactly the URLs and dates that were
 * acknowledged. It hands out no URL before its date, and none that is leased.
 */
public final class FrontierKeepsItsPromises extends Invariant {
  private final Map<String, Long> dates = new TreeMap<>();
  private final Set<String> leased = new HashSet<>();

  /** A call that was refused may have been sent twice, and have been taken the other time. */
  private final Set<String> doubtful = new HashSet<>();

  public FrontierKeepsItsPromises(World world) {
    super(world);
  }

  public void discovered(String url) {
    dates.putIfAbsent(url, Answer.Listed.NEVER_FETCHED);
  }

  public void completed(String url, long date) {
    dates.put(url, date);
    leased.remove(url);
  }

  public void refused(String url) {
    if (dates.containsKey(url)) {
      broken("%s was refused, although it is stored", url);
    }
    doubtful.add(url);
  }

  public void deleted(Predicate<String> urls) {
    List.of(dates.keySet(), leased, doubtful).forEach(each -> each.removeIf(urls));
  }

  public void checkLease(String url, long today) {
    long date = dates.getOrDefault(url, Completion.NEVER);
    if (!doubtful.contains(url) && (date == Completion.NEVER || date > today || !leased.add(url))) {
      broken(
          "%s was handed out at %d; its date is %s, and %s are leased",
          url, today, dates.get(url), leased);
    }
  }

  /** The listing and the totals of the whole crawl. */
  public void checkAll(Collection<Answer.Listed> listed, Answer.Totals totals) {
    Map<String, Long> found = new TreeMap<>();
    listed.forEach(each -> found.put(each.url().text(), each.date()));
    Map<String, Long> due = new TreeMap<>(dates);
    long finished = found.values().stream().filter(date -> date == Completion.NEVER).count();
    long queues = listed.stream().map(Answer.Listed::url).map(Url::queue).distinct().count();
    if (found.size() != listed.size()
        || (doubtful.isEmpty()
            && (totals.completed() != finished
                || totals.open() != found.size() - finished
                || totals.queues() != queues
                || totals.leased() < leased.size()))) {
      broken("the totals are %s, with %s leased, for the listing %s", totals, leased, found);
    }
    found.keySet().removeAll(doubtful);
    due.keySet().removeAll(doubtful);
    if (!found.equals(due)) {
      broken("the frontier has %s, not %s", found, due);
    }
  }
}
