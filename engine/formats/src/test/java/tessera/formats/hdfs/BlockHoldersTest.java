package tessera.formats.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;

class BlockHoldersTest {
  private final DatanodeInfo a = FakeNameNode.dataNode(1, "/rack");
  private final DatanodeInfo b = FakeNameNode.dataNode(2, "/rack");
  private final DatanodeInfo c = FakeNameNode.dataNode(3, "/rack");
  private final BlockHolders twoBlocks = new BlockHolders(List.of(List.of(a, b), List.of(b, c)));

  @Test
  void aBlockIsOutOfReachThoughItsNeighbourIsNot() {
    assertThat(twoBlocks.confinedTo(Set.of(b, c))).contains(List.of(b, c));
    assertThat(twoBlocks.confinedTo(Set.of(a, c))).isEmpty();
  }

  @Test
  void aCopyOfOneBlockIsNotEnoughForTwo() {
    assertThat(twoBlocks.canDoWith(Set.of(a))).isFalse();
    assertThat(twoBlocks.canDoWith(Set.of(b))).isTrue();
  }

  @Test
  void aBlockWithNoKnownHolderIsLeftToHadoop() {
    assertThat(new BlockHolders(List.of(List.of())).confinedTo(Set.of(a))).isEmpty();
  }
}
