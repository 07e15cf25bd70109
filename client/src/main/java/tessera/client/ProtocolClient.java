package tessera.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tessera.api.Codec;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.internal.volume.MountTable;
import tessera.net.LoopScheduler;
import tessera.net.NettyNetwork;
import tessera.net.Tls;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Identity;
import tessera.protocol.JarPart;
import tessera.protocol.JobSpec;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.SubmissionSize;
import tessera.protocol.TableInfo;
import tessera.protocol.Volumes;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;

/**
 * A {@link Client} that also sends the protocol's own messages. It is for Tessera's commands and
 * gateways, and may change in any release.
 */
public final class ProtocolClient extends Client {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterDirectory cluster;
  private final LeaderConnection leader;
  private final Executor callbacks;
  private final Runnable release;
  final Duration timeout;
  private final LeaderConnection.@Nullable Caller onBehalfOf;
  private final boolean anyOwner;

  private ProtocolClient(
      ClusterDirectory cluster,
      LeaderConnection leader,
      Executor callbacks,
      Runnable release,
      Duration timeout,
      LeaderConnection.@Nullable Caller onBehalfOf,
      boolean anyOwner) {
    this.anyOwner = anyOwner;
    this.onBehalfOf = onBehalfOf;
    this.cluster = cluster;
    this.leader = leader;
    this.callbacks = callbacks;
    this.release = release;
    this.timeout = timeout;
  }

  public static ProtocolClient connect(Path clusterDirectory) throws IOException {
    return connect(ClusterDirectory.open(clusterDirectory));
  }

  /** Returns at once: the cluster need not be up yet. */
  public static ProtocolClient connect(ClusterDirectory cluster) throws IOException {
    Tls tls = new Tls(cluster.credentials());
    cluster.credentials().noteRevocations();
    // The process may be a user's own program, so a bug here must not end it.
    LoopScheduler scheduler =
        new LoopScheduler(bug -> LoggerFactory.getLogger(Client.class).error("client bug", bug));
    NettyNetwork network = new NettyNetwork(scheduler, tls, 0);
    network.learnRevocationsFrom(cluster.controllers(), "", cluster.zooKeeper().isEmpty());
    Runnable release =
        () -> {
          network.close();
          scheduler.close();
        };
    return within(cluster, scheduler, network, release);
  }

  /**
   * A client inside a process that has a scheduler and a network already. Closing it runs {@code
   * release}.
   */
  public static ProtocolClient within(
      ClusterDirectory cluster, Scheduler scheduler, Network network, Runnable release) {
    // Its one thread ends when idle, so nothing needs to shut it down.
    ThreadFactory daemon = new DefaultThreadFactory("tessera-client", true);
    Executor callbacks =
        new ThreadPoolExecutor(0, 1, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), daemon);
    LeaderConnection leader = new LeaderConnection(cluster.controllers(), scheduler, network);
    return new ProtocolClient(cluster, leader, callbacks, release, DEFAULT_TIMEOUT, null, false);
  }

  @Override
  public ProtocolClient withTimeout(Duration limit) {
    return new ProtocolClient(cluster, leader, callbacks, release, limit, onBehalfOf, anyOwner);
  }

  @Override
  public ProtocolClient anyOwner() {
    return new ProtocolClient(cluster, leader, callbacks, release, timeout, onBehalfOf, true);
  }

  /**
   * The same connection, with the role and limits of another certificate. Controllers use this to
   * forward the requests of the HTTP API; only a node's credentials may.
   *
   * @param isWaiting whether that client is still connected. Otherwise nothing more is sent
   */
  public ProtocolClient onBehalfOf(Identity client, BooleanSupplier isWaiting) {
    return new ProtocolClient(
        cluster,
        leader,
        callbacks,
        release,
        timeout,
        new LeaderConnection.Caller(client, isWaiting),
        anyOwner);
  }

  /** The same connection, for a caller of ours. Nothing more is sent once that stops waiting. */
  public ProtocolClient onlyWhile(BooleanSupplier isWaiting) {
    return new ProtocolClient(
        cluster,
        leader,
        callbacks,
        release,
        timeout,
        new LeaderConnection.Caller(null, isWaiting),
        anyOwner);
  }

  @Override
  public <Q, R> ServiceClient<Q, R> service(
      String job, String service, Codec<Q> requestCodec, Codec<R> replyCodec) {
    return service(job, Optional.empty(), service, requestCodec, replyCodec);
  }

  /** The same, but its calls are refused by a job with another {@link JobSpec#submission}. */
  public <Q, R> ServiceClient<Q, R> service(
      String job,
      Optional<Long> submission,
      String service,
      Codec<Q> requestCodec,
      Codec<R> replyCodec) {
    // A forwarded call has its own guard: see LeaderConnection.Caller.
    Function<List<byte[]>, CompletableFuture<Reply>> send =
        submission.isEmpty() && onBehalfOf == null
            ? callsByName(job, service)
            : requests ->
                leader.ask(
                    new Request.Call(job, submission, service, requests), timeout, onBehalfOf);
    return service(requestCodec, replyCodec, send, callbacks);
  }

  private CallsByName callsByName(String job, String service) {
    return new CallsByName(
        job, service, timeout, (request, limit) -> leader.ask(request, limit, onBehalfOf));
  }

  private static <Q, R> ServiceClient<Q, R> service(
      Codec<Q> requestCodec,
      Codec<R> replyCodec,
      Function<List<byte[]>, CompletableFuture<Reply>> send,
      Executor completer) {
    return new ServiceClient<>(
        requestCodec,
        replyCodec,
        send,
        CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run),
        completer);
  }

  @Override
  public TableClient table(String job, String table) {
    CallsByName calls = callsByName(job, ServedTable.serviceName(table));
    var direct = service(TableRequest.CODEC, TableReply.CODEC, calls, Runnable::run);
    return new TableClient(
        () -> service(TableRequest.CODEC, TableReply.CODEC, calls, callbacks),
        new Stamps(() -> direct.call(new TableRequest.GetStamp()), System::nanoTime, callbacks),
        timeout,
        callbacks);
  }

  @Override
  public PublishedTable published(String name) {
    return new PublishedTable(this, name);
  }

  /** The latest version of every published table, in the order of their names. */
  public List<TableInfo> publishedTables() {
    return ((Reply.Tables) ask(new Request.ListTables())).tables();
  }

  /** All that the leader said of a version. */
  public static TableInfo infoOf(TableSnapshot version) {
    return version.info;
  }

  @Override
  public void dropTable(String name) {
    List<TableInfo> versions = ((Reply.Tables) ask(new Request.ListVersions(name))).tables();
    ask(
        new Request.DropTable(
            name, versions.stream().mapToLong(TableInfo::version).max().orElseThrow()));
  }

  @Override
  public List<KeptGraph> graphs() {
    return kept().stream().map(KeptGraph::of).toList();
  }

  /** All that the leader says of the kept graphs. */
  public List<KeptInfo> kept() {
    return ((Reply.KeptInputs) ask(new Request.ListKept())).inputs();
  }

  /** The same for one, which must exist. */
  public KeptInfo kept(String name) {
    return kept().stream()
        .filter(each -> each.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new RequestException(
                    RequestException.Reason.BAD_REQUEST, KeptInfo.noSuchGraph(name)));
  }

  @Override
  public void dropGraph(String name) {
    ask(new Request.DropKept(name, kept(name).versionsOf(piece -> true)));
  }

  @Override
  public void dropColumns(String graph, List<String> columns) {
    KeptInfo info = kept(graph);
    Map<String, Long> present = info.versionsOf(info.columns()::contains);
    for (String column : columns) {
      if (!present.containsKey(column)) {
        throw new RequestException(
            RequestException.Reason.BAD_REQUEST,
            KeptInfo.noSuchColumn(graph, column, present.keySet()));
      }
    }
    ask(new Request.DropKept(graph, info.versionsOf(piece -> columns.contains(piece.name()))));
  }

  /** Replaces what a kept graph has lost by the older copy in its store, and returns the result. */
  public KeptInfo rollBackGraph(String name) {
    Map<String, Long> lost =
        kept(name)
            .versionsOf(piece -> piece.copies() == 0 && piece.inStore() != Status.InStore.CURRENT);
    if (lost.isEmpty()) {
      throw new RequestException(
          RequestException.Reason.BAD_REQUEST,
          name + " has lost nothing that its store lacks, so it does not go back");
    }
    ask(new Request.RollBackKept(name, lost));
    return kept(name);
  }

  @Override
  public JobHandle run(JobRequest request) {
    JobSpec spec = request.toSpec();
    if (request.attaches) {
      spec = attach(spec, request.reruns);
    } else {
      submit(spec);
    }
    return new JobHandle(this, spec.name(), spec.submission());
  }

  @Override
  public JobHandle job(String name) {
    return new JobHandle(this, name, specification(name).submission());
  }

  /** Returns once the job is recorded; it then outlives this client. */
  public void submit(JobSpec spec) {
    submit(spec, Request.Submit.Unless.NAME_IS_KEPT, Optional.empty());
  }

  /** The same, unless any other job has its name. Returns whether it was submitted. */
  public boolean submitIfNameIsFree(JobSpec spec) {
    return !(submit(spec, Request.Submit.Unless.NAME_IS_USED, Optional.empty())
        instanceof Reply.NameTaken);
  }

  Reply submit(JobSpec spec, Request.Submit.Unless unless, Optional<Long> replaces) {
    JobSpec stored = spec.store().isEmpty() ? spec.withStore(defaultStore()) : spec;
    Request submit =
        new Request.Submit(
            withVolumes(stored).withJarDigest().onCluster(cluster.id()), unless, replaces, newId());
    Reply reply;
    while ((reply = ask(submit)) instanceof Reply.JarMissing) {
      JarPart.upload(spec, this::ask);
    }
    return reply;
  }

  /** The {@code --store} of jobs that name none, or empty. It may change while a client is open. */
  public String defaultStore() {
    String own = cluster.rereadStore().orElse(cluster.store());
    // This directory may have been granted before the cluster had a store.
    return own.isEmpty()
        ? ((Reply.DefaultStore) ask(new Request.ReadDefaultStore())).location()
        : own;
  }

  /** See {@link JobRequest#attach} and {@link JobRequest#rerun}. Returns the job to follow. */
  public JobSpec attach(JobSpec wanted, boolean rerun) {
    return new Attach(this, wanted, rerun).orSubmit();
  }

  /** Whether some version of all that a job has saved can be read. May wait for some seconds. */
  public Reply.ResultChecked checkSaved(JobSpec job) {
    return Attach.check(
        this, new Request.CheckResult(job.name(), job.submission(), 0, /* anyVersion= */ true));
  }

  private static JobSpec withVolumes(JobSpec spec) {
    Optional<String> tooLarge = SubmissionSize.whyTooLarge(spec.withJarDigest());
    if (tooLarge.isPresent()) {
      throw new RequestException(RequestException.Reason.BAD_REQUEST, tooLarge.get());
    }
    try {
      return spec.withVolumes(Volumes.seenByClient(spec, MountTable.read()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The job's events after this serial, 0 for all. Waits up to a second if there are none. */
  public Reply.Progress watch(String job, long afterSerial) {
    return (Reply.Progress) ask(new Request.Watch(job, afterSerial));
  }

  public Status status() {
    return ((Reply.Described) ask(new Request.Describe())).status();
  }

  /** Empty if no leader answers. */
  public Optional<Status> tryStatus() {
    try {
      return Optional.of(status());
    } catch (RequestException e) {
      return Optional.empty();
    }
  }

  /** The status, without waiting for it. */
  public CompletableFuture<Status> statusAsync() {
    return send(new Request.Describe()).thenApply(reply -> ((Reply.Described) reply).status());
  }

  /** The jobs alone, which is cheap enough to ask for often. */
  public List<Status.Job> jobs() {
    return ((Reply.Listed) ask(new Request.ListJobs())).jobs();
  }

  /** The job as it was submitted, but with the digest of its jar in place of the jar. */
  public JobSpec specification(String job) {
    return ((Reply.Specified) ask(new Request.Specify(job))).spec();
  }

  /** The {@link JobSpec#submission} of the job with this name, and of one that is to take it. */
  public List<Long> submissions(String job) {
    return ((Reply.Identified) ask(new Request.Identify(job, /* toControl= */ true))).submissions();
  }

  /** Returns once the job that has this name has stopped. */
  public void cancel(String job) {
    // The newest first: it may be about to take the place of the other.
    List<Long> meant = submissions(job);
    for (int index = meant.size() - 1; index >= 0; index--) {
      cancel(job, meant.get(index));
    }
  }

  /** The same, but leaves alone a job of that name with another {@link JobSpec#submission}. */
  public void cancel(String job, long submission) {
    ask(new Request.Cancel(job, Optional.of(submission)));
  }

  /** Continues a job from its checkpoint if it has failed, and otherwise does nothing. */
  public void resume(String job) {
    resume(job, specification(job).submission());
  }

  /** The same, but is refused by a job of that name with another {@link JobSpec#submission}. */
  public void resume(String job, long submission) {
    resume(job, submission, /* fromStore= */ false, /* replacesLater= */ false);
  }

  void resume(String job, long submission, boolean fromStore, boolean replacesLater) {
    ask(new Request.Resume(job, Optional.of(submission), fromStore, replacesLater, newId()));
  }

  private static Optional<Long> newId() {
    return Optional.of(ThreadLocalRandom.current().nextLong());
  }

  /** Has a job whose checkpoint has lost files go on from the older copy in its store. */
  public void resumeFromStore(String job, long submission) {
    resume(job, submission, /* fromStore= */ true, /* replacesLater= */ false);
  }

  /** Returns once a worker that is about to be stopped has handed over its work and its copies. */
  public void giveNotice(String worker) {
    ask(new Request.GiveNotice(worker));
  }

  /** Returns once no job needs the worker, so that it can be stopped with no rollback. */
  public void drain(String worker) {
    ask(new Request.Drain(worker));
  }

  /** Returns once the cluster goes on from its records, though they may lack confirmed writes. */
  public void acceptRecords() {
    ask(new Request.AcceptRecords());
  }

  /**
   * Returns once the certificate with this serial is revoked for good.
   *
   * @param force even if a node still uses it
   */
  public void revoke(long serial, boolean force) {
    ask(new Request.Revoke(serial, force));
  }

  /** The serials of all revoked certificates. */
  public List<Long> revoked() {
    return ((Reply.Revoked) ask(new Request.ListRevoked())).serials();
  }

  /** Any request, without waiting for its reply. */
  public CompletableFuture<Reply> send(Request request) {
    return leader
        .ask(request, anyOwner, timeout, onBehalfOf)
        .whenCompleteAsync((result, failure) -> {}, callbacks);
  }

  Reply ask(Request request) {
    return await(leader.ask(request, anyOwner, timeout, onBehalfOf));
  }

  @Override
  public void close() {
    leader.close().join();
    release.run();
  }
}
