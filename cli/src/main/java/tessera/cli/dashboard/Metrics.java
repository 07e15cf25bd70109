package tessera.cli.dashboard;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.cli.command.Json;
import tessera.cli.status.StatusJson;
import tessera.protocol.Event;
import tessera.protocol.Identity;
import tessera.protocol.JobState;
import tessera.protocol.Message.JobProgress;
import tessera.protocol.Message.Timing;
import tessera.protocol.Status;

/** A cluster's status in Prometheus' text format. Every controller gives the whole cluster's. */
final class Metrics {
  private static final List<String> EVENTS =
      List.of("round", "checkpoint", "fault", "recovery", "moved", "slow_machine");
  private static final List<String> FIELDS =
      List.of("seconds", "compute_seconds", "exchange_seconds", "bytes", "bytes_sent");

  private record Family(String help, Map<Labels, Double> samples) {
    void put(Labels labels, double value) {
      samples.put(labels, value);
    }
  }

  private final Map<String, Family> gauges = new LinkedHashMap<>();

  /** The one counter. */
  private final CounterSnapshot.Builder events =
      CounterSnapshot.builder().name("tessera_job_events").help("Events, by kind.");

  private Metrics() {}

  static byte[] of(Status status) throws IOException {
    Metrics metrics = new Metrics();
    metrics.cluster(status);
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    metrics.gauges.forEach((name, family) -> all.metricSnapshot(snapshot(name, family)));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create()
        .write(text, all.metricSnapshot(metrics.events.build()).build());
    return text.toByteArray();
  }

  private void cluster(Status status) {
    gauge("workers", "Workers that are answering.").put(Labels.EMPTY, status.workers().size());
    for (Status.ControllerInfo controller : status.controllers()) {
      gauge("controller_leader", "Whether a controller leads.")
          .put(Labels.of("controller", controller.id()), controller.leader() ? 1 : 0);
    }
    status
        .survivesLostDisks()
        .ifPresent(
            disks ->
                gauge(
                        "survives_lost_controller_disks",
                        "How many controllers' disks could be lost now.")
                    .put(Labels.EMPTY, disks));
    var expiries = status.identities().values().stream().mapToLong(Identity::expiryEpochSecond);
    gauge(
            "credentials_expiry_timestamp_seconds",
            "When the first of the nodes' credentials expires.")
        .put(Labels.EMPTY, expiries.min().orElse(0));
    status.workers().forEach(this::worker);
    status.saved().forEach(this::saved);
    for (Status.Job job : status.jobs()) {
      job(job);
      shares(job, status.workers());
    }
  }

  private void saved(Status.Saved saved) {
    Labels labels = Labels.of("owner", saved.owner());
    gauge("saved_lost_files", "Files of a checkpoint, or shards of a table, that cannot be read.")
        .put(labels, saved.lostFiles());
    saved
        .survivesLostDisks()
        .ifPresent(
            disks ->
                gauge("saved_survives_lost_disks", "How many workers' disks could be lost now.")
                    .put(labels, disks));
    for (Status.InStore state : Status.InStore.values()) {
      gauge("saved_in_store", "1 for the state of the copy in the store.")
          .put(labels.add("state", Json.label(state)), state == saved.inStore() ? 1 : 0);
    }
  }

  private void worker(Status.Worker worker) {
    Labels labels = Labels.of("worker", worker.member().name());
    gauge("worker_partitions", "Partitions owned, of all jobs.").put(labels, worker.partitions());
    gauge("worker_excluded", "Whether a worker is drained or suspended.")
        .put(labels, worker.excluded().isEmpty() ? 0 : 1);
    if (!worker.slow().isEmpty()) {
      gauge("worker_slow", "1 for a resource of a worker's machine that is slow, or lately was.")
          .put(labels.add("resource", worker.slow()), 1);
    }
    gauge("worker_heap_bytes", "The most heap that a worker may use.")
        .put(labels, worker.member().heapBytes());
    gauge("worker_table_bytes", "What a worker's tables hold.")
        .put(labels, StatusJson.tableBytes(worker));
  }

  /** The label is not "job", which Prometheus gives to what it scrapes. */
  private void job(Status.Job job) {
    Labels labels = Labels.of("name", job.name());
    for (JobState state : JobState.values()) {
      gauge("job_state", "1 for the state that a job is in.")
          .put(labels.add("state", Json.label(state)), state == job.state() ? 1 : 0);
    }
    gauge("job_round", "The last round to reach its barrier.").put(labels, job.round());
    gauge("job_saved_round", "The round of the last checkpoint.").put(labels, job.savedRound());
    long millis = job.waitingFor().stream().mapToLong(Status.Waiting::millis).max().orElse(0);
    gauge("job_barrier_wait_seconds", "For how long the open step has run.")
        .put(labels, millis / 1e3);
    for (String kind : EVENTS) {
      Optional<Status.EventCount> seen =
          job.events().stream().filter(each -> each.last().kind().equals(kind)).findFirst();
      var count = CounterDataPointSnapshot.builder().labels(labels.add("kind", kind));
      events.dataPoint(count.value(seen.map(Status.EventCount::count).orElse(0L)).build());
      seen.ifPresent(each -> last(each.last(), labels));
    }
  }

  private void last(Event event, Labels labels) {
    for (String field : FIELDS) {
      String help = "The field %s of a job's last %s event.".formatted(field, event.kind());
      String name = "job_last_" + event.kind() + "_" + field;
      event.get(field).ifPresent(value -> gauge(name, help).put(labels, Double.parseDouble(value)));
    }
  }

  private void shares(Status.Job job, List<Status.Worker> workers) {
    Labels ofJob = Labels.of("name", job.name());
    List<JobProgress> shares = new ArrayList<>();
    for (Status.Worker worker : workers) {
      for (JobProgress share : Overview.share(worker, job.id()).stream().toList()) {
        shares.add(share);
        double seconds = Overview.mean(share, Timing::computeMicros) / 1e6;
        gauge("worker_compute_seconds", "A worker's own work in a recent step.")
            .put(ofJob.add("worker", worker.member().name()), seconds);
      }
    }
    for (Map.Entry<String, Long> table : Overview.tableBytes(shares.stream()).entrySet()) {
      gauge("table_bytes", "What a table holds on all workers.")
          .put(ofJob.add("table", table.getKey()), table.getValue());
    }
  }

  private Family gauge(String name, String help) {
    return gauges.computeIfAbsent(name, _ -> new Family(help, new LinkedHashMap<>()));
  }

  private static GaugeSnapshot snapshot(String name, Family family) {
    var gauge = GaugeSnapshot.builder().name("tessera_" + name).help(family.help);
    family.samples.forEach(
        (labels, value) ->
            gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    return gauge.build();
  }
}
