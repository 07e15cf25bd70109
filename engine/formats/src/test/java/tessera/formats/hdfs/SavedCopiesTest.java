package tessera.formats.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.formats.hdfs.FakeNameNode.dataNode;

import java.time.Duration;
import java.util.Set;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedStripedBlock;
import org.apache.hadoop.hdfs.protocol.SystemErasureCodingPolicies;
import org.junit.jupiter.api.Test;

class SavedCopiesTest {
  private final DatanodeInfo a = dataNode(1, "/rack");
  private final DatanodeInfo b = dataNode(2, "/rack");
  private final DatanodeInfo c = dataNode(3, "/rack");

  @Test
  void fileWithOneCopyIsNotSavedUnlessItAskedForOne() throws Exception {
    FakeNameNode nameNode = new FakeNameNode(a, b, c);
    nameNode.reports.add(on(a));
    SavedCopies copies = new SavedCopies(nameNode.protocol(), false);
    assertThat(copies.awaitSpare("/file", 3, Duration.ZERO)).isFalse();
    assertThat(copies.awaitSpare("/file", 1, Duration.ZERO)).isTrue();
  }

  @Test
  void secondCopyIsWaitedFor() throws Exception {
    FakeNameNode nameNode = new FakeNameNode(a, b, c);
    nameNode.reports.add(on(a));
    nameNode.reports.add(on(a));
    nameNode.reports.add(on(a, b));
    SavedCopies copies = new SavedCopies(nameNode.protocol(), false);
    assertThat(copies.awaitSpare("/file", 3, Duration.ofDays(1))).isTrue();
    assertThat(nameNode.reports).hasSize(1);
  }

  @Test
  void loneDataNodeIsEnoughUnlessTheSiteAsksForMoreOrHasHadMore() throws Exception {
    FakeNameNode nameNode = new FakeNameNode(a);
    nameNode.reports.add(on(a));
    SavedCopies stated = new SavedCopies(nameNode.protocol(), true);
    assertThat(stated.awaitSpare("/file", 3, Duration.ZERO)).isFalse();

    SavedCopies trial = new SavedCopies(nameNode.protocol(), false);
    assertThat(trial.awaitSpare("/file", 3, Duration.ZERO)).isTrue();
    nameNode.reports.addFirst(on(a, b));
    assertThat(trial.awaitSpare("/file", 3, Duration.ZERO)).isTrue();
    assertThat(trial.awaitSpare("/file", 3, Duration.ZERO)).isFalse();
  }

  @Test
  void irreplaceableFileNeedsAThirdCopyIfItWasGivenAThirdDataNode() throws Exception {
    FakeNameNode nameNode = new FakeNameNode(a, b, c);
    nameNode.reports.add(on(a, b));
    SavedCopies copies = new SavedCopies(nameNode.protocol(), false);
    assertThat(copies.awaitIrreplaceable("/file", 3, _ -> false, Duration.ZERO)).isFalse();
    assertThat(copies.awaitIrreplaceable("/file", 3, c::equals, Duration.ZERO)).isTrue();
    nameNode.reports.addFirst(on(a, b, c));
    assertThat(copies.awaitIrreplaceable("/file", 3, _ -> false, Duration.ZERO)).isTrue();
  }

  @Test
  void irreplaceableFileNeedsAThirdCopyWhileAThirdDataNodeAnswers() throws Exception {
    FakeNameNode nameNode = new FakeNameNode(a, b, c, dataNode(4, "/rack"));
    nameNode.reports.add(on(a, b));
    SavedCopies copies = new SavedCopies(nameNode.protocol(), false);
    assertThat(copies.awaitIrreplaceable("/file", 3, _ -> false, Duration.ZERO)).isFalse();
    assertThat(copies.awaitIrreplaceable("/file", 3, c::equals, Duration.ZERO)).isFalse();
  }

  @Test
  void ordinaryUserSavesTwoCopiesOnlyIfNoThirdDataNodeIsOfferedOrAnswers() throws Exception {
    FakeNameNode nameNode = new FakeNameNode(a, b, c);
    nameNode.isSuperuser = false;
    nameNode.reports.add(on(a, b));
    SavedCopies copies = new SavedCopies(nameNode.protocol(), false);

    copies.offered.add(on(a, b, c));
    // The cluster may have a fourth.
    assertThat(copies.awaitIrreplaceable("/file", 3, c::equals, Duration.ZERO)).isFalse();
    copies.offered.add(on(a, b));
    assertThat(copies.awaitIrreplaceable("/file", 3, _ -> false, Duration.ZERO)).isFalse();
    assertThat(copies.awaitIrreplaceable("/file", 3, c::equals, Duration.ZERO)).isTrue();
    nameNode.reports.addFirst(on(a));
    assertThat(copies.awaitIrreplaceable("/file", 3, c::equals, Duration.ZERO)).isFalse();
  }

  @Test
  void twoCopiesAreTooFewBehindAnotherConnector() throws Exception {
    String[] hosts = {"a", "b"};
    BlockLocation[] blocks = {new BlockLocation(hosts, hosts, 0, 1)};
    blocks[0].setStorageTypes(new StorageType[] {StorageType.DISK, StorageType.DISK});
    assertThat(SavedCopies.hasShortBlock(blocks, 3)).isTrue();
  }

  @Test
  void irreplaceableFileHasOneCopyOnlyIfASettingAsksForThat() throws Exception {
    FakeNameNode nameNode = new FakeNameNode(a);
    nameNode.reports.add(on(a));
    SavedCopies unstated = new SavedCopies(nameNode.protocol(), false);
    SavedCopies stated = new SavedCopies(nameNode.protocol(), true);
    assertThat(unstated.awaitIrreplaceable("/file", 3, _ -> false, Duration.ZERO)).isFalse();
    assertThat(stated.awaitIrreplaceable("/file", 1, _ -> false, Duration.ZERO)).isTrue();

    nameNode.defaultCopies = 1;
    assertThat(unstated.awaitIrreplaceable("/file", 3, _ -> false, Duration.ZERO)).isTrue();
    assertThat(stated.awaitIrreplaceable("/file", 3, _ -> false, Duration.ZERO)).isFalse();
  }

  @Test
  void blockThatAConnectorMadeUpIsNotTakenForALoneOne() throws Exception {
    String[] localhost = {"localhost"};
    BlockLocation[] madeUp = {new BlockLocation(localhost, localhost, 0, 1)};
    assertThat(SavedCopies.hasShortBlock(madeUp, 3)).isFalse();
  }

  @Test
  void erasureCodedBlockIsReadWithoutSuspectsWhileTheOtherPartsSuffice() {
    ErasureCodingPolicy twoAndParity = SystemErasureCodingPolicies.getByName("XOR-2-1-1024k");
    StorageType[] disks = {StorageType.DISK, StorageType.DISK, StorageType.DISK};
    var block =
        new LocatedStripedBlock(
            new ExtendedBlock("pool", 16, 3 << 20, 1),
            new DatanodeInfo[] {a, b, c},
            new String[] {"a", "b", "c"},
            disks,
            new byte[] {0, 1, 2},
            0,
            false,
            null);
    assertThat(SavedCopies.spare(block, twoAndParity)).isEqualTo(1);

    var rest = (LocatedStripedBlock) HdfsConnection.without(Set.of(b), block, twoAndParity);
    assertThat(rest.getLocations())
        .extracting(DatanodeInfo::getHostName)
        .containsExactly("host1", "host3");
    assertThat(rest.getBlockIndices()).containsExactly(0, 2);
    assertThat(HdfsConnection.without(Set.of(a, b), block, twoAndParity)).isSameAs(block);
  }

  private static LocatedBlock on(DatanodeInfo... nodes) {
    return new LocatedBlock(new ExtendedBlock("pool", 1), nodes);
  }
}
