package tessera.core.coordinator.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tessera.core.health.FakeCluster;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.Store;
import tessera.core.table.partition.TablePartition;
import tessera.protocol.EpochMessage.ChainChange;
import tessera.protocol.EpochMessage.SavedFileReport;
import tessera.protocol.EpochMessage.SegmentRewrite;
import tessera.protocol.SavedFileName;

/** One partition, with a table that grows and one that is replaced by every checkpoint. */
class ChainCompactionTest {
  private static final long MB = 1 << 20;
  private static final List<String> HERE = List.of("a", "b", "c");

  private final Store store = new FakeCluster().storeOn(HERE);

  private Manifest manifest = Manifest.EMPTY;

  @Test
  void inheritedFilesAreRewrittenGraduallyAndUnderReplicatedOnesFirst() {
    for (int i = 0; i < 30; i++) {
      save(i < 20 ? HERE : List.of("a", "b", "dead"), List.of(), MB, 0);
    }
    ChainCompaction compaction = epoch(true);
    int checkpoints = 0;
    for (; !compaction.choose(manifest, safeFiles()).isEmpty(); checkpoints++) {
      assertThat(
              manifest.files().stream().mapToInt(file -> file.copiesAmong(Set.copyOf(HERE))).min())
          .hasValue(checkpoints < 2 ? 2 : 3);
      save(HERE, compaction.choose(manifest, safeFiles()).get(0), 0, 0);
    }
    assertThat(checkpoints).isEqualTo(6);
    assertThat(onDisk()).isEqualTo(30 * MB);
  }

  @Test
  void filesFromASmallerClusterAreRewrittenAtOnce() {
    for (int i = 0; i < 30; i++) {
      save(List.of("a"), List.of(), MB, 0);
    }
    assertThat(epoch(true).choose(manifest, safeFiles()).get(0)).hasSize(30);
  }

  @Test
  void fileThatWasRepairedWithTwoCopiesDuringTheEpochIsRewritten() {
    save(HERE, List.of(), MB, 0);
    ChainCompaction compaction = epoch(true);
    List<Manifest.Segment> segments = manifest.chains().getFirst().segments();
    SavedFileName later = new SavedFileName(compaction.epoch() + 1, 0);
    manifest =
        manifest.relocated(List.of(Manifest.Relocation.of(segments, later, List.of("a", "b"))));

    assertThat(compaction.choose(manifest, safeFiles()).get(0))
        .containsExactly(new SegmentRewrite(0, 0, 0));
  }

  @Test
  void sharedStorageNeedsNothingWrittenAgain() {
    save(List.of(), List.of(), MB, 0);
    assertThat(epoch(false).choose(manifest, safeFiles())).isEmpty();
  }

  @Test
  void deadSegmentsDoNotKeepTheirDiskSpace() {
    ChainCompaction compaction = epoch(true);
    long written = 0;
    for (int i = 0; i < 1000; i++) {
      save(HERE, compaction.choose(manifest, safeFiles()).getOrDefault(0, List.of()), MB, MB / 2);
      written += manifest.bytes();
    }
    assertThat(onDisk()).isLessThan(1250 * MB);
    assertThat(written).isLessThan(5000 * MB);
  }

  @Test
  void whatIsMovedIsSeldomMovedAgain() {
    ChainCompaction compaction = epoch(true);
    long written = 0;
    for (int i = 0; i < 1000; i++) {
      save(HERE, compaction.choose(manifest, safeFiles()).getOrDefault(0, List.of()), MB, MB);
      written += manifest.bytes();
    }

    assertThat(onDisk()).isLessThan(1250 * MB);
    assertThat(written).as("2,000 MB that are new, and the live half again").isLessThan(3300 * MB);
  }

  @Test
  void recentSegmentsOfASpilledPartitionAreNotMovedUntilThereIsMuchWaste() {
    ChainCompaction compaction = epoch(true);
    save(HERE, List.of(), TablePartition.SUMMARY_BYTES, 0);
    for (int i = 0; i < 60; i++) {
      save(HERE, List.of(), MB, MB);
    }
    assertThat(compaction.choose(manifest, safeFiles())).isEmpty();

    for (int i = 0; i < 60; i++) {
      save(HERE, List.of(), MB, MB);
    }
    assertThat(compaction.choose(manifest, safeFiles())).isNotEmpty();
  }

  @Test
  void smallChainThatDoesNotLastKeepsNoDeadSegments() {
    ChainCompaction compaction = epoch(true);
    for (long id = 1; id <= 3; id++) {
      List<ChainChange> changes =
          List.of(
              new ChainChange(0, 0, true, Optional.empty(), 1, 0, 0, 100 * MB, 0),
              new ChainChange(1, 0, false, Optional.empty(), 0, 0, 100 * MB, 50, 0));
      var report = new SavedFileReport(new SavedFileName(id, 0), HERE, 0, changes);
      manifest = manifest.next(id, id, new byte[0], List.of(report));
    }
    assertThat(compaction.choose(manifest, safeFiles()).get(0))
        .containsExactly(new SegmentRewrite(1, 0, 0));
  }

  /** With the manifest recorded, as that which a checkpoint builds on usually is. */
  private Predicate<Manifest.SavedFile> safeFiles() {
    Dataset dataset = store.dataset(1);
    dataset.record(manifest);
    dataset.committed();
    return dataset.safeFiles();
  }

  private ChainCompaction epoch(boolean ownDisks) {
    manifest = manifest.lastingPart();
    return new ChainCompaction(
        new int[] {0}, Set.copyOf(HERE), ownDisks, manifest.id() + 1, 5 * MB);
  }

  private void save(List<String> holders, List<SegmentRewrite> renewed, long grown, long replaced) {
    List<ChainChange> changes = new ArrayList<>();
    for (SegmentRewrite each : renewed) {
      long bytes = manifest.chains().get(each.table()).segments().get(each.position()).bytes();
      changes.add(
          new ChainChange(each.table(), 0, true, Optional.of(each.position()), 0, 0, 0, bytes, 0));
    }
    changes.add(new ChainChange(0, 0, true, Optional.empty(), 0, 0, 0, grown, 0));
    changes.add(new ChainChange(1, 0, true, Optional.empty(), 1, 0, 0, replaced, 0));
    long id = manifest.id() + 1;
    SavedFileReport report = new SavedFileReport(new SavedFileName(id, 0), holders, 0, changes);
    manifest = manifest.next(id, id, new byte[0], List.of(report));
  }

  private long onDisk() {
    return manifest.files().stream().mapToLong(Manifest.SavedFile::bytes).sum();
  }
}
