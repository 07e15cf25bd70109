package tessera.simulation.invariant;

import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import tessera.core.metadata.Term;
import tessera.protocol.EpochMessage;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * Under one leader, a batch job begins no epoch during that of a higher batch job, and a new job
 * begins only once those of lower batch jobs have ended. Giving way is never a fault, and a serving
 * job never does it.
 */
public final class LowerJobsGiveWay extends Invariant implements Observer {
  /** {@code isFirst} says that the job has had no epoch, and no other leader. */
  private record Begun(long job, JobSpec spec, boolean isFirst) {}

  private final Cluster cluster;
  private final Predicate<String> serves;
  private final NavigableMap<Long, Begun> epochs = new TreeMap<>();
  private final NavigableMap<Long, Long> lastSteps = new TreeMap<>();

  public LowerJobsGiveWay(Cluster cluster, Predicate<String> serves) {
    super(cluster.world());
    this.cluster = cluster;
    this.serves = serves;
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    Message.Envelope envelope =
        cluster.controllers().contains(from) ? Envelopes.sentBy(from, frame) : null;
    if (envelope == null) {
      return;
    }
    long epoch = envelope.epoch();
    EpochMessage body = envelope.body().orElse(null);
    if (body instanceof EpochMessage.Begin begin) {
      boolean isFirst =
          Term.of(envelope.job()) == Term.of(epoch)
              && epochs.values().stream().noneMatch(each -> each.job == envelope.job());
      epochs.putIfAbsent(epoch, new Begun(envelope.job(), begin.plan().spec(), isFirst));
    } else if (body instanceof EpochMessage.Command command
        && command.step() > lastSteps.getOrDefault(epoch, -1L)) {
      lastSteps.put(epoch, command.step());
      checkStep(epoch);
    }
  }

  /** The epoch is still open, so it overlaps with all that its leader has begun since. */
  private void checkStep(long epoch) {
    Begun open = epochs.get(epoch);
    if (open == null || serves.test(open.spec.name())) {
      return;
    }
    epochs
        .tailMap(epoch, false)
        .forEach(
            (stamp, later) -> {
              int order = Integer.compare(later.spec.priority(), open.spec.priority());
              if (Term.of(stamp) == Term.of(epoch)
                  && (order < 0 ? !serves.test(later.spec.name()) : order > 0 && later.isFirst)) {
                broken("%s began while %s ran", later.spec.name(), open.spec.name());
              }
            });
  }

  public void checkEvent(String job, Event event) {
    boolean isFault = event.kind().equals("fault") || event.kind().equals("recovery");
    boolean ofGivingWay = event.toString().matches("(?s).*giv(ing|en) way.*");
    if (ofGivingWay && (isFault || serves.test(job))) {
      broken("%s: %s", job, event);
    }
    if (event.kind().equals("continued")) {
      boolean saved = !event.get("round").orElseThrow().equals("0");
      world.reach(saved ? "a job gave way from a checkpoint" : "a job gave way before any round");
    }
  }
}
