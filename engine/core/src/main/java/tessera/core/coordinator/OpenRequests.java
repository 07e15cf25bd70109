package tessera.core.coordinator;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.core.task.FairQuota;
import tessera.protocol.Identity;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network.Connection;

/**
 * Bounds the requests that a controller has taken and not yet answered. Each kind has a quota,
 * which is shared by certificate, so opening more connections gains a client nothing. Runs on the
 * event loop.
 */
final class OpenRequests {
  /** Counted for each call, so that their number is bounded too. */
  private static final int CALL_BYTES = 4 << 10;

  /** A job takes calls in order, so one client's share is about what one round can handle. */
  private final FairQuota callBytes = new FairQuota(16 << 20);

  /** Counts the keys of lookups, and the most that their replies can take. */
  private final FairQuota lookupBytes = new FairQuota(32 << 20);

  /** Each reply may be a few megabytes. */
  private final FairQuota scans = new FairQuota(16);

  private final FairQuota submissions = new FairQuota(8);
  private final FairQuota watchers = new FairQuota(256);
  private final FairQuota logs = new FairQuota(16);
  private final FairQuota others = new FairQuota(4096);

  private final Predicate<String> isJob;

  OpenRequests(Predicate<String> isJob) {
    this.isJob = isJob;
  }

  /**
   * Runs the handler, giving it where to send the request's one reply. If the asker has too many
   * requests open, it is told to ask again instead.
   */
  void admit(
      Connection from,
      Identity asker,
      Request request,
      Consumer<Reply> client,
      Consumer<Consumer<Reply>> handler) {
    if (asker.isNode() && request instanceof Request.Call) {
      // A sidecar bounds its own calls, and the job bounds those of all sidecars.
      handler.accept(client);
      return;
    }
    // All nodes, and their operator, may have one certificate.
    Object holder = asker.isNode() ? from : asker.serial();
    // Calls to a job that is stuck stay open, and must not use up the share for other jobs.
    Object owner =
        request instanceof Request.Call call && isJob.test(call.job())
            ? List.of(holder, call.job())
            : holder;
    long amount =
        switch (request) {
          case Request.Call call -> CALL_BYTES + call.bytes();
          case Request.Lookup lookup -> CALL_BYTES + lookup.bytes();
          default -> 1;
        };
    FairQuota quota =
        switch (request) {
          case Request.Call _ -> callBytes;
          case Request.Lookup _ -> lookupBytes;
          case Request.ReadSegment _,
              Request.ReadTableFiles _,
              Request.ReadJar _,
              Request.ReadBackup _ ->
              scans;
          case Request.Submit _, Request.Restore _ -> submissions;
          case Request.Watch _ -> watchers;
          case Request.Log _ -> logs;
          default -> others;
        };
    if (!quota.tryAcquire(owner, amount)) {
      client.accept(new Reply.Busy());
      return;
    }
    handler.accept(
        reply -> {
          quota.release(owner, amount);
          client.accept(reply);
        });
  }
}
