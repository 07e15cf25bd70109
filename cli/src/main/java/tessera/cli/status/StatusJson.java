package tessera.cli.status;

import java.util.List;
import java.util.stream.Stream;
import tessera.cli.command.Json;
import tessera.client.ProtocolClient;
import tessera.client.TableSnapshot;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.Identity;
import tessera.protocol.Member;
import tessera.protocol.Reply;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;

/**
 * A cluster's status for scripts, the HTTP API and the dashboard. Fields may be added, but none may
 * change.
 */
public final class StatusJson {
  private StatusJson() {}

  public static Json of(Status status) {
    return new Json()
        .put("dashboard", dashboard(status))
        .put("controllers", status.controllers().stream().map(StatusJson::controller).toList())
        .put("lost_controllers", status.lostControllers())
        .put("survives_lost_controller_disks", status.survivesLostDisks().orElse(null))
        .put("workers", status.workers().stream().map(StatusJson::worker).toList())
        .put("lost_workers", status.lostWorkers().stream().map(StatusJson::member).toList())
        .put("jobs", status.jobs().stream().map(StatusJson::job).toList())
        .put("saved", status.saved().stream().map(StatusJson::saved).toList());
  }

  private static Json saved(Status.Saved saved) {
    return new Json()
        .put("owner", saved.owner())
        .put("files", saved.files())
        .put("lost_files", saved.lostFiles())
        .put("survives_lost_disks", saved.survivesLostDisks().orElse(null))
        .put("in_store", saved.inStore())
        .put("problem", saved.problem());
  }

  /** The leader's dashboard, or empty. */
  public static String dashboard(Status status) {
    return status.controllers().stream()
        .filter(Status.ControllerInfo::leader)
        .map(Status.ControllerInfo::dashboard)
        .findFirst()
        .orElse("");
  }

  public static Json controller(Status.ControllerInfo controller) {
    return new Json()
        .put("id", controller.id())
        .put("host", controller.address().replaceFirst(":\\d+$", ""))
        .put("pid", controller.pid())
        .put("pids", pids(controller.pid(), controller.childPids()))
        .put("state_dir", controller.stateDirectory())
        .put("leader", controller.leader())
        .put("address", controller.address())
        .put("credentials", credentials(controller.identity()))
        .put("dashboard", controller.dashboard())
        .put("problem", controller.problem());
  }

  public static Json member(Member worker) {
    return new Json()
        .put("id", worker.name())
        .put("host", worker.host())
        .put("address", worker.address())
        .put("rack", worker.rack());
  }

  public static Json worker(Status.Worker worker) {
    return member(worker.member())
        .put("pid", worker.pid())
        .put("pids", pids(worker.pid(), worker.processes().pids()))
        .put("state_dir", worker.stateDirectory())
        .put("partitions", worker.partitions())
        .put("credentials", credentials(worker.identity()))
        .put("threads", worker.member().threads())
        .put("heap_bytes", worker.member().heapBytes())
        .put("memory_bytes", worker.processes().memoryBytes())
        .put("free_memory_bytes", worker.processes().freeBytes())
        .put("excluded", worker.excluded())
        .put("problem", worker.problem())
        .put("slow", worker.slow())
        .put("table_bytes", tableBytes(worker));
  }

  public static Json credentials(Identity identity) {
    return new Json()
        .put("serial", identity.serialText())
        .put("role", identity.role().label())
        .put("expires", identity.expiry().toString());
  }

  public static Json tables(List<TableInfo> tables) {
    return new Json().put("tables", tables.stream().map(StatusJson::table).toList());
  }

  /** The first is the live one. */
  public static Json versions(List<TableSnapshot> versions) {
    return new Json()
        .put(
            "versions",
            versions.stream()
                .map(
                    each ->
                        table(ProtocolClient.infoOf(each))
                            .put("live", each.version() == versions.getFirst().version()))
                .toList());
  }

  public static Json table(TableInfo table) {
    return new Json()
        .put("name", table.name())
        .put("version", table.version())
        .put("job", table.job())
        .put("owner", table.owner())
        .put("rows", table.rows())
        .put("bytes", table.bytes())
        .put("published", table.published().map(Object::toString).orElse(null))
        .put("columns", columns(table))
        .put("column_names", table.columnNames())
        .put("ends_in_list", table.endsInList())
        .put("copies", table.copies());
  }

  public static List<String> columns(TableInfo table) {
    return table.columns().stream().map(Json::label).toList();
  }

  private static List<Long> pids(long node, List<Long> children) {
    return Stream.concat(Stream.of(node), children.stream()).toList();
  }

  /** What all of a worker's tables hold. */
  public static long tableBytes(Status.Worker worker) {
    return worker.jobs().stream()
        .flatMap(job -> job.tableBytes().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  public static Json job(Status.Job job) {
    Json json = new Json();
    job.step().ifPresent(step -> json.put("step", step(step)));
    return json.put("name", job.name())
        .put("state", job.state())
        .put("round", job.round())
        .put("saved_round", job.savedRound())
        .put("waiting_for", job.waitingFor().stream().map(Status.Waiting::worker).toList())
        .put("waiting", job.waitingFor().stream().map(StatusJson::waiting).toList())
        .put("code", job.code())
        .put("owner", job.owner())
        .put("priority", job.priority())
        .put("detail", job.detail());
  }

  private static Json step(Status.OpenStep step) {
    return new Json()
        .put("place", step.place())
        .put("percent", step.percent())
        .put("seconds", step.millis() / 1000.0);
  }

  private static Json waiting(Status.Waiting waiting) {
    return new Json()
        .put("worker", waiting.worker())
        .put("activity", waiting.activity().phase())
        .put("partitions", waiting.activity().partitions())
        .put("seconds", waiting.millis() / 1000.0);
  }

  /** A job's events after a serial. Serials are text, because JavaScript would round them. */
  public static Json events(Reply.Progress progress, long after) {
    List<Event> events = progress.events();
    return new Json()
        .put("events", events.stream().map(Json::of).toList())
        .put("after", String.valueOf(events.isEmpty() ? after : events.getLast().serial()))
        .put("state", progress.state())
        .put("failure", progress.failure().map(StatusJson::failure).orElse(null));
  }

  private static Json failure(Failure failure) {
    return new Json()
        .put("kind", failure.kind())
        .put("message", failure.message())
        .put("stack", failure.stack());
  }
}
