package tessera.simulation.invariant;

import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tessera.core.store.Holders;
import tessera.core.store.Manifest;
import tessera.core.store.Membership;
import tessera.core.store.StoreCopy;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.simulation.fault.Damage;
import tessera.simulation.invariant.DurableCopies.Place;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * No silence and no repair costs a copy.
 *
 * <ul>
 *   <li>The recorded number of copies falls below three only as far as drains explain.
 *   <li>A table is published with that many, and no repair leaves it with fewer than were left of
 *       them, on silent workers and on controllers too.
 *   <li>A lost worker is not drained while the others are all known to lack one of its files.
 * </ul>
 */
public final class OnlyADrainLowersCopies extends Invariant implements Observer {
  private static final String CHECKPOINT = "checkpoint-";

  /** All the files that a machine's present process has had. */
  private record Boot(int number, Set<String> files) {}

  private record Asked(Machine operator, long id) {}

  private final Cluster cluster;
  private final Map<Asked, String> asked = new HashMap<>();
  private final DurableCopies copies;
  private final LeaderContacts contacts;
  private final Map<Machine, Boot> boots = new HashMap<>();
  private final Map<String, Manifest> tables = new HashMap<>();
  private final Set<String> drained = new HashSet<>();

  /** The recorded number of copies, from each time on. */
  private final NavigableMap<Long, Integer> factors = new TreeMap<>(Map.of(0L, 0));

  private long mostTogether;

  /** It must see the cluster from its start. */
  public OnlyADrainLowersCopies(Cluster cluster, Damage damage) {
    super(cluster.world());
    this.cluster = cluster;
    copies = new DurableCopies(cluster, damage);
    contacts = new LeaderContacts(cluster);
    List.of(copies, contacts, this).forEach(world::addObserver);
  }

  @Override
  public void taskStarted(Machine machine) {
    filesOf(machine);
  }

  @Override
  public void created(Machine machine, Disk disk, String location) {
    filesOf(machine).add(location);
  }

  private Set<String> filesOf(Machine machine) {
    Boot boot = boots.get(machine);
    if (boot == null || boot.number != machine.boots()) {
      boot = new Boot(machine.boots(), new HashSet<>(machine.disk().filesUnder(Cluster.STATE)));
      boots.put(machine, boot);
    }
    return boot.files;
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    if (cluster.isWorker(from) || cluster.isWorker(to)) {
      return;
    }
    Message message = Frames.decode(frame).message();
    if (message instanceof Message.ClientRequest(long id, Request.Drain(String name))) {
      drained.add(name);
      asked.put(new Asked(from, id), name);
    } else if (message instanceof Message.ClientReply answer) {
      String name = asked.remove(new Asked(to, answer.id()));
      if (name != null && answer.reply() instanceof Reply.Accepted) {
        read(Membership.Recorded.class, Membership.KEY)
            .filter(members -> members.givenUp().contains(name))
            .ifPresent(members -> checkDrain(from, name, members));
      }
    }
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    Optional<Membership.Recorded> members = read(Membership.Recorded.class, Membership.KEY);
    if (members.isEmpty()) {
      mostTogether = 0;
    } else if (puts.containsKey(Membership.KEY)) {
      checkMembers(members.get());
    }
    int factor = members.map(Membership.Recorded::copies).orElse(0);
    if (factor != factors.lastEntry().getValue()) {
      factors.put(world.eventQueue().now(), factor);
    }
    members.ifPresent(
        all ->
            mostTogether =
                Math.max(
                    mostTogether,
                    all.workers().stream().filter(name -> isInContact(leader, name)).count()));
    tables.keySet().removeAll(deletes);
    puts.forEach(
        (key, value) -> {
          if (key.startsWith(PublishedMeansDurable.MANIFEST)) {
            checkTable(key, Wire.decode(Manifest.class, value), factor);
          }
        });
  }

  private void checkMembers(Membership.Recorded members) {
    if (members.copies() < Math.min(SavedMeansDurable.COPIES, mostTogether - drained.size())) {
      broken(
          "%d copies are to do for %d workers, of which only %s were drained",
          members.copies(), mostTogether, drained);
    }
  }

  private void checkDrain(Machine leader, String name, Membership.Recorded members) {
    world.reach("a lost worker was drained");
    cluster.ensemble().metadata().keySet().stream()
        .filter(it -> it.startsWith(CHECKPOINT) || it.startsWith(PublishedMeansDurable.MANIFEST))
        .forEach(key -> checkDrain(leader, name, members, key));
  }

  private void checkDrain(Machine leader, String name, Membership.Recorded members, String key) {
    Manifest manifest = read(Manifest.class, key).orElseThrow();
    long dataset =
        key.startsWith(CHECKPOINT)
            ? Long.parseLong(key.substring(CHECKPOINT.length()))
            : manifest.id();
    for (Manifest.SavedFile file : manifest.files()) {
      if (file.holders().contains(name)
          && DurableCopies.placesOnDisks(dataset, file).stream()
              .noneMatch(place -> mayBeVouchedFor(leader, members, place))) {
        broken(
            "%s was drained, though none of %s has shown a copy of %s", name, file.holders(), key);
      }
    }
  }

  /**
   * The leader may not yet know that a process has ended, or that a file has gone from under it.
   */
  private boolean mayBeVouchedFor(Machine leader, Membership.Recorded members, Place place) {
    if (members.lost().contains(place.holder()) || members.givenUp().contains(place.holder())) {
      return false;
    }
    return Holders.isController(place.holder())
        || !isInContact(leader, place.holder())
        || workerNamed(place.holder())
            .filter(
                it -> filesOf(it).contains(place.location()) || it.disk().exists(place.location()))
            .isPresent();
  }

  private void checkTable(String key, Manifest next, int factor) {
    Manifest before = tables.put(key, next);
    int inStore = cluster.ensemble().metadata().containsKey(StoreCopy.KEY + next.id()) ? 1 : 0;
    List<Manifest.Segment> earlier = before == null ? List.of() : segmentsOf(before);
    List<Manifest.Segment> segments = segmentsOf(next);
    for (int at = 0; at < segments.size(); at++) {
      List<Place> places = placesOf(next, segments.get(at));
      long due =
          before == null
              ? leastFactorSince(places) - inStore
              : Math.min(factor - inStore, intactAmong(placesOf(before, earlier.get(at))));
      if (Set.copyOf(places).size() < due) {
        broken("%s needs %d copies, and was recorded with a file only at %s", key, due, places);
      }
    }
  }

  /** A worker that joins meanwhile gets its copy later. */
  private int leastFactorSince(List<Place> written) {
    long nanos = written.stream().mapToLong(copies::committedNanos).min().orElse(0);
    return factors.tailMap(factors.floorKey(nanos)).values().stream().reduce(Math::min).orElse(0);
  }

  private long intactAmong(List<Place> places) {
    return places.stream()
        .filter(place -> copies.isIntact(place) && !copies.mayHaveBeenUnreadable(place))
        .count();
  }

  private static List<Manifest.Segment> segmentsOf(Manifest manifest) {
    return manifest.chains().stream().flatMap(chain -> chain.segments().stream()).toList();
  }

  private static List<Place> placesOf(Manifest table, Manifest.Segment segment) {
    return table.files().stream()
        .filter(file -> file.name().equals(segment.file()))
        .flatMap(file -> DurableCopies.placesOnDisks(table.id(), file).stream())
        .toList();
  }

  private boolean isInContact(Machine leader, String worker) {
    long since = world.eventQueue().now() - SECOND;
    return workerNamed(worker)
        .filter(it -> contacts.isUnbrokenSince(since, leader, it))
        .isPresent();
  }

  private Optional<Machine> workerNamed(String name) {
    return cluster.workers().stream().filter(it -> cluster.nameOf(it).equals(name)).findAny();
  }

  private <T> Optional<T> read(Class<T> type, String key) {
    return Optional.ofNullable(cluster.ensemble().metadata().get(key))
        .map(value -> Wire.decode(type, value));
  }
}
