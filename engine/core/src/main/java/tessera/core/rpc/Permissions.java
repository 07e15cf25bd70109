package tessera.core.rpc;

import java.util.Optional;
import java.util.function.Predicate;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Role;

/** The least role that each request needs. */
public final class Permissions {
  private Permissions() {}

  /** The answer to a request that the role does not allow; empty if it does. */
  public static Optional<Reply> refusal(Role asker, Request request) {
    if (asker == Role.NODE) {
      return Optional.empty();
    }
    Role needed = leastRole(request);
    String message =
        "permission denied: this needs the role %s, and these credentials have the role %s";
    return asker.includes(needed)
        ? Optional.empty()
        : Optional.of(Reply.error(message.formatted(needed.label(), asker.label())));
  }

  /** There is no default case, so that a new kind of request must be given a role. */
  private static Role leastRole(Request request) {
    return switch (request) {
      case Request.Describe _, Request.ListJobs _, Request.Watch _, Request.Log _ -> Role.READ;
      case Request.Identify identify -> identify.toControl() ? Role.SUBMIT : Role.READ;
      case Request.Call call -> onlyReads(call) ? Role.READ : Role.UPDATE;
      // A job's jar and arguments may hold secrets. Clients find the leader by asking for no job.
      case Request.Specify(String job) -> job.isEmpty() ? Role.READ : Role.SUBMIT;
      case Request.Submit _, Request.Cancel _, Request.Resume _, Request.CheckResult _ ->
          Role.SUBMIT;
      case Request.ReadDefaultStore _ -> Role.SUBMIT;
      case Request.PutJar _, Request.ReadJar _, Request.Profile _ -> Role.SUBMIT;
      case Request.Drain _, Request.GiveNotice _, Request.Revoke _, Request.ListRevoked _ ->
          Role.NODE;
      case Request.ChangeToken _, Request.ReadTokenSalt _, Request.AcceptRecords _ -> Role.NODE;
      case Request.ListTables _,
          Request.DescribeTable _,
          Request.ListVersions _,
          Request.IdentifyTable _,
          Request.DescribeVersion _,
          Request.Lookup _,
          Request.ReadSegment _,
          Request.ReadTableFiles _ ->
          Role.READ;
      case Request.DropTable _, Request.PromoteVersion _ -> Role.SUBMIT;
      case Request.ListKept _, Request.OpenKept _, Request.ReadKept _ -> Role.READ;
      case Request.DropKept _, Request.RollBackKept _ -> Role.SUBMIT;
      // A backup holds a job's jar and arguments, and is written with the nodes' own permissions.
      case Request.OfBackups _ -> Role.SUBMIT;
      case Request.OfWitness _, Request.SaveMark _ -> Role.NODE;
      case Request.LocateShard _, Request.ReadShard _, Request.ReadRange _, Request.AppendRange _ ->
          Role.NODE;
    };
  }

  /** Only a served table's requests are understood here. Any other service may change anything. */
  public static boolean onlyReads(Request.Call call) {
    return hasOnly(
        call, each -> each instanceof TableRequest.Get || each instanceof TableRequest.GetStamp);
  }

  /** Whether its answer depends on the tables alone. A stamp names a round, which must be saved. */
  public static boolean isQuery(Request.Call call) {
    return call.isQuery() || hasOnly(call, TableRequest.Get.class::isInstance);
  }

  private static boolean hasOnly(Request.Call call, Predicate<TableRequest> kind) {
    return call.service().startsWith(ServedTable.serviceName(""))
        && call.requests().stream().allMatch(each -> is(each, kind));
  }

  private static boolean is(byte[] encoded, Predicate<TableRequest> kind) {
    try {
      return kind.test(TableRequest.CODEC.decode(encoded));
    } catch (RuntimeException _) {
      return false;
    }
  }
}
