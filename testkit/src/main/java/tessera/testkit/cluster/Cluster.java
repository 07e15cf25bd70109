package tessera.testkit.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.core.coordinator.ControllerNode;
import tessera.core.coordinator.ControllerSettings;
import tessera.core.coordinator.QuorumParticipant;
import tessera.core.driver.DriverNode;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Provenance;
import tessera.core.spi.Environment;
import tessera.core.spi.JobLoader;
import tessera.core.spi.Launcher;
import tessera.core.spi.ParentChannel;
import tessera.core.worker.Departure;
import tessera.core.worker.WorkerNode;
import tessera.core.worker.WorkerSettings;
import tessera.core.worker.executor.ExecutorNode;
import tessera.formats.Storage;
import tessera.protocol.JobState;
import tessera.protocol.Member;
import tessera.protocol.Wire;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SimulatedEnsemble;
import tessera.testkit.world.SimulatedLauncher;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/** Controllers and workers, each on a machine of its own, and the code that they can load. */
public final class Cluster {
  /** Each node's state directory, on its own disk. */
  public static final String STATE = "/state";

  /** Where jobs that do not use the workers' disks keep their checkpoints. */
  public static final String CHECKPOINTS = World.SHARED + "/checkpoints";

  /** What each worker has for its jobs. */
  public static final long MEMORY_BYTES = 5L << 30;

  private final World world;
  private final ClusterShape shape;
  private final String id;
  private final String inheritedRecords;
  private final SimulatedEnsemble ensemble;
  private final List<Machine> controllers = new ArrayList<>();
  private final Map<Machine, Identity> workers = new LinkedHashMap<>();
  private final Map<String, Supplier<Job>> jobs = new HashMap<>();
  private final List<Submission> submissions = new ArrayList<>();
  private final Map<Machine, ControllerNode> nodes = new HashMap<>();
  private final List<Machine> notVoting = new ArrayList<>();
  private final Map<Machine, WorkerNode> workerNodes = new HashMap<>();
  private final Map<Machine, Member> members = new HashMap<>();
  private int names;
  private long controllersStarted;
  private long controllerHeapBytes = 4L << 30;
  private String defaultStore;
  private String markedStore = "";
  private List<String> outsideServers = List.of();

  private record Identity(
      String name, String rack, int threads, long memoryBytes, long heapBytes) {}

  /** Starts every node. */
  public Cluster(World world, ClusterShape shape) {
    this(world, shape, "", "", "");
  }

  /**
   * Starts one of several clusters in a world.
   *
   * @param id begins the names of its machines, but not those of its workers
   * @param inheritedRecords the name in its store of the records that it starts from, or empty
   */
  public Cluster(
      World world, ClusterShape shape, String id, String store, String inheritedRecords) {
    this.id = id;
    this.inheritedRecords = inheritedRecords;
    defaultStore = store;
    this.world = world;
    this.shape = shape;
    ensemble = new SimulatedEnsemble(world, shape.sessionNanos());
    for (int i = 0; i < shape.controllers(); i++) {
      controllers.add(world.addMachine(id + "controller-" + i));
    }
    ensemble.embedIn(controllers);
    controllers.forEach(this::start);
    for (int i = 0; i < shape.workers(); i++) {
      addWorker();
    }
  }

  public String id() {
    return id.isEmpty() ? "cluster" : id;
  }

  public World world() {
    return world;
  }

  public ClusterShape shape() {
    return shape;
  }

  public SimulatedEnsemble ensemble() {
    return ensemble;
  }

  public List<Machine> controllers() {
    return controllers;
  }

  /** Every machine that ever ran a worker. */
  public List<Machine> workers() {
    return List.copyOf(workers.keySet());
  }

  public List<Machine> machines() {
    return Stream.concat(controllers.stream(), workers.keySet().stream()).toList();
  }

  public boolean isWorker(Machine machine) {
    return workers.containsKey(machine);
  }

  /** The name that the worker on a machine goes by. */
  public String nameOf(Machine worker) {
    return identityOf(worker).name();
  }

  void expect(Submission submission) {
    submissions.add(submission);
  }

  /** How many workers it takes for every job to start, or to go on if all have. */
  public int workersAwaited() {
    // A serving job that has had enough workers for all its copies will not go on with one.
    int fewest = Math.min(2, workers.size());
    List<Submission> open =
        submissions.stream()
            .filter(each -> each.state() != JobState.DONE && each.state() != JobState.CANCELLED)
            .toList();
    // A start that was never recorded happens again under the next leader.
    long started =
        ensemble.metadata().keySet().stream()
            .filter(key -> key.startsWith("owners-"))
            .filter(key -> wasSubmitted(key.replace("owners-", "job-")))
            .count();
    return open.stream()
        .filter(submission -> started != open.size() || submission.state() == JobState.WAITING)
        .mapToInt(submission -> submission.spec().minWorkers())
        .reduce(fewest, Math::max);
  }

  /** Whether the job under this key is one of the submissions, and not a restored copy. */
  private boolean wasSubmitted(String key) {
    byte[] job = ensemble.metadata().getOrDefault(key, new byte[0]);
    String name = Wire.decode(JobMetadata.Submitted.class, job).spec().name();
    return submissions.stream().anyMatch(each -> each.spec().name().equals(name));
  }

  /** Whether a client was last told that its job is recovering. */
  public boolean isRecovering() {
    return submissions.stream().anyMatch(each -> each.state() == JobState.RECOVERING);
  }

  /** Makes a job loadable by this name on every node. */
  public void offer(String code, Supplier<Job> job) {
    jobs.put(code, job);
  }

  /** Makes a job that takes the place of that one when it is run from this jar. */
  public void offer(String code, byte[] jar, Supplier<Job> job) {
    jobs.put(keyOf(code, jar), job);
  }

  private static String keyOf(String code, byte[] jar) {
    return code + "@" + Arrays.hashCode(jar);
  }

  public void addWorker() {
    addWorker(MEMORY_BYTES);
  }

  /** Adds one that has this much memory for its jobs. */
  public void addWorker(long memoryBytes) {
    addWorker(memoryBytes, 4L << 30);
  }

  /** The same, with this much heap for the executor of a job that has no budget. */
  public void addWorker(long memoryBytes, long heapBytes) {
    String name = "worker-" + names++;
    String rack = shape.racks() == 0 ? "" : "rack-" + names % shape.racks();
    Machine machine = world.addMachine(id + name);
    workers.put(
        machine,
        new Identity(
            name, rack, world.random().between(1, shape.mostThreads()), memoryBytes, heapBytes));
    start(machine);
  }

  /** Gives the machine's next worker a new name, as an empty disk does unless one is configured. */
  public void rename(Machine worker) {
    rename(worker, "worker-" + names++);
  }

  /** Gives the machine's next worker this name. */
  public void rename(Machine worker, String name) {
    Identity old = identityOf(worker);
    workers.put(
        worker, new Identity(name, old.rack(), old.threads(), old.memoryBytes(), old.heapBytes()));
  }

  /** The process of a member, unless it has ended. */
  public Optional<SimulatedProcess> processOf(Member member) {
    return workers.keySet().stream()
        .filter(worker -> member.equals(members.get(worker)))
        .flatMap(worker -> worker.process().stream())
        .findFirst();
  }

  private Identity identityOf(Machine worker) {
    Identity identity = workers.get(worker);
    if (identity == null) {
      throw new IllegalArgumentException(worker + " is not a worker");
    }
    return identity;
  }

  /** Starts the node that belongs on a machine. */
  public void start(Machine machine) {
    machine.disk().makeDirectory(STATE);
    SimulatedProcess process = machine.boot();
    Environment environment = environmentOf(process, Cluster::refuseToLoad);

    Launcher launcher = new SimulatedLauncher(world, process, this::startChild);
    if (isWorker(machine)) {
      Identity identity = identityOf(machine);
      long incarnation = world.random().bits();
      Member member =
          new Member(
              identity.name,
              incarnation,
              machine.address(),
              identity.rack,
              identity.threads,
              identity.heapBytes);
      members.put(machine, member);
      WorkerSettings settings =
          new WorkerSettings(member, 1, STATE, identity.memoryBytes, member.threads(), addresses());
      process.post(
          () -> {
            var node = new WorkerNode(environment, launcher, settings);
            workerNodes.put(machine, node);
            node.start();
          });
    } else {
      long incarnation = (++controllersStarted << 32) + ((long) id.hashCode() << 48);
      var settings =
          new ControllerSettings(
              machine.name(),
              incarnation,
              1,
              controllerHeapBytes,
              STATE,
              "",
              addresses(),
              () -> defaultStore,
              markedStore,
              id(),
              inheritedRecords);
      process.post(
          () -> {
            var node =
                new ControllerNode(
                    environment, launcher, settings, shape.shuffleSettings(), new Voter(machine));
            nodes.put(machine, node);
            node.start();
            ensemble.stand(process, node::lead, node::standBy);
          });
    }
  }

  /** Sets the cluster's default for {@code --store}, as its controllers know it. */
  public void setDefaultStore(String location) {
    defaultStore = location;
  }

  /** For the controllers that start from now on. */
  public void setControllerHeap(long bytes) {
    controllerHeapBytes = bytes;
  }

  /** Marks the default store, as the command that sets it does. Controllers learn as they start. */
  public void markStore() {
    world.shared().makeDirectory(defaultStore + "/records");
    markedStore = defaultStore;
  }

  /** Has the controllers take the ensemble for one that the user runs, at these addresses. */
  public void setOutsideServers(List<String> addresses) {
    outsideServers = addresses;
  }

  /** As SIGTERM does. If the worker lives to exit, {@code exited} is then told why it did. */
  public void giveNotice(Machine worker, Duration grace, Consumer<Departure> exited) {
    for (SimulatedProcess process : worker.process().stream().toList()) {
      Consumer<Departure> exit =
          why -> {
            if (worker.process().equals(Optional.of(process))) {
              worker.kill();
              exited.accept(why);
            }
          };
      process.post(
          () ->
              Objects.requireNonNull(workerNodes.get(worker))
                  .leave(grace, why -> world.eventQueue().after(0, () -> exit.accept(why))));
    }
  }

  /** The controller that was last started on a machine. */
  public ControllerNode controllerOn(Machine machine) {
    return Objects.requireNonNull(nodes.get(machine));
  }

  /** Cuts a controller off from the ensemble for good, and lets it know. */
  public void cutFromEnsemble(Machine controller) {
    notVoting.add(controller);
    var _ = world.cut((from, to) -> from.equals(controller) && to.equals(ensemble.machine()));
  }

  /** A controller's place in the ensemble. */
  private final class Voter implements QuorumParticipant {
    private final Machine machine;

    Voter(Machine machine) {
      this.machine = machine;
    }

    @Override
    public boolean isVoting() {
      return !notVoting.contains(machine);
    }

    @Override
    public Map<String, Long> disks() {
      return ensemble.disks();
    }

    @Override
    public List<String> outsideServers() {
      return outsideServers;
    }

    @Override
    public Map<String, Provenance> provenance() {
      return ensemble.provenance();
    }

    @Override
    public void resign() {
      if (machine.equals(ensemble.leader())) {
        ensemble.resign();
      }
    }
  }

  private List<String> addresses() {
    return controllers.stream().map(Machine::address).toList();
  }

  private static Job refuseToLoad(String code, byte[] jar) {
    throw new AssertionError("a node loaded the code of " + code);
  }

  private void startChild(
      Launcher.Options options, SimulatedProcess process, ParentChannel parent) {
    Environment environment = environmentOf(process, this::load);
    // Simulated inputs are so small that they would otherwise never reach a disk.
    if (workers().indexOf(process.machine()) % 2 == 1) {
      process.localDisk().keepNothingOnTheHeap();
    }
    switch (options.role()) {
      case DRIVER -> new DriverNode(environment, parent, STATE).start();
      case EXECUTOR -> {
        var settings = new ExecutorNode.Settings(STATE, addresses(), options.heapBytes());
        new ExecutorNode(environment, parent, settings).start();
      }
      case SIDECAR -> throw new AssertionError("no simulated job has a sidecar");
    }
  }

  private static Environment environmentOf(SimulatedProcess process, JobLoader loader) {
    return new Environment(
        process, process.network(), process.files(), process.localDisk(), Storage.output(), loader);
  }

  private Job load(String code, byte[] jar) {
    Supplier<Job> job = jobs.getOrDefault(keyOf(code, jar), jobs.get(code));
    if (job == null) {
      throw new BadInputException("there is no job called " + code);
    }
    return Interception.of(job.get(), this::timeKernel);
  }

  /** Makes a kernel take simulated time, so that faults can occur while it runs. */
  private void timeKernel(String method, Object[] arguments) {
    if (method.equals("kernel")) {
      arguments[2] = timed((Kernel.Body<?>) arguments[2]);
    }
  }

  private <A> Kernel.Body<A> timed(Kernel.Body<A> body) {
    return (partition, argument) -> {
      world.compute();
      body.run(partition, argument);
    };
  }
}
