package tessera.simulation.invariant;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tessera.core.metadata.Term;
import tessera.core.store.Manifest;
import tessera.protocol.EpochMessage;
import tessera.protocol.Event;
import tessera.protocol.Message;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * An epoch's workers restore the checkpoint of the round that its program goes on from, and never
 * one that the job has given up. This shows a mistake even if the restore then fails, or the job
 * overwrites its tables. Epochs, checkpoints and events are ordered by their stamps.
 */
public final class EpochsStartFromOneRecord extends Invariant implements Observer {
  /** One job's epochs with their checkpoints, and when it has given a checkpoint up. */
  private record Starts(NavigableMap<Long, Long> checkpoints, NavigableSet<Long> losses) {}

  private final Cluster cluster;
  private final Map<String, Starts> byJob = new HashMap<>();
  private final Map<Long, Long> roundOfCheckpoint = new HashMap<>(Map.of(0L, 0L));

  public EpochsStartFromOneRecord(Cluster cluster) {
    super(cluster.world());
    this.cluster = cluster;
    world.addObserver(this);
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    puts.forEach(
        (key, value) -> {
          if (key.startsWith("checkpoint-")) {
            Manifest manifest = Wire.decode(Manifest.class, value);
            roundOfCheckpoint.put(manifest.id(), manifest.round());
          }
        });
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    boolean toWorker = cluster.controllers().contains(from) && cluster.isWorker(to);
    Message.Envelope envelope = toWorker ? Envelopes.sentBy(from, frame) : null;
    if (envelope != null && envelope.body().orElse(null) instanceof EpochMessage.Begin begin) {
      String job = begin.plan().spec().name();
      startsOf(job).checkpoints.put(envelope.epoch(), begin.checkpoint());
      checkLosses(job);
    }
  }

  public void checkEvent(String job, Event event) {
    if (event.kind().equals("checkpoint_lost")) {
      startsOf(job).losses.add(event.serial());
      checkLosses(job);
    }
    if (event.get("from_round").isPresent()) {
      long round = Long.parseLong(event.get("from_round").get());
      long epoch = Long.parseLong(event.get("epoch").orElseThrow());
      long checkpoint = startsOf(job).checkpoints.getOrDefault(epoch, -1L);
      long ofTables = roundOfCheckpoint.getOrDefault(checkpoint, -1L);
      if (round != ofTables) {
        broken("%s went on from round %d with the tables of round %d", job, round, ofTables);
      }
    }
  }

  /** A leader that reports a loss may not live to record it, so only its own epochs count. */
  private void checkLosses(String job) {
    Starts starts = startsOf(job);
    starts.checkpoints.forEach(
        (epoch, checkpoint) -> {
          Long loss = starts.losses.lower(epoch);
          if (loss != null
              && Term.of(loss) == Term.of(epoch)
              && checkpoint != 0
              && checkpoint < loss) {
            broken("%s began an epoch from a checkpoint that it had given up", job);
          }
        });
  }

  private Starts startsOf(String job) {
    return byJob.computeIfAbsent(job, _ -> new Starts(new TreeMap<>(), new TreeSet<>()));
  }
}
