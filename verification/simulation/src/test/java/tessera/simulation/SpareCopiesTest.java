package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.simulation.CountersCluster.filesOn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.store.Manifest;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.SavedFileName;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;

/** A serving job's older files have a fourth copy, so that a loss leaves little to repair. */
class SpareCopiesTest {
  @AutoClose private CountersCluster counters;

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void filesWithASpareCopyAreNotCopiedAfterALossAndSurviveTwoMore(int workers) {
    List<Manifest.SavedFile> spared = fill(workers);
    List<Machine> holders = holdersOf(spared.getFirst());

    holders.getFirst().cutPower();
    counters.update(1);

    assertThat(counters.files())
        .filteredOn(file -> file.holders().contains(holders.getFirst().name()))
        .isNotEmpty()
        .isSubsetOf(spared);
    counters.loseDisks(holders.subList(1, 3));
    counters.requireEveryUpdate();
  }

  @Test
  void copiesThatASpareOneReplacesAreDeleted() {
    fill(4);

    assertThat(counters.cluster.workers().stream().mapToInt(it -> filesOn(it).size()).sum())
        .isEqualTo(counters.files().stream().mapToInt(file -> file.holders().size()).sum());
  }

  @Test
  void spareCopiesAreMadeAgainOnAWorkersReplacement() {
    fill(4);
    counters.worker(3).cutPower();
    counters.cluster.addWorker();

    counters.runFor(60);
    counters.update(60);
    counters.runFor(5);

    assertThat(spared()).anyMatch(file -> file.holders().contains("worker-4"));
  }

  @Test
  void drainCopiesNoFileThatHasASpareCopy() {
    List<SavedFileName> spared = fill(4).stream().map(Manifest.SavedFile::name).toList();

    assertThat(counters.ask(new Request.Drain("worker-3"))).isEqualTo(new Reply.Accepted());

    assertThat(counters.files().stream().map(Manifest.SavedFile::name)).containsAll(spared);
    counters.loseDisks(counters.cluster.workers().subList(1, 4));
    counters.requireEveryUpdate();
  }

  @Test
  void diskThatIsShortOfRoomGetsNoSpareCopyAndStillTakesUpdates() {
    counters = new CountersCluster(1, 1, 4);
    counters.worker(0).disk().health().setFreeBytes(100 << 20);
    counters.runFor(15);

    counters.update(60);
    counters.runFor(15);

    assertThat(spared()).isEmpty();
    counters.requireEveryUpdate();
  }

  @Test
  void smallSegmentsDoNotEachCostARoundTrip() {
    counters = new CountersCluster(1, 1, 4, 24_000);
    counters.update(22);
    assertThat(counters.files()).as("more than the four backlogs may have").hasSizeGreaterThan(64);
    assertThat(spared()).as("before the workers have been stable for 10 s").isEmpty();
    List<Machine> workers = counters.cluster.workers();
    workers.forEach(one -> workers.forEach(other -> one.setDelayTo(other, 250_000_000)));

    counters.runFor(20);

    assertThat(spared()).hasSizeGreaterThan(16);
    counters.requireEveryUpdate();
  }

  @Test
  void busyJobRecordsSpareCopiesWithItsCheckpoints() {
    counters = new CountersCluster(1, 1, 4);
    counters.runFor(15);
    Map<Long, Set<List<Manifest.SavedFile>>> versions = new HashMap<>();

    for (int update = 0; update < 80; update++) {
      BooleanSupplier acknowledged = counters.beginUpdate();
      long next = counters.world.eventQueue().now() + 100_000_000;
      counters.await(
          () -> {
            Manifest manifest = counters.manifest();
            versions.computeIfAbsent(manifest.id(), _ -> new HashSet<>()).add(manifest.files());
            return acknowledged.getAsBoolean() && counters.world.eventQueue().now() >= next;
          });
    }

    assertThat(spared()).isNotEmpty();
    assertThat(versions.values()).allMatch(ofOneCheckpoint -> ofOneCheckpoint.size() == 1);
  }

  @Test
  void readsWaitForNoRepair() {
    fill(4);
    counters.cluster.workers().forEach(it -> it.delayTasks("replicate", 100_000_000_000L));

    counters.worker(3).kill();

    assertThat(counters.secondsOf(counters::requireEveryUpdate)).isLessThan(5);
  }

  @Test
  void largeFilesKeepTheirLayoutAndEachOfTheFourCopiesIsEnoughThoughOneSourceWasCorrupt() {
    counters = new CountersCluster(1, 1, 4, 24_000);
    counters.overwrite(8);
    var disk = counters.worker(0).disk();
    filesOn(counters.worker(0))
        .forEach(file -> disk.put(file, new byte[disk.read(file).orElseThrow().length]));
    counters.runFor(15);
    counters.overwrite(12);
    counters.runFor(5);

    // Joined files would have no gaps for the segments that have been replaced.
    Manifest manifest = counters.manifest();
    assertThat(spared())
        .anyMatch(
            file ->
                file.bytes()
                    > manifest.segmentsByFile().get(file.name()).stream()
                        .mapToLong(Manifest.Segment::bytes)
                        .sum());
    for (Manifest.SavedFile file : spared()) {
      for (Machine holder : holdersOf(file)) {
        String location =
            filesOn(holder).stream()
                .filter(it -> it.endsWith("/" + file.name().fileName()))
                .findAny()
                .orElseThrow();
        byte[] bytes = holder.disk().read(location).orElseThrow();
        assertThat(bytes.length).isGreaterThanOrEqualTo((int) file.bytes());
        for (Manifest.Segment segment : manifest.segmentsByFile().get(file.name())) {
          CRC32C sum = new CRC32C();
          sum.update(bytes, (int) segment.offset(), (int) segment.bytes());
          assertThat((int) sum.getValue()).isEqualTo(segment.crc());
        }
      }
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("spareCopySeeds", 20));
  }

  /** Nodes restart and are drained while spare copies are made, and then two disks are lost. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noAcknowledgedUpdateIsLostWithAnyTwoDisks(long seed) {
    counters = new CountersCluster(seed, 3, 4 + (int) (seed % 3));
    SeededRandom random = counters.world.random();
    counters.runFor(12);
    List<BooleanSupplier> updates = new ArrayList<>();
    for (int step = random.between(60, 200); step > 0; step--) {
      updates.add(counters.beginUpdate());
      counters.world.eventQueue().runFor(random.span(20_000_000, 1_000_000_000L));
      if (random.oneIn(50)) {
        Machine restarted = random.among(counters.cluster.machines());
        restarted.cutPower();
        counters.cluster.start(restarted);
      } else if (random.oneIn(100)) {
        counters.cluster.addWorker();
        Machine drained = random.among(counters.cluster.workers());
        if (counters.ask(new Request.Drain(drained.name())) instanceof Reply.Accepted) {
          counters.loseDisks(List.of(drained));
        }
      }
    }

    List<Machine> workers = new ArrayList<>(counters.cluster.workers());
    Machine first = workers.remove(random.below(workers.size()));
    counters.loseDisks(List.of(first, random.among(workers)));

    updates.forEach(counters::await);
    counters.requireEveryUpdate();
  }

  private List<Manifest.SavedFile> fill(int workers) {
    counters = new CountersCluster(1, 1, workers);
    counters.runFor(15);
    counters.update(60);
    counters.runFor(15);
    assertThat(spared()).isNotEmpty();
    return spared();
  }

  private List<Manifest.SavedFile> spared() {
    return counters.files().stream().filter(file -> file.holders().size() == 4).toList();
  }

  private List<Machine> holdersOf(Manifest.SavedFile file) {
    return counters.cluster.workers().stream()
        .filter(worker -> file.holders().contains(worker.name()))
        .toList();
  }
}
