package tessera.formats.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;
import tessera.core.spi.PeerHosts;

class PreferredDataNodesTest {
  private static final int DATA_NODES = 20;
  private static final int FILES = 4;

  private final PreferredDataNodes near =
      new PreferredDataNodes(new PeerHosts.Writers(5, DATA_NODES));

  @Test
  void aGeneratedFileLiesWholeOnThreeDataNodesAndFourFilesOnNine() throws IOException {
    List<List<String>> firstBlocks = new ArrayList<>();
    Set<String> used = new HashSet<>();
    for (int file = 0; file < FILES; file++) {
      firstBlocks.add(nextBlockOf(file));
      used.addAll(firstBlocks.get(file));
      assertThat(nextBlockOf(file)).isEqualTo(firstBlocks.get(file));
    }
    for (int file = 0; file < FILES; file++) {
      assertThat(nextBlockOf(file)).isEqualTo(firstBlocks.get(file));
    }
    assertThat(used).hasSize(9);
  }

  private List<String> nextBlockOf(long file) throws IOException {
    Object nameNode =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ClientProtocol.class},
            (_, _, _) ->
                IntStream.range(0, DATA_NODES)
                    .mapToObj(PreferredDataNodesTest::dataNode)
                    .toArray(DatanodeInfo[]::new));
    return near.favoured((ClientProtocol) nameNode, file).subList(0, 3);
  }

  private static DatanodeInfo dataNode(int number) {
    String address = "198.51.100." + (100 + number);
    return new DatanodeInfo.DatanodeInfoBuilder()
        .setIpAddr(address)
        .setHostName(address)
        .setXferPort(9866)
        .build();
  }
}
