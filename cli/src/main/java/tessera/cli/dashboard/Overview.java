package tessera.cli.dashboard;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tessera.cli.command.Json;
import tessera.cli.operate.GraphCommand;
import tessera.cli.status.StatusJson;
import tessera.cli.status.StatusText;
import tessera.core.coordinator.ControllerView;
import tessera.protocol.HotKey;
import tessera.protocol.Message.JobProgress;
import tessera.protocol.Message.Timing;
import tessera.protocol.RequestCounts;
import tessera.protocol.Status;

/** What the page shows of a cluster at this moment, and of one job in detail. */
final class Overview {
  private static final int MOST_HOT_KEYS = 8;

  private Overview() {}

  /** If no name is wanted, takes the newest that is running, or else the newest. */
  static Json of(ClusterSource source, String wanted) {
    Status status = source.status();
    List<Status.Job> jobs =
        status.jobs().stream().sorted(Comparator.comparingLong(Status.Job::id).reversed()).toList();
    Stream<Status.Job> runningFirst =
        jobs.stream().sorted(Comparator.comparing(job -> job.state().stopped()));
    Optional<Status.Job> chosen = wanted.isEmpty() ? runningFirst.findFirst() : status.job(wanted);
    long id = chosen.map(Status.Job::id).orElse(-1L);
    List<JobProgress> shares =
        status.workers().stream().flatMap(worker -> share(worker, id).stream()).toList();
    Stream<HotKey> keys = shares.stream().flatMap(share -> share.hotKeys().stream());
    Map<String, Long> tables = tableBytes(shares.stream());
    return new Json()
        .put("controllers", status.controllers().stream().map(StatusJson::controller).toList())
        .put("lost_controllers", status.lostControllers())
        .put("chosen", chosen.map(Status.Job::name).orElse(""))
        .put("jobs", jobs.stream().map(Overview::job).toList())
        .put("requests", status.requests().stream().map(Overview::requests).toList())
        .put(
            "latency_bounds",
            RequestCounts.BOUNDS_MILLIS.stream().map(millis -> millis / 1e3).toList())
        .put("published", source.publishedTables().stream().map(StatusJson::table).toList())
        .put("graphs", source.keptGraphs().stream().map(GraphCommand::json).toList())
        .put("workers", status.workers().stream().map(worker -> worker(worker, id)).toList())
        .put("lost_workers", status.lostWorkers().stream().map(StatusJson::member).toList())
        .put("tables", tables.entrySet().stream().map(Overview::table).toList())
        .put(
            "hot_keys",
            HotKey.hottest(keys, MOST_HOT_KEYS).stream().map(Overview::hotKey).toList());
  }

  static Json of(ControllerView view) {
    Stream<Json> silent =
        view.silent().entrySet().stream()
            .map(each -> new Json().put("id", each.getKey()).put("address", each.getValue()));
    return new Json()
        .put("answering", view.answering().stream().map(StatusJson::controller).toList())
        .put("silent", silent.toList())
        .put("needed", view.needed());
  }

  static Optional<JobProgress> share(Status.Worker worker, long job) {
    return worker.jobs().stream().filter(share -> share.job() == job).findFirst();
  }

  static Map<String, Long> tableBytes(Stream<JobProgress> shares) {
    Map<String, Long> bytes = new TreeMap<>();
    shares.forEach(
        share -> share.tableBytes().forEach((name, held) -> bytes.merge(name, held, Long::sum)));
    return bytes;
  }

  /** The mean over a worker's last few steps. */
  static double mean(JobProgress share, ToLongFunction<Timing> figure) {
    return share.timings().stream().mapToLong(figure).average().orElse(0);
  }

  private static Json job(Status.Job job) {
    Json latest = new Json();
    for (Status.EventCount each : job.events()) {
      latest.put(each.last().kind(), Json.of(each.last()).put("count", each.count()));
    }
    Json usage = new Json();
    job.usage().forEach(field -> usage.put(field.name(), field));
    return StatusJson.job(job)
        .put("phase", job.phase())
        .put("usage", usage)
        .put("id", String.valueOf(job.id()))
        .put("age", job.ageMillis() / 1000.0)
        .put("latest", latest);
  }

  private static Json worker(Status.Worker worker, long job) {
    Json json = StatusJson.worker(worker);
    JobProgress share = share(worker, job).orElse(null);
    if (share == null) {
      return json;
    }
    json.put("activity", StatusText.describe(share.activity()));
    if (share.tableBytes().isEmpty()) {
      return json;
    }
    return json.put("compute", mean(share, Timing::computeMicros) / 1e6)
        .put("exchange", mean(share, Timing::exchangeMicros) / 1e6)
        .put("received", (long) mean(share, Timing::bytesReceived))
        .put("memory", share.tableBytes().values().stream().mapToLong(Long::longValue).sum());
  }

  private static Json requests(RequestCounts counts) {
    return new Json()
        .put("kind", counts.kind())
        .put("name", counts.name())
        .put("failed", counts.failed())
        .put("busy", counts.busy())
        .put("items", counts.items())
        .put("seconds", counts.nanos() / 1e9)
        .put("by_latency", counts.byLatency());
  }

  private static Json table(Map.Entry<String, Long> table) {
    return new Json().put("name", table.getKey()).put("bytes", table.getValue());
  }

  private static Json hotKey(HotKey key) {
    return new Json().put("table", key.table()).put("key", key.key()).put("updates", key.updates());
  }
}
