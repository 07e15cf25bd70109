package tessera.cli.dashboard;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.cli.command.Json;
import tessera.cli.operate.StatusJson;
import tessera.protocol.Event;
import tessera.protocol.Identity;
import tessera.protocol.JobState;
import tessera.protocol.Message.JobProgress;
import tessera.protocol.Message.Timing;
import tessera.protocol.Status;

/** A cluster's status in Prometheus' text format. Every controller gives the whole cluster's. */
final class Metrics {
  private record Family(String help, Map<Labels, Double> samples) {}

  private final Map<String, Family> families = new LinkedHashMap<>();

  private Metrics() {}

  static byte[] of(Status status) throws IOException {
    Metrics metrics = new Metrics();
    metrics.add("workers", "Workers that are answering.", Labels.EMPTY, status.workers().size());
    for (Status.Controller controller : status.controllers()) {
      metrics.add(
          "controller_leader",
          "Whether a controller leads.",
          Labels.of("controller", controller.id()),
          controller.leader() ? 1 : 0);
    }
    metrics.add(
        "credentials_expiry_timestamp_seconds",
        "When the first of the nodes' credentials expires.",
        Labels.EMPTY,
        status.identities().values().stream()
            .mapToLong(Identity::expiryEpochSecond)
            .min()
            .orElse(0));
    status.workers().forEach(metrics::worker);
    for (Status.Job job : status.jobs()) {
      metrics.job(job);
      metrics.shares(job, status.workers());
    }
    List<MetricSnapshot> snapshots = new ArrayList<>();
    metrics.families.forEach((name, family) -> snapshots.add(snapshot("tessera_" + name, family)));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(snapshots));
    return text.toByteArray();
  }

  private void worker(Status.Worker worker) {
    Labels labels = Labels.of("worker", worker.member().name());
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
          labels.add("resource", worker.slow()),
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
    Labels labels = Labels.of("name", job.name());
    for (JobState state : JobState.values()) {
      add(
          "job_state",
          "1 for the state that a job is in.",
          labels.add("state", Json.label(state)),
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
          labels.add("kind", kind),
          eventCount.map(Status.EventCount::count).orElse(0L));
      eventCount.ifPresent(each -> last(each.last(), labels));
    }
  }

  private void last(Event event, Labels labels) {
    for (String field :
        List.of("seconds", "compute_seconds", "exchange_seconds", "bytes", "bytes_sent")) {
      String help = "The field %s of a job's last %s event.".formatted(field, event.kind());
      String name = "job_last_" + event.kind() + "_" + field;
      event.get(field).ifPresent(value -> add(name, help, labels, Double.parseDouble(value)));
    }
  }

  private void shares(Status.Job job, List<Status.Worker> workers) {
    Labels ofJob = Labels.of("name", job.name());
    List<JobProgress> shares = new ArrayList<>();
    for (Status.Worker worker : workers) {
      for (JobProgress share : Overview.share(worker, job.id()).stream().toList()) {
        shares.add(share);
        Labels labels = ofJob.add("worker", worker.member().name());
        double seconds = Overview.mean(share, Timing::computeMicros) / 1e6;
        add("worker_compute_seconds", "A worker's own work in a recent step.", labels, seconds);
      }
    }
    String help = "What a table holds on all workers.";
    Overview.tableBytes(shares.stream())
        .forEach((table, bytes) -> add("table_bytes", help, ofJob.add("table", table), bytes));
  }

  private void add(String name, String help, Labels labels, double value) {
    families
        .computeIfAbsent(name, _ -> new Family(help, new LinkedHashMap<>()))
        .samples
        .put(labels, value);
  }

  /** By Prometheus' convention, a name that ends in "_total" is a counter's. */
  private static MetricSnapshot snapshot(String name, Family family) {
    if (name.endsWith("_total")) {
      var counter =
          CounterSnapshot.builder().name(name.replaceFirst("_total$", "")).help(family.help);
      family.samples.forEach(
          (labels, value) ->
              counter.dataPoint(
                  CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
      return counter.build();
    }
    var gauge = GaugeSnapshot.builder().name(name).help(family.help);
    family.samples.forEach(
        (labels, value) ->
            gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    return gauge.build();
  }
}
