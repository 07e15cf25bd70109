package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.Records;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.EpochMessage;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.Fault;
import tessera.protocol.Frames;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Damage to workers' files and buffers, full disks, and mutable tables that cannot fit. */
class LocalFilesTest {
  private static final String INPUT = World.SHARED + "/input";
  private static final int LINES = 2000;

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster = new Cluster(world, ClusterShape.plain(4));

  /** Its executors keep nothing on the heap. */
  private final Machine second = cluster.workers().get(1);

  private boolean kernelWrapsErrors;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedFileIsRebuiltWhateverTheKernelDoesWithTheError(boolean wraps) {
    kernelWrapsErrors = wraps;
    Submission job = submit(countingLines(20));
    await(() -> kinds(job).contains("checkpoint"));

    List<Runnable> damages =
        second.process().orElseThrow().children().stream()
            .flatMap(child -> child.process().localDisk().damagesToRereadFiles().stream())
            .toList();
    assertThat(damages).as("the files that rounds read").hasSize(1);
    damages.getFirst().run();

    await(() -> job.state().stopped());
    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(kinds(job)).containsOnlyOnce("recovery");
  }

  @Test
  void aBatchThatIsDamagedOnItsWayEndsTheEpoch() {
    AtomicInteger batches = new AtomicInteger();
    world.addObserver(
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            Frames.Frame decoded = Frames.decode(frame.duplicate());
            if (decoded.message() instanceof Message.Envelope envelope
                && envelope.body().orElse(null) instanceof EpochMessage.Batch
                && decoded.payload().length() > 0
                && batches.getAndIncrement() == 0) {
              frame.array()[frame.limit() - 1] ^= 1;
            }
          }
        });
    Submission job =
        submit(
            (tables, _) -> {
              var counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
              var add = tables.kernel("add", partition -> partition.of(counts).update(7, 1));
              return controller -> controller.round(add);
            });

    await(() -> job.state().stopped());
    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(kinds(job)).containsOnlyOnce("fault");
  }

  @Test
  void aJobGoesOnWithoutAWorkerWhoseDiskIsFull() {
    var _ = second.disk().health().fill();
    Submission job = submit(countingLines(3));

    await(() -> job.state().stopped());
    assertThat(job.state()).isEqualTo(JobState.DONE);
  }

  @Test
  void aJobFailsAndSaysWhyIfAllDisksAreFull() {
    cluster.workers().forEach(worker -> worker.disk().health().fill());
    Submission job =
        submit(
            (tables, options) -> {
              world
                  .currentMachine()
                  .process()
                  .orElseThrow()
                  .children()
                  .forEach(child -> child.process().localDisk().keepNothingOnTheHeap());
              return countingLines(3).declare(tables, options);
            });

    await(() -> job.state().stopped());
    assertThat(job.failure().orElseThrow().message()).contains("temporary file", "No space left");
  }

  @Test
  void fewSplitsThatFitWithoutADiskDoNotProlongTheWaitForFullOnes() {
    for (int file = 0; file < 32; file++) {
      world.shared().put(INPUT + "s/" + file, (file + " 0\n").getBytes(StandardCharsets.UTF_8));
    }
    AtomicInteger fitting = new AtomicInteger();
    world.eventQueue().after(60 * SECOND, () -> fitting.set(6));
    world.eventQueue().after(120 * SECOND, () -> fitting.set(12));
    Submission job =
        submit(
            (tables, options) -> {
              GraphInput input =
                  GraphInput.from(options, GraphInput.Use.SEND_ALONG)
                      .filter(List.of(), _ -> fitsOrFindsTheDiskFull(fitting));
              var _ = Graph.declare(tables, "links", input);
              return _ -> {};
            },
            "--input",
            INPUT + "s");

    world.eventQueue().runFor(180 * SECOND);

    assertThat(job.state()).isEqualTo(JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("No space left");
  }

  private static boolean fitsOrFindsTheDiskFull(AtomicInteger fitting) {
    if (fitting.getAndDecrement() > 0) {
      return true;
    }
    UncheckedIOException full = new UncheckedIOException(new IOException("No space left"));
    new Fault.OfDisk(true).tag(full);
    throw full;
  }

  @Test
  void deathInAGraphsFirstScanRepeatsOnlyTheLostSplits() {
    for (int file = 0; file < 8; file++) {
      world.shared().put(INPUT + "s/" + file, (file + " 0\n").getBytes(StandardCharsets.UTF_8));
    }
    AtomicInteger parsed = new AtomicInteger();
    Submission job =
        submit(
            (tables, options) -> {
              GraphInput input = GraphInput.from(options, GraphInput.Use.SEND_ALONG);
              Graph graph =
                  Graph.declare(
                      tables, "links", input.filter(List.of(), _ -> parsed.incrementAndGet() > 0));
              return controller -> assertThat(graph.edgeCount(controller)).isEqualTo(8);
            },
            "--input",
            INPUT + "s");
    await(() -> parsed.get() >= 8);

    second.kill();

    await(() -> job.state().stopped());
    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(parsed.get()).isBetween(9, 12);
  }

  @Test
  void tablesThatCannotFitAreRefusedWithTheWorkersNeeded() {
    Submission job =
        submit(
            (tables, options) -> {
              Graph graph =
                  Graph.declare(
                      tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
              tables.vectors("wide", graph.vertices(), 1_000_000, Merge.sum(), Lifetime.JOB);
              return _ -> {};
            },
            "--input",
            INPUT);

    await(() -> job.state().stopped());
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
    assertThat(job.failure().orElseThrow().message())
        .containsPattern("has 4 workers and needs about 1\\d,");
  }

  @Test
  void eachFurtherTableCountsItsOwnCheckpointCopyAndTotals() {
    Job job =
        (tables, options) -> {
          Graph graph =
              Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.BOTH));
          for (int table = 0; table < 10; table++) {
            tables.longs("table-" + table, graph.vertices(), Merge.sum());
          }
          return _ -> {};
        };
    Declarations declared = Declarations.of(job, new Arguments(List.of("--input", INPUT), "/"));
    assertThat(declared.denseBytesPerKey(declared.allInputs().getFirst())).isEqualTo(21 + 9 * 32);
  }

  /** The graph has 2,000 vertices and as many edges, one from each. */
  @ParameterizedTest
  @CsvSource({
    "10000000, 0, 0, has 4 workers and needs about",
    "0, 10000000, 0, has 4 workers and needs about",
    "0, 0, 10000000000, more workers would not divide; give the job a heap of"
  })
  void reservationThatCannotFitIsRefusedBeforeTheProgramRuns(
      long vertex, long edge, long hubEdge, String advice) {
    Submission job =
        submit(
            (tables, options) -> {
              GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW);
              var _ =
                  Graph.declare(
                      tables, "links", input, new Graph.Reservation(vertex, edge, hubEdge));
              return _ -> {};
            },
            "--input",
            INPUT);

    await(() -> job.state().stopped());
    assertThat(job.failure().orElseThrow().message()).contains(advice);
  }

  /** Fails if any round that ends has missed a line. */
  private Job countingLines(int rounds) {
    return (tables, _) -> {
      Records<String> lines =
          Records.declare(
              tables,
              "lines",
              Records.lines(FileInput.of(INPUT), line -> line.getString(0)).cached(Codec.STRING));
      var seen = tables.longAggregate("seen", Merge.sum());
      var count =
          tables.kernel(
              "count",
              partition -> {
                try {
                  partition.of(lines).forEach(_ -> partition.update(seen, 1));
                } catch (RuntimeException e) {
                  if (kernelWrapsErrors) {
                    throw new IllegalStateException(e);
                  }
                }
              });
      return controller -> {
        for (int round = 0; round < rounds; round++) {
          controller.round(count);
          assertThat(controller.get(seen)).isEqualTo(LINES);
        }
      };
    };
  }

  private Submission submit(Job job, String... arguments) {
    StringBuilder text = new StringBuilder();
    for (int line = 0; line < LINES; line++) {
      text.append(line).append(" 0\n");
    }
    world.shared().put(INPUT, text.toString().getBytes(StandardCharsets.UTF_8));
    cluster.offer("job", () -> job);
    Submission submission =
        new Submission(
            cluster,
            new JobSpec("job", 1, "job", new byte[0], List.of(arguments), "/", 4, 2, "", 4, 0));
    submission.submit();
    return submission;
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).isTrue();
  }

  private static List<String> kinds(Submission job) {
    return job.events().stream().map(Event::kind).toList();
  }
}
