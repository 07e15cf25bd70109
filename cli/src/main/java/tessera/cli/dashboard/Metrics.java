package tessera.cli.dashboard;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import tessera.cli.operate.StatusJson;
import tessera.protocol.Event;
import tessera.protocol.Identity;
import tessera.protocol.JobState;
import tessera.protocol.Message.JobProgress;
import tessera.protocol.Message.Timing;
import tessera.protocol.Status;

/** A cluster's status in Prometheus' text format. Every controller gives the whole cluster's. */
final class Metrics {
  private final Map<String, StringBuilder> families = new LinkedHashMap<>();

  private Metrics() {}

  static String of(Status status) {
    Metrics metrics = new Metrics();
    metrics.add("workers", "Workers that are answering.", "", status.workers().size());
    for (Status.Controller controller : status.controllers()) {
      metrics.add(
          "controller_leader",
          "Whether a controller leads.",
          label("controller", controller.id()),
          controller.leader() ? 1 : 0);
    }
    metrics.add(
        "credentials_expiry_timestamp_seconds",
        "When the first of the nodes' credentials expires.",
        "",
        status.identities().values().stream()
            .mapToLong(Identity::expiryEpochSecond)
            .min()
            .orElse(0));
    status.workers().forEach(metrics::worker);
    for (Status.Job job : status.jobs()) {
      metrics.job(job);
      metrics.shares(job, status.workers());
    }
    return String.join("", metrics.families.values());
  }

  private void worker(Status.Worker worker) {
    String labels = label("worker", worker.member().name());
    add("worker_partitions", "Partitions owned, of all jobs.", labels, worker.partitions());
    add(
        "worker_excluded",
        "Whether a worker is drained or suspended.",
        labels,
        worker.excluded().isEmpty() ? 0 : 1);
    if (!worker.slow().isEmpty()) {
      add(
          "worker_slow",
          "1 for a resource of a worker's machine that is slow, or lately was.",
          labels + "," + label("resource", worker.slow()),
          1);
    }
    add(
        "worker_heap_bytes",
        "The most heap that a worker may use.",
        labels,
        worker.member().heapBytes());
    add(
        "worker_table_bytes",
        "What a worker's tables hold.",
        labels,
        StatusJson.tableBytes(worker));
  }

  /** The label is not "job", which Prometheus gives to what it scrapes. */
  private void job(Status.Job job) {
    String labels = label("name", job.name());
    for (JobState state : JobState.values()) {
      add(
          "job_state",
          "1 for the state that a job is in.",
          labels + "," + label("state", state.name().toLowerCase(Locale.ROOT)),
          state == job.state() ? 1 : 0);
    }
    add("job_round", "The last round to reach its barrier.", labels, job.round());
    add("job_saved_round", "The round of the last checkpoint.", labels, job.savedRound());
    add(
        "job_barrier_wait_seconds",
        "For how long the open step has run.",
        labels,
        job.waitingFor().stream().mapToLong(Status.Waiting::millis).max().orElse(0) / 1e3);
    for (String kind :
        List.of("round", "checkpoint", "fault", "recovery", "moved", "slow_machine")) {
      Optional<Status.EventCount> eventCount =
          job.events().stream().filter(each -> each.last().kind().equals(kind)).findFirst();
      add(
          "job_events_total",
          "Events, by kind.",
          labels + "," + label("kind", kind),
          eventCount.map(Status.EventCount::count).orElse(0L));
      eventCount.ifPresent(each -> last(each.last(), labels));
    }
  }

  private void last(Event event, String labels) {
    for (String field :
        List.of("seconds", "compute_seconds", "exchange_seconds", "bytes", "bytes_sent")) {
      String help = "The field %s of a job's last %s event.".formatted(field, event.kind());
      event
          .get(field)
          .ifPresent(value -> add("job_last_" + event.kind() + "_" + field, help, labels, value));
    }
  }

  private void shares(Status.Job job, List<Status.Worker> workers) {
    String ofJob = label("name", job.name());
    List<JobProgress> shares = new ArrayList<>();
    for (Status.Worker worker : workers) {
      Overview.share(worker, job.id())
          .ifPresent(
              share -> {
                shares.add(share);
                String labels = ofJob + "," + label("worker", worker.member().name());
                add(
                    "worker_compute_seconds",
                    "A worker's own work in a recent step.",
                    labels,
                    Overview.mean(share, Timing::computeMicros) / 1e6);
              });
    }
    Overview.tableBytes(shares.stream())
        .forEach(
            (table, bytes) ->
                add(
                    "table_bytes",
                    "What a table holds on all workers.",
                    ofJob + "," + label("table", table),
                    bytes));
  }

  private void add(String name, String help, String labels, Object value) {
    String type = name.endsWith("_total") ? "counter" : "gauge";
    families
        .computeIfAbsent(
            name,
            _ ->
                new StringBuilder(
                    "# HELP tessera_%s %s\n# TYPE tessera_%s %s\n"
                        .formatted(name, help, name, type)))
        .append("tessera_" + name + (labels.isEmpty() ? " " : "{" + labels + "} ") + value + "\n");
  }

  private static String label(String name, String value) {
    return name
        + "=\""
        + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n")
        + "\"";
  }
}
