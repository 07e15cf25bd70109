package tessera.yarn;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.yarn.api.records.ApplicationAttemptId;
import org.apache.hadoop.yarn.api.records.ApplicationId;
import org.apache.hadoop.yarn.api.records.ApplicationReport;
import org.apache.hadoop.yarn.api.records.YarnApplicationState;
import org.apache.hadoop.yarn.client.api.YarnClient;
import org.apache.hadoop.yarn.conf.YarnConfiguration;
import org.apache.hadoop.yarn.exceptions.ApplicationNotFoundException;
import org.apache.hadoop.yarn.exceptions.YarnException;
import tessera.api.BadInputException;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.core.records.Inheritance;
import tessera.core.store.StoreLayout;
import tessera.formats.Storage;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.DurableFiles;
import tessera.protocol.JobState;
import tessera.protocol.Status;

/**
 * Starts, inspects and stops a cluster on YARN. Its directory is an ordinary cluster directory with
 * one more file, which names the application and its {@link StagingDirectory}.
 */
public final class YarnCluster implements AutoCloseable {

  /** {@code first} is the directory of the cluster's first application, which has any store. */
  private record Application(ApplicationId id, StagingDirectory staging, StagingDirectory first) {}

  private static final Set<YarnApplicationState> ENDED =
      Set.of(
          YarnApplicationState.FINISHED, YarnApplicationState.FAILED, YarnApplicationState.KILLED);
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RESOURCE_MANAGER_TIMEOUT = Duration.ofSeconds(60);
  private static final int FAILURES_AT_START = 3;

  private final Path directory;
  private final ApplicationFile file;
  private final ClusterOptions options;
  private final Consumer<String> progress;
  private final HadoopSite site;
  private final YarnClient yarn;
  private boolean hasAnswered;

  /** Logs in with the keytab if there is one, and otherwise as Hadoop's own commands would. */
  public YarnCluster(Path directory, ClusterOptions options, Consumer<String> progress)
      throws IOException {
    this.directory = directory;
    file = new ApplicationFile(directory);
    this.options = options;
    this.progress = progress;
    site = HadoopSite.load();
    logIn(options);
    // Hadoop's default is to retry in silence for a quarter of an hour.
    long millis = RESOURCE_MANAGER_TIMEOUT.toMillis();
    site.settings().setLong(YarnConfiguration.RESOURCEMANAGER_CONNECT_MAX_WAIT_MS, millis);
    yarn = YarnClient.createYarnClient();
    yarn.init(site.settings());
    yarn.start();
  }

  private static void logIn(ClusterOptions options) throws IOException {
    if (!options.principal.isEmpty()) {
      if (!UserGroupInformation.isSecurityEnabled()) {
        throw new BadInputException("--keytab: this Hadoop cluster does not use Kerberos");
      }
      if (!Files.isReadable(Path.of(options.keytabFile))) {
        throw new BadInputException("--keytab: cannot read " + options.keytabFile);
      }
      UserGroupInformation.loginUserFromKeytab(options.principal, options.keytabFile);
    }
    UserGroupInformation user = UserGroupInformation.getCurrentUser();
    if (UserGroupInformation.isSecurityEnabled()
        && !user.hasKerberosCredentials()
        && user.getTokens().isEmpty()) {
      throw new IOException("this Hadoop cluster uses Kerberos, and you have no ticket; run kinit");
    }
  }

  public boolean exists() {
    return file.exists();
  }

  /**
   * Returns once every node has joined. If that fails, the cluster is removed unless it may have
   * saved something.
   */
  public Status start(Duration validity, Duration timeout) throws IOException {
    requireNoCluster();
    try {
      NewApplication fresh = new NewApplication(site, yarn, options, progress);
      StagingDirectory staging = new StagingDirectory(fresh.stagingLocation(), site.settings());
      // YARN can take every disk away at once.
      Optional<String> store = staging.store().filter(_ -> !options.ephemeral);
      boolean mustLast = store.isEmpty() && !options.ephemeral;
      if (mustLast) {
        Lifetime.requireRecovery(site.settings());
      }
      // First, so that "yarn down" can clean up after this command is killed.
      file.create(new ApplicationFile.Contents(fresh.id(), staging.location()));
      Application application = application();
      try {
        try (FileChannel _ = file.lock()) {
          staging.create();
          staging.save(options);
          if (store.isPresent()) {
            staging.createStore();
          }
          fresh.submit(directory, staging, store, Optional.empty(), validity);
        }
        progress.accept("Submitted " + application.id() + ".");
        if (mustLast) {
          // Submitting waits until the queue has accepted it, and so has set its lifetime.
          Lifetime.requireUnlimited(requireRunning(application));
        }
        return awaitNodes(application, timeout);
      } catch (IOException | YarnException | RuntimeException e) {
        abandon(application, e);
        throw e;
      }
    } catch (YarnException e) {
      throw failure(e);
    }
  }

  /**
   * For a directory that has an application: adds workers to it, or replaces it if it has ended.
   * Returns once every node has joined.
   */
  public Status resume(Duration validity, Duration timeout) throws IOException {
    if (!hasEnded(describe(application()))) {
      return grow(timeout);
    }
    try (FileChannel _ = file.lock()) {
      Application ended = application();
      Optional<ApplicationReport> report = describe(ended);
      if (report.isEmpty()) {
        requireSilent(ended);
      }
      if (hasEnded(report)) {
        restart(ended, validity);
      }
    } catch (YarnException e) {
      throw failure(e);
    }
    return awaitNodes(application(), timeout);
  }

  /** Whatever fails, the store stays, and the command can be repeated. */
  private void restart(Application ended, Duration validity) throws IOException, YarnException {
    if (!ended.first().hasStore()) {
      throw new IOException(
          "%s has ended, and had no store; \"tessera yarn status\" says why, and \"tessera yarn down\" clears %s"
              .formatted(ended.id(), directory));
    }
    if (hasLostStore(ended)) {
      throw new IOException(
          "%s has ended, and another cluster uses its store. Use that one; \"tessera yarn down\" clears %s, and leaves the store"
              .formatted(ended.id(), directory));
    }
    ClusterOptions chosen =
        options.workers > 0
            ? options
            : ended
                .staging()
                .options()
                .orElseThrow(
                    () ->
                        new BadInputException(
                            ended.id()
                                + " has ended; give --workers, and any other options, to start it again"));
    logIn(chosen);
    String store = ended.first().store().orElseThrow();
    Optional<Inheritance> inheritance = inheritanceOf(ended);
    progress.accept(
        ended.id()
            + inheritance
                .map(it -> " has ended. Starting again from its records " + it + ".")
                .orElse(" has ended, and left no records in its store. Starting afresh."));
    NewApplication fresh = new NewApplication(site, yarn, chosen, progress);
    StagingDirectory staging = new StagingDirectory(fresh.stagingLocation(), site.settings());
    staging.create();
    staging.save(chosen);
    file.replace(new ApplicationFile.Contents(fresh.id(), staging.location(), store));
    ended.staging().deleteAllButStore();
    fresh.submit(directory, staging, Optional.of(store), inheritance, validity);
    progress.accept("Submitted " + fresh.id() + ".");
  }

  private static Optional<Inheritance> inheritanceOf(Application application) throws IOException {
    return application.first().hasStore()
        ? Inheritance.find(Storage.files(), application.first().store().orElseThrow(), "")
        : Optional.empty();
  }

  /** Whether another cluster uses its store, as one does that was started from there. */
  private boolean hasLostStore(Application application) throws IOException {
    if (!ClusterDirectory.exists(directory) || !application.first().hasStore()) {
      return false;
    }
    ClusterDirectory cluster = ClusterDirectory.open(directory);
    return !cluster.store().isEmpty()
        && Inheritance.isUsedBesides(cluster.id(), Storage.files(), cluster.store());
  }

  /** What the store has kept of an application that has ended. */
  private static List<String> storedData(Application application) throws IOException {
    return inheritanceOf(application).map(Inheritance::contents).orElse(List.of());
  }

  /** Raises the number of workers, unless it is 0. */
  private Status grow(Duration timeout) throws IOException {
    int workers = options.workers;
    Application application = application();
    progress.accept(application.id() + " is running already, and keeps its other settings.");
    ClusterSpec spec = application.staging().spec();
    if (workers > 0 && workers < spec.workers()) {
      throw new BadInputException(
          "--workers: this cluster has %d, and cannot shrink".formatted(spec.workers()));
    }
    if (workers > spec.workers()) {
      application.staging().save(spec.withWorkers(workers));
      for (ClusterOptions saved : application.staging().options().stream().toList()) {
        saved.workers = workers;
        application.staging().save(saved);
      }
    }
    return awaitNodes(application, timeout);
  }

  /**
   * Prints the application's state, its containers and why the last few ended. Says whether it
   * runs.
   */
  public boolean printStatus(PrintStream out) throws IOException {
    Application application = application();
    Optional<ApplicationReport> report = describe(application);
    MasterState master = application.staging().state();
    String state = report.map(known -> known.getYarnApplicationState().name()).orElse("UNKNOWN");
    String diagnostics = report.map(ApplicationReport::getDiagnostics).orElse("").strip();
    out.println((application.id() + " " + state + " " + diagnostics).strip());
    if (!hasEnded(report)) {
      out.printf("%n%-30s %-26s %s%n", "NODE", "HOST", "LATEST CONTAINER");
      for (NodeContainer node : master.assignments()) {
        out.printf("%-30s %-26s %s%n", node.name(), node.host(), node.container());
      }
    }
    master.recentExits().forEach(exit -> out.printf("%n%s%n", exit));
    return !hasEnded(report);
  }

  /**
   * Ends the application, and deletes all that the cluster saved, its store included unless another
   * cluster uses that.
   *
   * @param discard whether to go ahead even if that includes tables, graphs or unfinished jobs
   */
  public void stop(boolean discard) throws IOException {
    Application application = application();
    Optional<ApplicationReport> report = describe(application);
    if (report.isEmpty()) {
      requireGone(application, discard);
    }
    boolean mayGoOn = discard || hasLostStore(application);
    if (hasEnded(report)) {
      List<String> stored = mayGoOn ? List.of() : storedData(application);
      if (!stored.isEmpty()) {
        throw new IOException(
            "%s has ended, but its store has %s; \"tessera yarn up\" brings that back, and --discard deletes it"
                .formatted(application.id(), String.join(", ", stored)));
      }
    } else {
      if (!mayGoOn) {
        requireNothingSaved();
      }
      application.staging().requestStop();
      long start = System.nanoTime();
      while (!hasEnded(describe(application)) && !isOver(STOP_TIMEOUT, start)) {
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
    remove(application);
  }

  /** YARN forgets old applications, but it also does not know those of other Hadoop clusters. */
  private void requireGone(Application application, boolean discard) throws IOException {
    if (!ClusterDirectory.exists(directory) && !Files.exists(directory.resolve("credentials"))) {
      return;
    }
    requireSilent(application);
    if (!discard && !application.staging().isUnused()) {
      throw new IOException(
          unknown(application)
              + "; set HADOOP_CONF_DIR as it was for \"yarn up\", or give --discard if the"
              + " application has ended");
    }
  }

  private void requireSilent(Application unknown) throws IOException {
    if (ClusterDirectory.exists(directory) && answers()) {
      throw new IOException(
          unknown(unknown)
              + ", but the cluster is running; set HADOOP_CONF_DIR as it was for \"yarn up\"");
    }
  }

  private static String unknown(Application application) {
    return "this ResourceManager does not know " + application.id();
  }

  private boolean answers() throws IOException {
    try (ProtocolClient client = ProtocolClient.connect(directory).withTimeout(PROBE_TIMEOUT)) {
      return client.tryStatus().isPresent();
    }
  }

  private List<String> savedData() throws IOException {
    List<String> saved = new ArrayList<>();
    try (ProtocolClient client = ProtocolClient.connect(directory).withTimeout(ANSWER_TIMEOUT)) {
      // Jobs first: one that ends between the two questions has published its table by the second.
      for (Status.Job job : client.jobs()) {
        if (job.state() != JobState.DONE && job.state() != JobState.CANCELLED) {
          saved.add("the unfinished job " + job.name());
        }
      }
      client.publishedTables().forEach(table -> saved.add("the published table " + table.name()));
      client.kept().forEach(graph -> saved.add("the kept graph " + graph.name()));
    }
    return saved;
  }

  private void requireNothingSaved() throws IOException {
    List<String> saved;
    try {
      saved = savedData();
    } catch (RequestException e) {
      throw new IOException(
          "cannot ask the cluster what it has saved (%s); give --discard to stop it regardless"
              .formatted(e.getMessage()),
          e);
    }
    if (!saved.isEmpty()) {
      throw new IOException(
          "stopping would delete %s; save what you need, and then give --discard"
              .formatted(String.join(", ", saved)));
    }
  }

  private Status awaitNodes(Application application, Duration timeout) throws IOException {
    ClusterSpec spec = application.staging().spec();
    int earlierExits = application.staging().state().exitCount();
    int earlierMasters = mastersOf(requireRunning(application));
    int tolerated = FAILURES_AT_START + spec.workers() / 10;
    long start = System.nanoTime();
    String said = "";
    try (ProtocolClient client =
        ProtocolClient.connect(directory).withTimeout(Duration.ofSeconds(1))) {
      while (true) {
        ApplicationReport report = requireRunning(application);
        MasterState state = application.staging().state();
        Optional<Status> status =
            state.assignments().isEmpty() ? Optional.empty() : client.tryStatus();
        hasAnswered |= status.isPresent();
        int joined = status.map(now -> now.controllers().size() + now.workers().size()).orElse(0);
        int wanted = spec.controllerHosts().size() + spec.workers();
        if (joined >= wanted) {
          sayWhenItExpires(report, application.first().hasStore());
          return status.orElseThrow();
        }
        String stage =
            report.getYarnApplicationState() == YarnApplicationState.RUNNING
                ? "Containers: %d of %d. Joined: %d."
                    .formatted(state.assignments().size(), wanted, joined)
                : "Waiting for YARN to start the application master.";
        if (state.exitCount() - earlierExits > tolerated) {
          throw new IOException(
              "containers keep failing. The last: " + state.recentExits().getLast());
        }
        if (mastersOf(report) - earlierMasters > FAILURES_AT_START) {
          throw new IOException(
              "the application master keeps failing. The last: " + lastMastersEnd(report));
        }
        if (isOver(timeout, start)) {
          throw new IOException(
              "not all nodes joined within %d s; ask for less, or give a longer --timeout. %s %s"
                  .formatted(timeout.toSeconds(), stage, report.getDiagnostics())
                  .strip());
        }
        if (!stage.equals(said)) {
          progress.accept(stage);
          said = stage;
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }

  private static int mastersOf(ApplicationReport report) {
    ApplicationAttemptId current = report.getCurrentApplicationAttemptId();
    return current == null ? 0 : current.getAttemptId();
  }

  private String lastMastersEnd(ApplicationReport report) throws IOException {
    var last = ApplicationAttemptId.newInstance(report.getApplicationId(), mastersOf(report) - 1);
    try {
      return yarn.getApplicationAttemptReport(last).getDiagnostics();
    } catch (YarnException e) {
      throw failure(e);
    }
  }

  private void sayWhenItExpires(ApplicationReport report, boolean hasStore) {
    String then =
        hasStore
            ? ". \"tessera yarn up\" then starts it again from its store."
            : ", and deletes all that it has saved.";
    Lifetime.endOf(report)
        .map(end -> "This queue ends the application at " + end + then)
        .ifPresent(progress);
  }

  private static boolean isOver(Duration limit, long startNanos) {
    return System.nanoTime() - startNanos > limit.toNanos();
  }

  private ApplicationReport requireRunning(Application application) throws IOException {
    Optional<ApplicationReport> report = describe(application);
    if (hasEnded(report)) {
      String why = report.map(ApplicationReport::getDiagnostics).orElse("YARN does not know it");
      throw new IOException(application.id() + " has ended: " + why);
    }
    return report.orElseThrow();
  }

  /** Empty if it was never submitted, or ended so long ago that YARN has forgotten it. */
  private Optional<ApplicationReport> describe(Application application) throws IOException {
    try {
      return Optional.of(yarn.getApplicationReport(application.id()));
    } catch (ApplicationNotFoundException _) {
      return Optional.empty();
    } catch (YarnException e) {
      throw failure(e);
    }
  }

  private static boolean hasEnded(Optional<ApplicationReport> report) {
    return report.map(known -> ENDED.contains(known.getYarnApplicationState())).orElse(true);
  }

  private void abandon(Application application, Exception cause) {
    try {
      if (mayHoldData(application)) {
        progress.accept(
            "The cluster may have saved data by now, and is left running; \"tessera yarn down\" removes it.");
      } else {
        remove(application);
      }
    } catch (IOException e) {
      cause.addSuppressed(e);
      progress.accept("Could not clean up; try again with \"tessera yarn down\".");
    }
  }

  /** A cluster takes jobs as soon as it has a leader, long before its last worker joins. */
  private boolean mayHoldData(Application application) throws IOException {
    if (hasEnded(describe(application))) {
      return !storedData(application).isEmpty();
    } else if (!(hasAnswered || answers())) {
      return false;
    }
    try {
      return !savedData().isEmpty();
    } catch (RequestException _) {
      return true;
    }
  }

  private void remove(Application application) throws IOException {
    if (!hasEnded(describe(application))) {
      try {
        yarn.killApplication(application.id());
      } catch (YarnException e) {
        throw failure(e);
      }
    }
    if (hasLostStore(application)) {
      progress.accept(
          "Another cluster uses " + application.first().store().orElseThrow() + ", so that stays.");
      application.staging().deleteAllButStore();
    } else {
      application.staging().delete();
      application.first().delete();
    }
    file.clear(application.id().toString());
  }

  private void requireNoCluster() throws IOException {
    DurableFiles.createDirectory(directory);
    for (String name : ClusterDirectory.ENTRIES) {
      if (Files.exists(directory.resolve(name))) {
        throw new BadInputException(
            "%s already holds %s; choose another directory".formatted(directory, name));
      }
    }
  }

  private Application application() throws IOException {
    ApplicationFile.Contents named = file.read();
    String first =
        named.inheritedStore().isEmpty()
            ? named.staging()
            : StoreLayout.parentOf(named.inheritedStore());
    return new Application(
        ApplicationId.fromString(named.id()),
        new StagingDirectory(named.staging(), site.settings()),
        new StagingDirectory(first, site.settings()));
  }

  /** Without the server's stack trace. */
  private static IOException failure(YarnException e) {
    return new IOException(
        "YARN: " + String.valueOf(e.getMessage()).lines().findFirst().orElse(""), e);
  }

  @Override
  public void close() {
    yarn.stop();
  }
}
