package tessera.core.metadata;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Since;

/**
 * The disks that the cluster had when this entry was written. A controller that falls behind so
 * knows who could tell it what it has missed: a majority of the controllers, if they still have
 * their disks, and otherwise the workers, by their {@link RollbackMarks}.
 *
 * @param controllers the id of each one's disk, by address
 * @param workers each one, by the id of its disk
 */
public record KnownDisks(Map<String, Long> controllers, Map<Long, Worker> workers) {
  public static final String KEY = "known-disks";
  public static final KnownDisks NONE = new KnownDisks(Map.of(), Map.of());

  /** The first bits of the id of a controller's disk that was new, or a copy, since format 10. */
  private static final long NEW_PREFIX = 0x7e55;

  private static final int PREFIX_BITS = 16;

  /**
   * Who had a disk.
   *
   * @param place its host and state directory
   */
  public record Worker(String name, @Since(10) String place) {
    static Worker of(Heartbeat heard) {
      return new Worker(
          heard.worker().name(), heard.worker().host() + ":" + heard.stateDirectory());
    }

    boolean replaces(Worker earlier) {
      return name.equals(earlier.name) || place.equals(earlier.place);
    }
  }

  /** An id for a controller's disk that has no past, or may have lost some of it. */
  public static long newId(long random) {
    return NEW_PREFIX << (Long.SIZE - PREFIX_BITS) | upgradedId(random);
  }

  /** An id for a controller's disk whose files an earlier release left. */
  public static long upgradedId(long random) {
    return random >>> PREFIX_BITS;
  }

  public static boolean predatesFormat10(long id) {
    return id >>> (Long.SIZE - PREFIX_BITS) != NEW_PREFIX;
  }

  /** Adds the disks that are in use now. */
  public KnownDisks with(Map<String, Long> voting, Collection<Heartbeat> heard) {
    var more = new KnownDisks(new TreeMap<>(controllers), new TreeMap<>(workers));
    more.controllers.putAll(voting);
    heard.forEach(each -> more.workers.put(each.disk(), Worker.of(each)));
    return more;
  }

  public KnownDisks withoutWorkers(Collection<Long> disks) {
    Map<Long, Worker> rest = new TreeMap<>(workers);
    disks.forEach(rest::remove);
    return new KnownDisks(controllers, rest);
  }

  /**
   * Leaves out the workers that are heard. Each new disk among those stands for one it replaces.
   */
  public KnownDisks withoutReplaced(Collection<Heartbeat> heard) {
    KnownDisks rest = withoutWorkers(heard.stream().map(Heartbeat::disk).toList());
    for (Heartbeat each : heard) {
      if (!workers.containsKey(each.disk())) {
        rest.workers.values().stream()
            .filter(Worker.of(each)::replaces)
            .findFirst()
            .ifPresent(rest.workers.values()::remove);
      }
    }
    return rest;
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
    return rest.workers.values().stream().map(Worker::name).distinct().sorted().toList();
  }
}
