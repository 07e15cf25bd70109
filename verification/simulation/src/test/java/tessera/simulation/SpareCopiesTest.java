package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.simulation.CountersCluster.filesOn;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.store.Manifest;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.SavedFileName;
import tessera.testkit.world.Machine;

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
  void readsWaitForNoRepair() {
    fill(4);
    counters.cluster.workers().forEach(it -> it.delayTasks("replicate", 100_000_000_000L));

    counters.worker(3).kill();

    assertThat(counters.secondsOf(counters::requireEveryUpdate)).isLessThan(5);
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
