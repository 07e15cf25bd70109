package tessera.core.metadata;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.protocol.Message.Heartbeat;

/**
 * The disks that the cluster had when this entry was written. A controller that falls behind so
 * knows who could tell it what it has missed: a majority of the controllers, if they still have
 * their disks, and otherwise the workers, by their {@link RollbackMarks}.
 *
 * @param controllers the id of each one's disk, by address
 * @param workers the name of each, by the id of its disk
 */
public record KnownDisks(Map<String, Long> controllers, Map<Long, String> workers) {
  public static final String KEY = "known-disks";
  public static final KnownDisks NONE = new KnownDisks(Map.of(), Map.of());

  /** Adds the disks that are in use now. */
  public KnownDisks with(Map<String, Long> voting, Collection<Heartbeat> heard) {
    var more = new KnownDisks(new TreeMap<>(controllers), new TreeMap<>(workers));
    more.controllers.putAll(voting);
    heard.forEach(each -> more.workers.put(each.disk(), each.worker().name()));
    return more;
  }

  public KnownDisks withoutWorkers(Collection<Long> disks) {
    Map<Long, String> rest = new TreeMap<>(workers);
    disks.forEach(rest::remove);
    return new KnownDisks(controllers, rest);
  }

  /**
   * Whether a write may have reached none of the disks that vote now, of so many controllers. Every
   * write reached a majority.
   */
  public boolean mayLackWrites(Map<String, Long> voting, int count) {
    long intact = voting.entrySet().stream().filter(controllers.entrySet()::contains).count();
    return !controllers.isEmpty() && intact <= count / 2;
  }

  /** The names of the workers whose disks are not among these. */
  public List<String> workersBesides(Collection<Heartbeat> heard) {
    KnownDisks rest = withoutWorkers(heard.stream().map(Heartbeat::disk).toList());
    return rest.workers.values().stream().distinct().sorted().toList();
  }
}
