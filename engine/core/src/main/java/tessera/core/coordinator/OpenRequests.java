package tessera.core.coordinator;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
  /** Counted for each call, so that their number is bounded too. It covers the call's names. */
  private static final int CALL_BYTES = 4 << 10;

  /** A job's name has at most 100 characters, and a path 4,096. */
  private static final int MAX_NAME_CHARACTERS = 512;

  private static final int MAX_LOCATION_CHARACTERS = 8 << 10;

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
    if (hasLongText(request)) {
      client.accept(
          Reply.badInput(
              "a name may have at most %d characters, and a location %d"
                  .formatted(MAX_NAME_CHARACTERS, MAX_LOCATION_CHARACTERS)));
      return;
    }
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
          case Request.ReadKept read ->
              CALL_BYTES + Math.clamp(read.length(), 0, Request.ReadKept.MOST_BYTES);
          default -> 1;
        };
    FairQuota quota =
        switch (request) {
          case Request.Call _ -> callBytes;
          case Request.Lookup _, Request.ReadKept _ -> lookupBytes;
          case Request.ReadSegment _,
              Request.OpenKept _,
              Request.ReadTableFiles _,
              Request.ReadJar _,
              Request.ReadBackup _ ->
              scans;
          case Request.Submit _, Request.Restore _ -> submissions;
          case Request.Watch _ -> watchers;
          case Request.Log _, Request.Profile _ -> logs;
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

  /**
   * Text is kept while a request is open, passed on, and repeated in refusals. There is no default
   * case, so that a new kind of request must be looked at.
   */
  private static boolean hasLongText(Request request) {
    return switch (request) {
      case Request.Call call -> isLong(call.job(), call.service());
      case Request.Submit submit -> isLong(submit.spec().name());
      case Request.CheckResult check -> isLong(check.job());
      case Request.Watch watch -> isLong(watch.job());
      case Request.Cancel cancel -> isLong(cancel.job());
      case Request.Resume resume -> isLong(resume.job());
      case Request.Identify identify -> isLong(identify.job());
      case Request.Specify specify -> isLong(specify.job());
      case Request.GiveNotice notice -> isLong(notice.worker());
      case Request.Drain drain -> isLong(drain.worker());
      case Request.Log log -> isLong(log.node(), log.job());
      case Request.Profile profile -> isLong(profile.worker());
      case Request.PutJar put -> isLong(put.part().digest());
      case Request.ReadJar read -> isLong(read.digest());
      case Request.DescribeTable table -> isLong(table.name());
      case Request.IdentifyTable table -> isLong(table.name());
      case Request.ListVersions table -> isLong(table.name());
      case Request.DescribeVersion table -> isLong(table.name());
      case Request.PromoteVersion table -> isLong(table.name());
      case Request.DropTable table -> isLong(table.name());
      case Request.OpenKept open -> isLong(open.name());
      case Request.DropKept drop -> isLong(drop.name());
      case Request.RollBackKept rollback -> isLong(rollback.name());
      case Request.BackUp backUp ->
          isLong(backUp.name()) || backUp.location().length() > MAX_LOCATION_CHARACTERS;
      case Request.Restore restore ->
          isLong(restore.name()) || restore.location().length() > MAX_LOCATION_CHARACTERS;
      case Request.Describe _,
          Request.ListJobs _,
          Request.AcceptRecords _,
          Request.Revoke _,
          Request.ListRevoked _,
          Request.ReadDefaultStore _,
          Request.ChangeToken _,
          Request.ReadTokenSalt _,
          Request.ListTables _,
          Request.ListKept _,
          Request.ReadKept _,
          Request.Lookup _,
          Request.ReadSegment _,
          Request.ReadTableFiles _,
          Request.LocateShard _,
          Request.ReadShard _,
          Request.ReadRange _,
          Request.AppendRange _,
          Request.OfWitness _,
          Request.SaveMark _,
          Request.PutBackup _,
          Request.ReadBackup _,
          Request.PollTransfer _ ->
          false;
    };
  }

  private static boolean isLong(String... names) {
    return Stream.of(names).anyMatch(name -> name.length() > MAX_NAME_CHARACTERS);
  }
}
