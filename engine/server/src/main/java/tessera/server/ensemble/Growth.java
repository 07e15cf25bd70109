package tessera.server.ensemble;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.ControllerPorts;
import tessera.protocol.spi.Scheduler;

/**
 * Takes a running member from an ensemble of three to one of five.
 *
 * <pre>
 * one of three --its cluster directory names five--> planning
 * planning --all five plan--> insisting --all five insist--> one of five
 * </pre>
 *
 * <p>The members do not change over at one instant, so two may still be a majority after the third
 * has left. A member that insists therefore counts no write as done until three disks have it.
 *
 * <p>The last step restarts ZooKeeper's server. A member's {@link VoteGuard} hears only members of
 * an ensemble of its own size. So the five elect nobody until all have changed over, and then one
 * who has all that the three had. They wait for all to plan only so that the three do not stop for
 * two that have not been started. For the same reason, a member that restarts is one of three again
 * until it has changed over.
 */
final class Growth {
  private static final Logger LOG = LoggerFactory.getLogger(Growth.class);
  private static final Duration PERIOD = Duration.ofMillis(250);

  private final ClusterDirectory cluster;
  private final Scheduler scheduler;
  private final RecoveryRequester requester;
  private final Runnable insist;
  private final Consumer<ClusterDirectory> changeOver;

  Growth(
      ClusterDirectory cluster,
      Scheduler scheduler,
      RecoveryRequester requester,
      Runnable insist,
      Consumer<ClusterDirectory> changeOver) {
    this.insist = insist;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.requester = requester;
    this.changeOver = changeOver;
  }

  void watchDirectory() {
    scheduler.schedule(PERIOD, () -> scheduler.start("read-controllers", this::read));
  }

  private void read() {
    try {
      ClusterDirectory now = ClusterDirectory.open(cluster.path());
      List<ControllerPorts> ports = now.ports();
      if (now.id().equals(cluster.id())
          && ports.size() > 3
          && ports.subList(0, 3).equals(cluster.ports().subList(0, 3))) {
        LOG.info("the controllers become {} once all of those answer", now.controllers());
        scheduler.post(() -> awaitAll(now));
        return;
      }
    } catch (IOException | BadInputException e) {
      LOG.debug("the cluster directory may be being copied: {}", e.toString());
    }
    scheduler.post(this::watchDirectory);
  }

  private void awaitAll(ClusterDirectory grown) {
    requester.plan(grown.ports());
    if (requester.allPlanTheSame()) {
      insist.run();
    }
    if (requester.allInsist() || requester.hasGrown()) {
      changeOver.accept(grown);
    } else {
      scheduler.schedule(PERIOD, () -> awaitAll(grown));
    }
  }
}
