package tessera.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.dashboard.ThousandWorkers.MARKUP;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.cli.Browser;
import tessera.net.SocketOwners;
import tessera.protocol.Event;
import tessera.protocol.Event.Field;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Status;

/** What the page makes of a job's progress and events, at moments that a real job soon leaves. */
@Tag("slow")
class JobPageTest {
  /** One job, which a test takes through its life, and perhaps an earlier run of it. */
  private static final class Story extends ThousandWorkers {
    private final List<Event> log = new ArrayList<>();
    private Optional<Status.Job> earlier = Optional.empty();
    private Optional<Status.OpenStep> step = Optional.empty();
    private Field stages = stages();

    synchronized void in(String place, int percent, Field stagesSoFar) {
      step = Optional.of(new Status.OpenStep(place, 1, percent, 2000));
      stages = stagesSoFar;
    }

    synchronized void add(String kind, double at, Field... fields) {
      log.add(
          new Event(
              log.size() + 1,
              kind,
              Stream.concat(Stream.of(fields), Stream.of(Field.of("at", at))).toList()));
    }

    synchronized void follows(String name, Field... done) {
      var ended = List.of(new Status.EventCount(1, new Event(1, "done", List.of(done))));
      earlier = Optional.of(job(name, 1, JobState.DONE, ended));
    }

    @Override
    public synchronized Status status() {
      var counts = log.stream().map(event -> new Status.EventCount(1, event)).toList();
      var jobs = Stream.concat(earlier.stream(), Stream.of(job("nightly", 2, state, counts)));
      Status all = super.status();
      return new Status(
          all.controllers(),
          List.of(),
          Optional.of(2),
          List.of(),
          List.of(),
          jobs.toList(),
          List.of(),
          Optional.empty(),
          List.of());
    }

    @Override
    public synchronized Reply.Progress events(String job, long afterSerial) {
      return new Reply.Progress(
          List.copyOf(log.subList((int) afterSerial, log.size())),
          state,
          Optional.empty(),
          Optional.empty());
    }

    private Status.Job job(String name, long number, JobState its, List<Status.EventCount> counts) {
      long round = log.stream().filter(event -> event.kind().equals("round")).count();
      String phase = round == 0 ? "load" : "rounds";
      return new Status.Job(
          name,
          number,
          "pagerank",
          MARKUP,
          -1,
          its,
          round,
          0,
          its == JobState.WAITING ? "giving way to " + MARKUP : "",
          1000,
          step,
          List.of(),
          counts,
          phase,
          List.of(stages));
    }
  }

  @AutoClose private static Browser browser;
  private final Story job = new Story();
  private EventLoopGroup server;

  @BeforeAll
  static void startBrowser() throws IOException {
    browser = new Browser();
  }

  @BeforeEach
  void open() throws IOException {
    Dashboard dashboard = Dashboard.onLoopback(0);
    server =
        dashboard.serve(
            job, () -> "secret", Optional.of(SocketOwners.under(SocketOwners.OWN_PROC)));
    browser.open(dashboard.url() + "/#nightly");
  }

  @AfterEach
  void close() {
    browser.open("about:blank");
    server.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void oneBarAndOneEstimateSpanTheStagesAndTheRoundsAndARepairDoesNotTakeTheBarBack() {
    job.in("loading: reading names", 50, stages("reading names", 21));
    browser.awaitText("whole", "21%, about 79 s left");
    job.in("loading: reading names", 99, stages("reading names", 42));
    browser.awaitText("whole", "41%, about 59 s left");
    job.in(
        "loading: numbering the text ids",
        50,
        stages("reading names", 42, "numbering the text ids", 7));
    browser.awaitText("whole", "48%, about 52 s left");
    job.in("loading: reading names", 10, stages("reading names", 43, "numbering the text ids", 7));
    browser.awaitText("step", "10% after 2 s");
    assertThat(browser.text("whole")).contains("48%");

    job.in("round 2, kernel spread", 0, stages("reading names", 50, "numbering the text ids", 22));
    job.add("loaded", 72, Field.of("seconds", 72));
    round(1, 74);
    // 9 rounds of 2 s, and an output that takes an eighth of the load's time.
    browser.awaitText("whole", "73%, about 27 s left");
  }

  @Test
  void anEarlierRunGivesTheShares() {
    job.follows("last-night", stages("reading names", 10), phases(10, 25, 0));
    job.in("loading: reading names", 50, stages("reading names", 10));
    browser.awaitText("step", "12%, about 70 s left", "judging by the job last-night");
  }

  @Test
  void aJobThatGivesWaySaysSoAndPromisesNoEnd() {
    round(1, 2);
    job.add("fault", 3, Field.of("cause", "worker-1 stopped answering"));
    job.state = JobState.WAITING;
    browser.awaitText("jobs", "priority -1", "giving way to " + MARKUP);
    browser.awaitText("title", "owner " + MARKUP + ", priority -1");
    browser.awaitText("barrier", "giving way to " + MARKUP);
    browser.awaitText("whole", "10%, with no estimate");

    job.add("continued", 9, Field.of("round", 1));
    job.state = JobState.RUNNING;
    browser.awaitText("incidents", "Went on from round 1, after giving way");
    assertThat(browser.text("incidents")).doesNotContain("known once");

    job.add("cancelled", 10, Field.of("by", MARKUP));
    browser.awaitText("incidents", "Cancelled by " + MARKUP);
  }

  @Test
  void eachFaultHasOneCostAndAllTotalsAgree() {
    job.state = JobState.RECOVERING;
    job.add("fault", 10, Field.of("cause", "worker-1 stopped answering"));
    browser.awaitText("figures", "Faults\n1\nthe cost of 1 is not known yet");
    browser.awaitText("incidents", "known once the load has ended");

    job.add("fault", 20, Field.of("cause", MARKUP), Field.of("earlier_lost_seconds", 3));
    job.add("loaded", 60, Field.of("seconds", 60));
    recovery(61, 51, 7, 0);
    round(1, 63);
    job.add("fault", 66, Field.of("cause", "worker-3 stopped answering"));
    recovery(68, 2, 6.5, 1);
    job.add("done", 100, Field.of("seconds", 100), phases(60, 33, 2));
    job.state = JobState.DONE;

    browser.awaitText(
        "phases", "lost to faults\t\n\t13.5 s", "load\t\n\t53 s", "rounds\t\n\t28.5 s");
    browser.awaitText("figures", "Faults\n3\n13.5 s lost, 1 round repeated");
    assertThat(browser.text("incidents"))
        .contains(
            "worker-1 stopped answering. It cost 3 s",
            MARKUP + ". It cost 4 s",
            "worker-3 stopped answering. It cost 6.5 s")
        .doesNotContain("51 s");
    assertThat(browser.text("phases")).doesNotContain("recovery");
  }

  @Test
  void aLargeFileIsBlamedInPlaceOfItsReaderAndItsNameStaysText() {
    String stage = "reading names";
    job.add(
        "note", 1, Field.of("message", "one thread must read " + MARKUP), Field.of("stage", stage));
    job.in("loading: " + stage, 75, stages(stage, 20));
    browser.awaitText("barrier", "one thread must read " + MARKUP);
    browser.awaitText("whole", "no estimate");

    for (String place : List.of(stage, "numbering rows")) {
      job.add(
          "stall",
          30,
          Field.of("workers", "worker-2"),
          Field.of("place", "loading: " + place),
          Field.of("seconds", 9));
    }
    job.add("done", 50, Field.of("seconds", 50), phases(40, 5, 0), stages(stage, 30));
    job.state = JobState.DONE;
    browser.awaitText("advice", "One thread must read " + MARKUP, "keep it with");
    browser.awaitText(
        "incidents",
        "for the reading of one large file, in loading: reading names",
        "for worker-2, in loading: numbering rows");
    assertThat(browser.each("main img", "src")).isEmpty();
  }

  private void round(int number, double at) {
    job.add(
        "round",
        at,
        Field.of("round", number),
        Field.of("expected_rounds", 10),
        Field.of("seconds", 2),
        Field.of("bytes_sent", 1),
        Field.of("compute_seconds", 1),
        Field.of("exchange_seconds", 1));
  }

  private void recovery(double at, double seconds, double lost, int repeated) {
    job.add(
        "recovery",
        at,
        Field.of("from_round", 0),
        Field.of("seconds", seconds),
        Field.of("workers", 3),
        Field.of("repeated_rounds", repeated),
        Field.of("lost_seconds", lost));
  }

  /** With 5 s of output. */
  private static Field phases(int load, int rounds, int recovery) {
    Stream<Field> some =
        Stream.of(
            Field.of("load", load),
            Field.of("rounds", rounds),
            Field.of("output", 5),
            Field.of("recovery", recovery));
    Stream<Field> none = Stream.of("waiting", "publish", "moves").map(name -> Field.of(name, 0));
    return Field.object("phases", Stream.concat(some, none).toList());
  }

  /** Of names and seconds in turn. */
  private static Field stages(Object... namesAndSeconds) {
    List<Field> stages = new ArrayList<>();
    for (int i = 0; i < namesAndSeconds.length; i += 2) {
      var figures =
          List.of(
              Field.of("seconds", (int) namesAndSeconds[i + 1]), Field.of("temporary_bytes", 0));
      stages.add(Field.object((String) namesAndSeconds[i], figures));
    }
    return Field.object("stages", stages);
  }
}
