package tessera.formats.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.formats.hdfs.FakeNameNode.dataNode;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;

class BlockPlacerTest {
  private static final BlockRequest REQUEST =
      new BlockRequest("/file", "client", null, List.of(), 1, List.of(), null);

  private final DatanodeInfo far = dataNode(1, "/far");
  private final DatanodeInfo a = dataNode(2, "/near");
  private final DatanodeInfo b = dataNode(3, "/near");
  private final DatanodeInfo c = dataNode(4, "/near");
  private final FakeNameNode nameNode = new FakeNameNode(far, a, b, c);
  private final BlockPlacer placer = new BlockPlacer(nameNode.protocol());

  @Test
  void suspectsAreAvoidedWhileThatLeavesTwoCopies() throws IOException {
    assertThat(place(List.of(), far, a)).containsExactly(b, c);
    assertThat(place(List.of(), far, a, b)).containsExactly(far, a, b);
    assertThat(place(List.of(), far, a, b, c)).containsExactly(far, a, b);
    assertThat(nameNode.abandoned).isEqualTo(1);
  }

  @Test
  void theShunnedAreAvoidedOnlyWhileThatCostsNoCopy() throws IOException {
    placer.shun(a);
    assertThat(place(List.of())).containsExactly(far, b, c);
    assertThat(place(List.of(), b)).containsExactly(far, a, c);
  }

  @Test
  void slowMachinesAreAvoidedOnlyWhileThatCostsNoCopy() throws IOException {
    List<String> one = List.of(a.getHostName());
    DatanodeInfo[] pipeline = placer.place(REQUEST, List.of(), Set.of(), one).getLocations();
    assertThat(pipeline).containsExactly(far, b, c);

    List<String> two = List.of(a.getHostName(), b.getIpAddr());
    assertThat(placer.place(REQUEST, List.of(), Set.of(), two).getLocations()).hasSize(3);
  }

  @Test
  void favouritesOnOneRackDoNotGetEveryCopyAndThatIsLearntOnce() throws IOException {
    List<String> favoured = Stream.of(a, b, c).map(DatanodeInfo::getXferAddr).toList();
    assertThat(place(favoured)).contains(far);
    assertThat(place(favoured)).contains(far);
    assertThat(nameNode.abandoned).isEqualTo(1);
  }

  private DatanodeInfo[] place(List<String> favoured, DatanodeInfo... suspects) throws IOException {
    return placer.place(REQUEST, favoured, Set.of(suspects)).getLocations();
  }
}
