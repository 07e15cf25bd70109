package tessera.cli.dashboard;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.coordinator.ControllerView;
import tessera.frontier.protocol.Answer;
import tessera.protocol.Activity;
import tessera.protocol.DiskSpace;
import tessera.protocol.Event;
import tessera.protocol.Event.Field;
import tessera.protocol.Health;
import tessera.protocol.HotKey;
import tessera.protocol.Identity;
import tessera.protocol.JobState;
import tessera.protocol.KeptInfo;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Processes;
import tessera.protocol.Reply;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;

/**
 * A made-up cluster: one worker is slow, one is drained, one is lost, and one key is out to do
 * harm.
 */
class ThousandWorkers implements ClusterSource {
  static final String MARKUP = "<img src=x onerror=alert(1)>";

  private static final DiskSpace DISK = new DiskSpace(30L << 30, 100L << 30);

  private final List<Event> events = new ArrayList<>();
  private final List<Status.Worker> workers = new CopyOnWriteArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private double at;

  volatile String id = "ours";
  volatile String leadersPage = "";
  volatile String standbysPage = "";
  volatile boolean hasLeader = true;
  volatile JobState state = JobState.RUNNING;
  volatile boolean waitsForAll;

  ThousandWorkers() {
    add("loaded", 20, Field.of("vertices", 3_000_000_000L), Field.of("edges", 40_000_000_000L));
    for (int round = 1; round <= 30; round++) {
      add(
          "round",
          1.1,
          Field.of("round", round),
          Field.of("kernel", "spread"),
          Field.of("expected_rounds", 40),
          Field.of("change", Math.pow(0.6, round)),
          Field.of("dangling", 0.1 + 0.1 / round),
          Field.of("bytes_sent", 9_000_000_000L),
          Field.of("compute_seconds", 0.6),
          Field.of("exchange_seconds", 0.3));
    }
    IntStream.range(0, 1000).mapToObj(this::worker).forEach(workers::add);
  }

  @Override
  public Status status() {
    if (!hasLeader) {
      throw new IllegalArgumentException("no controller leads");
    }
    Activity activity = new Activity("in kernel spread", List.of(2470), 50);
    List<Status.Waiting> slow =
        IntStream.range(0, workers.size())
            .filter(number -> waitsForAll || number == 617)
            .mapToObj(number -> new Status.Waiting("worker-" + number, activity, 4200))
            .toList();
    List<Status.EventCount> counts =
        List.of(
            new Status.EventCount(1, events.getFirst()),
            new Status.EventCount(30, events.getLast()));
    return new Status(
        List.of(
            new Status.ControllerInfo(
                "controller-0",
                "a:7400",
                Identity.ANY_NODE,
                1,
                List.of(),
                "/",
                leadersPage,
                true,
                "",
                DISK),
            new Status.ControllerInfo(
                "controller-1",
                "b:7400",
                Identity.ANY_NODE,
                1,
                List.of(),
                "/",
                standbysPage,
                false,
                "",
                DISK)),
        List.of(),
        Optional.of(0),
        workers,
        List.of(new Member("worker-lost", 1, "host:1000", "", 1, 3L << 30)),
        List.of(
            new Status.Job(
                "nightly",
                1,
                "pagerank",
                "",
                0,
                state,
                30,
                0,
                "",
                57_200,
                Optional.of(new Status.OpenStep("round 31, kernel spread", 36, 93, 4200)),
                slow,
                counts,
                "rounds",
                List.of())),
        List.of(),
        Optional.empty(),
        List.of());
  }

  @Override
  public List<KeptInfo> keptGraphs() {
    var base =
        new KeptInfo.Piece(
            KeptInfo.BASE, "", 9, "import", "ann", 0, 90L << 30, 3, Status.InStore.CURRENT);
    var trust =
        new KeptInfo.Piece(
            "trust", "double", 11, "seeded", "", 0, 22L << 30, 0, Status.InStore.NOT_YET);
    Map<String, Long> counts = Map.of("vertices", 2_900_000_000L, "edges", 40_000_000_000L);
    return List.of(new KeptInfo("web", counts, base, List.of(trust), List.of()));
  }

  @Override
  public List<TableInfo> publishedTables() {
    List<TableInfo.Shard> shards = List.of(new TableInfo.Shard(2_900_000_000L, 1, 1));
    return List.of(
        new TableInfo("ranks", 12, "last-night", 0, List.of(), List.of(), 46L << 30, 8, shards, 3));
  }

  @Override
  public Reply.Progress events(String job, long afterSerial) {
    return new Reply.Progress(
        events.subList((int) afterSerial, events.size()),
        JobState.RUNNING,
        Optional.empty(),
        Optional.empty());
  }

  @Override
  public Answer.Totals frontierTotals(String job) {
    throw new IllegalArgumentException("no frontier runs");
  }

  @Override
  public ControllerView controllers() {
    var self =
        new Status.ControllerInfo(
            "controller-0", "a:7400", Identity.ANY_NODE, 1, List.of(), "/", "", false, "", DISK);
    return new ControllerView(List.of(self), Map.of("controller-1", "b:7400"), 2);
  }

  @Override
  public String id() {
    return id;
  }

  @Override
  public List<String> log(String name) {
    return List.of("the log of " + name);
  }

  @Override
  public void probe() {}

  @Override
  public boolean isVoting() {
    return true;
  }

  /** It has yet to make its tables. It is also slow, which shows when the page has caught up. */
  void restartFirstWorker() {
    Status.Worker old = workers.getFirst();
    var progress =
        new Message.JobProgress(
            1,
            2,
            0,
            Activity.NONE,
            List.of(),
            Health.UNKNOWN,
            Map.of(),
            0,
            List.of(),
            List.of(),
            "",
            0,
            0,
            Optional.empty());
    workers.set(
        0,
        new Status.Worker(
            old.member(),
            old.identity(),
            1,
            Processes.NONE,
            "/",
            4,
            "",
            "disk",
            "",
            List.of(progress),
            DISK));
  }

  private void add(String kind, double seconds, Field... fields) {
    at += seconds;
    Stream<Field> times = Stream.of(Field.of("seconds", seconds), Field.of("at", at));
    events.add(
        new Event(events.size() + 1, kind, Stream.concat(Stream.of(fields), times).toList()));
  }

  private Status.Worker worker(int number) {
    long micros = random.nextLong(420_000, 600_000) * (number == 617 ? 4 : 1);
    Message.JobProgress progress =
        new Message.JobProgress(
            1,
            1,
            1,
            Activity.NONE,
            List.of(new Message.Timing(1, micros, 300_000, 9_000_000)),
            Health.UNKNOWN,
            Map.of("links", 400_000_000L, "a \"table\"", 72_000_000L),
            0,
            List.of(new HotKey("links", "7", 9000), new HotKey("links", MARKUP, 3000)),
            List.of(),
            "",
            0,
            0,
            Optional.empty());
    Member member = new Member("worker-" + number, 1, "host:" + number, "", 1, 3L << 30);
    return new Status.Worker(
        member,
        Identity.ANY_NODE,
        1,
        Processes.NONE,
        "/",
        4,
        number == 90 ? "is drained" : "",
        number == 617 ? "processor" : "",
        "",
        List.of(progress),
        DISK);
  }
}
