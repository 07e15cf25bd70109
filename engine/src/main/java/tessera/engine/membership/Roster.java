package tessera.engine.membership;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tessera.engine.exchange.Ticks;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Message.Heartbeat;

/**
 * The workers that a controller hears from. Standbys keep one too, so that a new leader knows its
 * workers at once. Lives on the loop.
 *
 * <p>A worker is gone when it has been silent for some seconds, or at once when its connection
 * closes and its port then refuses another. It is back with its next heartbeat.
 */
public final class Roster {
  private static final int SILENT_TICKS = 3 * Ticks.PER_SECOND;

  /** Larger clusters beat more slowly, so that a controller's load hardly grows. */
  private static final int WORKERS_PER_EXTRA_TICK = 125;

  private static final class Entry {
    Heartbeat heartbeat;
    final long joinedTick;
    long heardTick;

    Entry(Heartbeat heartbeat, long tick) {
      this.heartbeat = heartbeat;
      joinedTick = tick;
      heardTick = tick;
    }
  }

  private final Map<String, Entry> byName = new TreeMap<>();
  private long tick;

  /** Ticks since this controller started. */
  public long now() {
    return tick;
  }

  public void tick() {
    tick++;
    int limit = SILENT_TICKS + heartbeatTicks();
    byName.values().removeIf(entry -> tick - entry.heardTick > limit);
  }

  /** Takes a heartbeat, unless it is from a second process that claims a live worker's name. */
  public boolean heard(Heartbeat heartbeat) {
    Member worker = heartbeat.worker();
    Entry entry = byName.get(worker.name());
    if (entry != null && entry.heartbeat.worker().incarnation() == worker.incarnation()) {
      entry.heartbeat = heartbeat;
      entry.heardTick = tick;
      return true;
    }
    if (entry != null && !entry.heartbeat.worker().address().equals(worker.address())) {
      return false;
    }
    refused(worker.address());
    byName.put(worker.name(), new Entry(heartbeat, tick));
    return true;
  }

  /** Whatever worker listened at the address does so no longer. */
  public void refused(String address) {
    byName.values().removeIf(entry -> entry.heartbeat.worker().address().equals(address));
  }

  public boolean hasWorkerAt(String address) {
    return byName.values().stream()
        .anyMatch(entry -> entry.heartbeat.worker().address().equals(address));
  }

  public Optional<String> addressOf(String name) {
    return Optional.ofNullable(byName.get(name)).map(entry -> entry.heartbeat.worker().address());
  }

  public int heartbeatTicks() {
    return 2 + byName.size() / WORKERS_PER_EXTRA_TICK;
  }

  /** The latest heartbeat of each live worker, in name order. */
  public List<Heartbeat> heartbeats() {
    return byName.values().stream().map(entry -> entry.heartbeat).toList();
  }

  public Set<String> names() {
    return Collections.unmodifiableSet(byName.keySet());
  }

  /** Whether this very process is alive. */
  public boolean isAlive(Member member) {
    return entryOf(member).isPresent();
  }

  /** For how many ticks a worker has been alive without a break. */
  public long ticksAlive(Member member) {
    return entryOf(member).map(entry -> tick - entry.joinedTick).orElse(0L);
  }

  /** What a live worker last said about one epoch. */
  public Optional<Message.JobProgress> progress(Member member, long epoch) {
    return entryOf(member)
        .flatMap(
            entry ->
                entry.heartbeat.jobs().stream().filter(job -> job.epoch() == epoch).findFirst());
  }

  private Optional<Entry> entryOf(Member member) {
    return Optional.ofNullable(byName.get(member.name()))
        .filter(entry -> entry.heartbeat.worker().incarnation() == member.incarnation());
  }
}
