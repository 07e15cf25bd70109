package tessera.core.health;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Processes;

/**
 * Tracks which workers are alive, from their heartbeats. Standbys keep one too, so that a new
 * leader knows its workers at once. Runs on the event loop.
 *
 * <pre>
 * unknown --a heartbeat--> alive --three seconds of silence-------------------> gone
 *                           ^ |--its connection closes, and its port refuses-->  |
 *                           | `--another process speaks from its address------>  |
 *                           `---------------its next heartbeat-------------------'
 * </pre>
 *
 * <p>On a large cluster each heartbeat comes through several heartbeat relays, and the first copy
 * counts. A copy may be late by any amount, so it never brings a worker back or displaces another
 * process.
 */
public final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

  /**
   * How much later than due a heartbeat may be. A mistake costs a recovery, but no wrong answer.
   */
  static final int SILENCE_TICKS = 3 * Ticks.PER_SECOND;

  /** Larger clusters beat more slowly, so that a controller's load hardly grows. */
  private static final int WORKERS_PER_EXTRA_TICK = 125;

  /** How much later than due a heartbeat may be before its worker is probed. */
  private static final int OVERDUE_TICKS = Ticks.PER_SECOND;

  /** The same, before its path no longer counts as working. */
  private static final int PATH_OVERDUE_TICKS = 15;

  private static final int PROBE_INTERVAL_TICKS = 5;

  /** A worker that sees its relays die connects directly by itself, so the probe is delayed. */
  private static final int HEAD_START_TICKS = 3;

  /** Last heartbeats may still be on their way for this long after a refusal. */
  private static final int IN_FLIGHT_TICKS = Ticks.PER_SECOND;

  private static final class Entry {
    final HeartbeatPaths paths = new HeartbeatPaths();
    final Set<Member> duplicateNames = new HashSet<>();
    Heartbeat heartbeat;
    final long joinedTick;
    long heardTick;
    long nextProbeTick;

    Entry(Heartbeat heartbeat, long tick) {
      this.heartbeat = heartbeat;
      joinedTick = tick;
      heardTick = tick;
    }
  }

  private final Map<String, Entry> byName = new TreeMap<>();
  private final DepartedWorkers departed = new DepartedWorkers();

  private long tick;

  /** Returns the workers that have just been silent for too long. */
  public List<Member> tick() {
    tick++;

    byName
        .values()
        .forEach(entry -> entry.paths.expire(tick, PATH_OVERDUE_TICKS + heartbeatTicks()));
    departed.expire(tick);
    List<Member> silent = remove(entry -> lateTicks(entry) > SILENCE_TICKS, 0);
    silent.forEach(worker -> LOG.info("{} is taken for dead: it is silent", worker.name()));
    return silent;
  }

  /** The addresses of the workers to probe now, because their relays may have failed. */
  public List<String> workersToProbe() {
    List<String> addresses = new ArrayList<>();
    for (Entry entry : byName.values()) {
      boolean overdue = lateTicks(entry) > OVERDUE_TICKS;
      if (entry.paths.wasEverIndirect()
          && (overdue || entry.paths.isInDoubt())
          && tick >= entry.nextProbeTick) {
        entry.nextProbeTick = tick + PROBE_INTERVAL_TICKS;
        addresses.add(entry.heartbeat.worker().address());
      }
    }
    return addresses;
  }

  /** Takes a heartbeat, unless it is from a second process that claims a live worker's name. */
  public boolean heard(Heartbeat heartbeat) {
    Member worker = heartbeat.worker();
    Entry entry = byName.get(worker.name());
    if (entry == null || entry.heartbeat.worker().incarnation() != worker.incarnation()) {
      if (entry != null && !isAt(entry, worker.address())) {
        warnOfDuplicateName(entry, worker);
        return false;
      }
      remove(other -> isAt(other, worker.address()), IN_FLIGHT_TICKS);
      entry = add(heartbeat);
    }
    entry.paths.carried(HeartbeatPaths.DIRECT, tick);
    if (heartbeat.beat() >= entry.heartbeat.beat()) {
      take(entry, heartbeat);
    }
    return true;
  }

  /** Takes a heartbeat that came through a relay, and returns whether it is new. */
  public boolean heardThrough(String heartbeatRelay, Heartbeat heartbeat) {
    Optional<Entry> known = entryOf(heartbeat.worker());
    if (known.isEmpty() && !admits(heartbeat)) {
      return false;
    }
    Entry entry = known.orElseGet(() -> add(heartbeat));
    entry.paths.carried(heartbeatRelay, tick);
    if (heartbeat.beat() <= entry.heartbeat.beat()) {
      return known.isEmpty();
    }
    take(entry, heartbeat);
    return true;
  }

  /** This controller's attempt to connect to the address failed. */
  public void refused(String address) {
    remove(
        entry -> isAt(entry, address) && entry.paths.refused(HeartbeatPaths.DIRECT, tick),
        IN_FLIGHT_TICKS);
  }

  /** A heartbeat relay's attempt to connect to the worker was refused. */
  public void refused(String heartbeatRelay, Member worker) {
    entryOf(worker)
        .filter(entry -> entry.paths.refused(heartbeatRelay, tick))
        .ifPresent(dead -> remove(dead::equals, IN_FLIGHT_TICKS));
  }

  /** Whether a worker at the address should have a connection to this controller. */
  public boolean expectsConnectionFrom(String address) {
    return byName.values().stream()
        .anyMatch(
            entry ->
                isAt(entry, address) && (entry.paths.isDirect() || !entry.paths.wasEverIndirect()));
  }

  /** The heartbeat relays that have lately carried a worker's heartbeats. */
  public List<String> heartbeatRelaysOf(Member worker) {
    return entryOf(worker).map(entry -> entry.paths.heartbeatRelays()).orElse(List.of());
  }

  public boolean isHeardDirectly(Member worker) {
    return entryOf(worker).filter(entry -> entry.paths.isDirect()).isPresent();
  }

  public Optional<String> addressOf(String name) {
    return Optional.ofNullable(byName.get(name)).map(entry -> entry.heartbeat.worker().address());
  }

  /**
   * The interval to ask of workers. A starved controller asks for a longer one, which sheds load,
   * but never for one that a standby would take for death.
   *
   * @param slowdown how many times their length this controller's ticks take
   */
  public int heartbeatTicks(double slowdown) {
    int extra = (int) (byName.size() * (slowdown * slowdown - 1) / WORKERS_PER_EXTRA_TICK);
    return heartbeatTicks() + Math.min(extra, SILENCE_TICKS / 2);
  }

  int heartbeatTicks() {
    return 2 + byName.size() / WORKERS_PER_EXTRA_TICK;
  }

  /** The latest heartbeat of each live worker, in name order. */
  public List<Heartbeat> heartbeats() {
    return byName.values().stream().map(entry -> entry.heartbeat).toList();
  }

  /** The live workers, in name order. */
  public List<Member> workers() {
    return byName.values().stream().map(entry -> entry.heartbeat.worker()).toList();
  }

  /** Those that went within the last day, unless a worker has taken the name or the address. */
  public List<Member> lostWorkers() {
    return departed.lost();
  }

  public Set<String> names() {
    return Collections.unmodifiableSet(byName.keySet());
  }

  /** Whether this same process is alive. */
  public boolean isAlive(Member member) {
    return entryOf(member).isPresent();
  }

  /** For how many ticks a worker has been alive without a break. */
  public long ticksAlive(Member member) {
    return entryOf(member).map(entry -> tick - entry.joinedTick).orElse(0L);
  }

  /** Whether a live worker's heartbeat is over half a second late. */
  boolean isLate(Member member) {
    return entryOf(member).filter(entry -> lateTicks(entry) > OVERDUE_TICKS / 2).isPresent();
  }

  /** What a live worker last said about its executors. */
  public Processes processes(Member member) {
    return entryOf(member).map(entry -> entry.heartbeat.processes()).orElse(Processes.NONE);
  }

  /** What a live worker last said about each job. */
  Stream<Message.JobProgress> jobsOn(Member member) {
    return entryOf(member).stream().flatMap(entry -> entry.heartbeat.jobs().stream());
  }

  /** What a live worker last said about one epoch. */
  public Optional<Message.JobProgress> progress(Member member, long epoch) {
    return jobsOn(member).filter(job -> job.epoch() == epoch).findFirst();
  }

  private void take(Entry entry, Heartbeat heartbeat) {
    if (lateTicks(entry) > OVERDUE_TICKS / 2) {
      long millis = lateTicks(entry) * Ticks.LENGTH.toMillis();
      LOG.info("{}'s heartbeat was {} ms late", heartbeat.worker().name(), millis);
    }
    entry.heartbeat = heartbeat;
    entry.heardTick = tick;
  }

  /** Negative until the worker's next heartbeat is due. */
  private long lateTicks(Entry entry) {
    return tick - entry.heardTick - heartbeatTicks();
  }

  /** Whether a relayed heartbeat may add its worker. */
  private boolean admits(Heartbeat carried) {
    Member worker = carried.worker();
    if (departed.isStale(worker, carried.beat(), tick)) {
      return false;
    }
    return !byName.containsKey(worker.name())
        && byName.values().stream().noneMatch(entry -> isAt(entry, worker.address()));
  }

  private static void warnOfDuplicateName(Entry entry, Member duplicate) {
    if (entry.duplicateNames.add(duplicate)) {
      LOG.warn(
          "the worker at {} is ignored for as long as the one at {} answers, because both are named {}",
          duplicate.address(),
          entry.heartbeat.worker().address(),
          duplicate.name());
    }
  }

  private Entry add(Heartbeat heartbeat) {
    Entry entry = new Entry(heartbeat, tick);
    byName.put(heartbeat.worker().name(), entry);

    departed.returned(heartbeat.worker());
    return entry;
  }

  private List<Member> remove(Predicate<Entry> gone, int ignoredTicks) {
    List<Entry> leaving = byName.values().stream().filter(gone).toList();
    for (Entry entry : leaving) {
      Member worker = entry.heartbeat.worker();
      byName.remove(worker.name());

      departed.add(worker, entry.heartbeat.beat(), tick + ignoredTicks);
      for (Entry other : byName.values()) {
        if (other.paths.drop(worker.address())) {
          other.nextProbeTick = tick + HEAD_START_TICKS;
        }
      }
    }
    return leaving.stream().map(entry -> entry.heartbeat.worker()).toList();
  }

  private static boolean isAt(Entry entry, String address) {
    return entry.heartbeat.worker().address().equals(address);
  }

  private Optional<Entry> entryOf(Member member) {
    return Optional.ofNullable(byName.get(member.name()))
        .filter(entry -> entry.heartbeat.worker().incarnation() == member.incarnation());
  }
}
