package tessera.engine.node.controller;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.engine.output.Publication;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.recovery.Cluster;
import tessera.engine.recovery.JobRun;
import tessera.engine.task.Scope;
import tessera.engine.wire.Failure;
import tessera.engine.wire.JobSpec;
import tessera.engine.wire.JobState;
import tessera.engine.wire.Reply;

/**
 * The leader's jobs, by name: admitting them, resuming them and forgetting old ones. On the loop.
 */
final class Jobs {
  private static final int MOST_STOPPED = 50;

  private final Cluster cluster;
  private final Map<String, JobRun> byName = new LinkedHashMap<>();

  /** Names whose submission or resumption is being checked or recorded. */
  private final Set<String> admitting = new HashSet<>();

  private final List<JobRecord.Submitted> recording = new ArrayList<>();
  private final Scope scope;
  private long horizon;

  Jobs(Cluster cluster) {
    this.cluster = cluster;
    scope = new Scope(cluster.ports().scheduler(), _ -> {});
    horizon = cluster.term().nextStamp();
  }

  void inherit() {
    for (JobRecord record : JobRecord.inherited(cluster.term(), cluster.ports().scheduler())) {
      byName.put(record.spec().name(), new JobRun(cluster, record, "a new controller took over"));
    }
  }

  Collection<JobRun> all() {
    return byName.values();
  }

  Optional<JobRun> named(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  Optional<JobRun> withId(long id) {
    return all().stream().filter(job -> job.record().id == id).findFirst();
  }

  /** Whether a job is about to be replaced, resumed or forgotten, and must be left alone. */
  boolean isAdmitting(String name) {
    return admitting.contains(name);
  }

  /** Every job with a lower id is listed, or has been forgotten. */
  long horizon() {
    return horizon;
  }

  void submit(JobSpec spec, Consumer<Reply> client) {
    Optional<JobRun> namesake = named(spec.name());
    if (namesake.filter(job -> job.record().spec().submission() == spec.submission()).isPresent()) {
      client.accept(new Reply.Accepted());
    } else if (namesake.filter(job -> !isDisposable(job)).isPresent()) {
      client.accept(
          Reply.badInput(
              "there is a job named "
                  + spec.name()
                  + " already, running or with saved updates; resume it, cancel it, or choose another --name"));
    } else {
      admit(spec, spec.submission(), client, submitted -> add(submitted, client));
    }
  }

  void resume(JobRun job, Consumer<Reply> client) {
    JobRecord record = job.record();
    Optional<Failure> failure = record.ending.get().flatMap(JobRecord.Ending::failure);
    if (job.isStopping()) {
      client.accept(new Reply.Busy());
    } else if (job.state() != JobState.FAILED
        || failure.orElseThrow().kind() == Failure.Kind.VIOLATION) {
      client.accept(new Reply.Accepted());
    } else if (record.publication.get().isPresent()) {
      JobRecord.Submitted submitted = record.job();
      Publication publication = record.publication.get().orElseThrow();
      check(
          record.spec(),
          () -> Admission.readmit(submitted, publication, cluster.ports()),
          client,
          again -> restart(record, again, client));
    } else {
      admit(record.spec(), job.stagingOnResume(), client, again -> restart(record, again, client));
    }
  }

  void close() {
    scope.abort();
    all().forEach(JobRun::close);
  }

  private void admit(
      JobSpec spec, long staging, Consumer<Reply> client, Consumer<JobRecord.Submitted> then) {
    long stamp = cluster.term().nextStamp();
    check(spec, () -> Admission.admit(spec, staging, stamp, cluster.ports()), client, then);
  }

  private void check(
      JobSpec spec,
      Supplier<JobRecord.Submitted> checks,
      Consumer<Reply> client,
      Consumer<JobRecord.Submitted> then) {
    admitting.add(spec.name());
    scope.start(
        "admit",
        () -> {
          try {
            JobRecord.Submitted submitted = checks.get();
            scope.post(() -> admitted(submitted, client, then));
          } catch (RuntimeException | LinkageError | AssertionError | VirtualMachineError thrown) {
            scope.post(() -> refuse(spec, Failure.of(thrown), client));
          }
        });
  }

  private void admitted(
      JobRecord.Submitted job, Consumer<Reply> client, Consumer<JobRecord.Submitted> then) {
    Optional<String> rival =
        Stream.concat(
                all().stream()
                    .filter(other -> !other.state().stopped())
                    .map(other -> other.record().job()),
                recording.stream())
            .filter(other -> !job.output().isEmpty() && other.output().equals(job.output()))
            .map(other -> other.spec().name())
            .findFirst();
    if (rival.isPresent()) {
      String message = rival.get() + " is writing to " + job.output() + "; choose another --output";
      refuse(job.spec(), new Failure(Failure.Kind.BAD_INPUT, message, ""), client);
    } else {
      then.accept(job);
    }
  }

  private void refuse(JobSpec spec, Failure failure, Consumer<Reply> client) {
    admitting.remove(spec.name());
    client.accept(new Reply.Refused(failure));
  }

  private void add(JobRecord.Submitted submitted, Consumer<Reply> client) {
    String name = submitted.spec().name();
    JobRecord record =
        new JobRecord(cluster.term(), cluster.ports().scheduler(), cluster.term().nextStamp());
    Term.Changes changes = new Term.Changes();
    record.submitted.set(submitted, changes);
    List<JobRun> disposable =
        all().stream()
            .filter(job -> isDisposable(job) && !isAdmitting(job.record().spec().name()))
            .toList();
    List<JobRun> forgotten =
        new ArrayList<>(disposable.subList(0, Math.max(0, disposable.size() - MOST_STOPPED)));
    named(name).ifPresent(forgotten::add);
    for (JobRun job : forgotten) {
      admitting.add(job.record().spec().name());
      job.record().erase(changes);
    }
    start(
        record,
        changes,
        client,
        () ->
            forgotten.stream()
                .map(job -> job.record().spec().name())
                .forEach(
                    old -> {
                      byName.remove(old);
                      admitting.remove(old);
                    }));
  }

  private void restart(JobRecord record, JobRecord.Submitted again, Consumer<Reply> client) {
    Term.Changes changes = new Term.Changes();
    admitting.add(record.spec().name());
    record.submitted.set(again, changes);
    record.ending.clear(changes);
    start(record, changes, client, () -> {});
  }

  private void start(
      JobRecord record, Term.Changes changes, Consumer<Reply> client, Runnable first) {
    recording.add(record.job());
    cluster
        .term()
        .write(
            changes,
            () -> {
              first.run();
              recording.remove(record.job());
              JobRun job = new JobRun(cluster, record, "it was resumed");
              byName.put(record.spec().name(), job);
              horizon = Math.max(horizon, record.id + 1);
              admitting.remove(record.spec().name());
              client.accept(new Reply.Accepted());
              job.tick();
            });
  }

  /** A failed job that holds outside updates is kept until somebody cancels it. */
  private static boolean isDisposable(JobRun job) {
    boolean irreplaceable =
        job.record().job().serves() && job.record().checkpoint.get().isPresent();
    return job.state().stopped() && !job.isStopping() && !irreplaceable;
  }
}
