package tessera.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.core.health.FakeCluster;
import tessera.core.store.Manifest.SavedFile;
import tessera.protocol.SavedFileName;

class CensusTest {
  @Test
  void fileOfARefusedCheckpointIsNotBuiltOnOnceAllItsHoldersMayExit() {
    Store store = new FakeCluster().storeOn(List.of("a", "b", "c", "d"));
    Dataset dataset = store.create();
    var recorded = new SavedFile(new SavedFileName(1, 0), List.of("b", "c", "d"), 0, 1);
    var refused = new SavedFile(new SavedFileName(2, 0), List.of("a", "b", "c"), 0, 1);
    dataset.record(new Manifest(1, 1, new byte[0], List.of(recorded), List.of(), 1));
    dataset.committed();
    assertThat(dataset.safeFiles()).accepts(recorded, refused);

    refused
        .holders()
        .forEach(name -> store.health.giveNotice(name).ifPresent(store.health::allowExit));

    assertThat(dataset.safeFiles()).accepts(recorded).rejects(refused);
  }
}
