package tessera.cli.dashboard;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cli.command.Json;
import tessera.cli.status.StatusJson;
import tessera.frontier.Frontier;
import tessera.frontier.protocol.Answer;
import tessera.protocol.DiskSpace;
import tessera.protocol.Event;
import tessera.protocol.Identity;
import tessera.protocol.JobState;
import tessera.protocol.KeptInfo;
import tessera.protocol.Message.JobProgress;
import tessera.protocol.Message.Timing;
import tessera.protocol.RequestCounts;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;

/** A cluster's status in Prometheus' text format. Every controller gives the whole cluster's. */
final class Metrics {
  private static final Logger LOG = LoggerFactory.getLogger(Metrics.class);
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

  private final Map<String, Family> counters = new LinkedHashMap<>();
  private final HistogramSnapshot.Builder latencies =
      HistogramSnapshot.builder()
          .name("tessera_request_duration_seconds")
          .help("From the arrival at the leader of a request that succeeds to its reply.");

  private Metrics() {}

  static byte[] of(ClusterSource source) throws IOException {
    Status status = source.status();
    var tables = ask(source::publishedTables);
    var graphs = ask(source::keptGraphs);
    Map<String, CompletableFuture<Optional<Answer.Totals>>> frontiers = new LinkedHashMap<>();
    for (Status.Job job : status.jobs()) {
      if (job.code().equals(Frontier.CODE) && job.state() != JobState.CANCELLED) {
        // Calls to a job that is not running would pile up on the leader.
        frontiers.put(
            job.name(),
            job.state() == JobState.RUNNING
                ? ask(() -> source.frontierTotals(job.name()))
                : CompletableFuture.completedFuture(Optional.empty()));
      }
    }
    Metrics metrics = new Metrics();
    metrics.cluster(status);
    // A leader that is halted, or may have been replaced, still gives its status.
    metrics
        .gauge("leader_refusing", "1 while the leader answers not even a request for its tables.")
        .put(Labels.EMPTY, tables.join().isPresent() ? 0 : 1);
    tables.join().orElse(List.of()).forEach(metrics::table);
    graphs.join().orElse(List.of()).forEach(metrics::graph);
    frontiers.forEach((name, totals) -> metrics.frontier(name, totals.join()));
    return metrics.toText();
  }

  /** Side by side, and so that a question without an answer does not cost the other metrics. */
  private static <T> CompletableFuture<Optional<T>> ask(Supplier<T> question) {
    return CompletableFuture.supplyAsync(
            () -> Optional.of(question.get()), Thread::startVirtualThread)
        .exceptionally(
            failure -> {
              LOG.debug("some metrics are left out", failure);
              return Optional.empty();
            });
  }

  private byte[] toText() throws IOException {
    MetricSnapshots.Builder all = MetricSnapshots.builder().metricSnapshot(latencies.build());
    gauges.forEach((name, family) -> all.metricSnapshot(gaugeOf(name, family)));
    counters.forEach((name, family) -> all.metricSnapshot(counterOf(name, family)));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all.build());
    return text.toByteArray();
  }

  private void cluster(Status status) {
    gauge("workers", "Workers that are answering.").put(Labels.EMPTY, status.workers().size());
    for (Status.ControllerInfo controller : status.controllers()) {
      gauge("controller_leader", "Whether a controller leads.")
          .put(Labels.of("controller", controller.id()), controller.leader() ? 1 : 0);
      disk(controller.id(), controller.disk());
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
    status.requests().forEach(this::requests);
    for (Status.Job job : status.jobs()) {
      job(job);
      shares(job, status.workers());
    }
  }

  private void disk(String node, DiskSpace space) {
    if (space.totalBytes() > 0) {
      Labels labels = Labels.of("node", node);
      gauge("disk_free_bytes", "What a node may still write where its state directory is.")
          .put(labels, space.freeBytes());
      gauge("disk_size_bytes", "The size of that file system.").put(labels, space.totalBytes());
    }
  }

  private void requests(RequestCounts counts) {
    Labels labels = Labels.of("kind", Json.label(counts.kind()), "name", counts.name());
    Family requests = counter("requests", "Calls to a serving job, or lookups in a table.");
    requests.put(labels.add("outcome", "ok"), counts.succeeded());
    requests.put(labels.add("outcome", "retry"), counts.busy());
    requests.put(labels.add("outcome", "error"), counts.failed());
    if (counts.kind() == RequestCounts.Kind.CALL) {
      counter("request_items", "The reads and updates in the calls that succeeded.")
          .put(labels, counts.items());
    }
    DoubleStream bounds = RequestCounts.BOUNDS_MILLIS.stream().mapToDouble(millis -> millis / 1e3);
    var buckets =
        ClassicHistogramBuckets.of(
            DoubleStream.concat(bounds, DoubleStream.of(Double.POSITIVE_INFINITY)).toArray(),
            counts.byLatency().stream().mapToLong(Long::longValue).toArray());
    latencies.dataPoint(
        HistogramDataPointSnapshot.builder()
            .labels(labels)
            .classicHistogramBuckets(buckets)
            .sum(counts.nanos() / 1e9)
            .build());
  }

  private void table(TableInfo table) {
    Labels labels = Labels.of("table", table.name());
    if (table.published().isPresent()) {
      gauge("published_timestamp_seconds", "When a table's live version was published.")
          .put(labels, table.publishedMillis() / 1e3);
    }
    gauge("published_rows", "The rows of that version.").put(labels, table.rows());
  }

  private void graph(KeptInfo graph) {
    Stream.concat(Stream.of(graph.base()), graph.columns().stream())
        .forEach(
            piece ->
                gauge("kept_timestamp_seconds", "When a kept graph, or a column of it, was saved.")
                    .put(
                        Labels.of("graph", graph.name(), "column", piece.name()),
                        piece.keptMillis() / 1e3));
  }

  private void frontier(String name, Optional<Answer.Totals> answer) {
    Labels labels = Labels.of("name", name);
    gauge("frontier_up", "Whether a frontier answered.").put(labels, answer.isPresent() ? 1 : 0);
    answer.ifPresent(
        totals -> {
          gauge("frontier_open_urls", "URLs that are still to be fetched, leased ones too.")
              .put(labels, totals.open());
          gauge("frontier_leased_urls", "URLs that crawlers hold.").put(labels, totals.leased());
          gauge("frontier_completed_urls", "URLs that are never to be fetched again.")
              .put(labels, totals.completed());
          gauge("frontier_queues", "Queues, of all crawls.").put(labels, totals.queues());
          gauge("frontier_active_queues", "Queues with open URLs.")
              .put(labels, totals.activeQueues());
        });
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
    disk(worker.member().name(), worker.disk());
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
      counter("job_events", "Events, by kind.")
          .put(labels.add("kind", kind), seen.map(Status.EventCount::count).orElse(0L));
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

  private Family counter(String name, String help) {
    return counters.computeIfAbsent(name, _ -> new Family(help, new LinkedHashMap<>()));
  }

  private static CounterSnapshot counterOf(String name, Family family) {
    var counter = CounterSnapshot.builder().name("tessera_" + name).help(family.help);
    family.samples.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
    return counter.build();
  }

  private static GaugeSnapshot gaugeOf(String name, Family family) {
    var gauge = GaugeSnapshot.builder().name("tessera_" + name).help(family.help);
    family.samples.forEach(
        (labels, value) ->
            gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    return gauge.build();
  }
}
