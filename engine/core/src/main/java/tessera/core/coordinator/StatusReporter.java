package tessera.core.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.store.Store;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Status;

/** Describes the cluster as its leader sees it. Runs on the event loop. */
record StatusReporter(
    Controllers controllers,
    JarRetention jars,
    FailureDetector failureDetector,
    HealthLedger health,
    Drains drains,
    RollbackCheck rollbackCheck,
    Jobs jobs,
    Admissions admissions,
    Store store,
    RequestMeter requests) {
  Status status() {
    return new Status(
        controllers.asLeaderSees(),
        controllers.lost(),
        jars.survivableDiskLosses(),
        failureDetector.heartbeats().stream().map(this::statusOf).toList(),
        failureDetector.lostWorkers(),
        jobStatus(),
        store.status(),
        rollbackCheck.replaced(),
        requests.counts());
  }

  /** Where the worker or controller with this name listens, if it is answering. */
  Optional<String> addressOf(String node) {
    Stream<Status.ControllerInfo> named =
        controllers.asLeaderSees().stream().filter(each -> each.id().equals(node));
    return failureDetector
        .addressOf(node)
        .or(() -> named.map(Status.ControllerInfo::address).findFirst());
  }

  /** One entry for each name. A job in admission hides the stopped one that it is to replace. */
  private List<Status.Job> jobStatus() {

    return Stream.concat(
            jobs.all().stream().filter(job -> !admissions.isOpen(job.name())).map(JobRun::status),
            admissions.status().stream()
                .filter(job -> admissions.isOpen(job.name()) || jobs.named(job.name()).isEmpty()))
        .toList();
  }

  private Status.Worker statusOf(Message.Heartbeat heartbeat) {
    Member worker = heartbeat.worker();
    Optional<String> excluded =
        rollbackCheck
            .halt()
            .map(RollbackCheck.Halt::reason)
            .or(() -> drains.describe(worker))
            .or(() -> health.reason(worker))
            .or(() -> jobs.underWay().flatMap(job -> job.exclusionOf(worker).stream()).findFirst());
    return new Status.Worker(
        worker,
        heartbeat.identity(),
        heartbeat.pid(),
        heartbeat.processes(),
        heartbeat.stateDirectory(),
        jobs.all().stream().mapToInt(job -> job.partitionsOf(worker)).sum(),
        excluded.orElse(""),
        health.findingOn(worker).map(each -> each.resource().label()).orElse(""),
        heartbeat.diskProblem(),
        heartbeat.jobs(),
        heartbeat.diskSpace());
  }
}
