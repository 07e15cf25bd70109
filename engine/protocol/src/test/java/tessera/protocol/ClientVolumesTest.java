package tessera.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.internal.volume.MountTable;
import tessera.internal.volume.Mounts;
import tessera.internal.volume.Volume;

/** The client has a mount at {@code data}, where the leader has a directory with the input. */
class ClientVolumesTest {
  private final Map<String, Volume> seen = new HashMap<>();
  private final Map<String, Long> times = new HashMap<>();
  private Mounts leader = Mounts.NONE;
  private String data = "";

  @BeforeEach
  void makeInput(@TempDir Path scratch) throws IOException {
    data = scratch.toRealPath().toString();
    Files.writeString(Path.of(data, "links"), "1 2");
    leader = new MountTable("leader", List.of("1 0 8:1 / / rw - ext4 /dev/a rw"), List.of());
    seen.putAll(Volumes.above(List.of(data), leader).byDirectory());
    seen.put(data, new Volume("leader", "ext4 /dev/b", false, 0, -1));
    times.put(data, 5L);
    times.put(data + "/links", 5L);
  }

  @Test
  void leaderWithLeftoversLacksTheDiskOfItsOwnMachine() {
    assertThatThrownBy(this::admit).hasMessageContaining("ext4 /dev/b");
  }

  @Test
  void containerWithoutTheInputIsAnotherMachine() {
    times.put(data + "/links", 0L);
    assertThatCode(this::admit).doesNotThrowAnyException();
  }

  @Test
  void containerWithItsOwnRootIsAnotherMachineButItsSharesCount() {
    seen.put("/", new Volume("leader", "overlay overlay", false, 0, -2));
    assertThatCode(this::admit).doesNotThrowAnyException();

    seen.put(data, new Volume("leader", "nfs4 a:/export", true, 0, -1));
    assertThatThrownBy(this::admit).hasMessageContaining("a:/export");
  }

  @Test
  void shareWithOtherInodesIsTheLeadersDiskOnlyIfTheirChangeTimesAgree() {
    seen.put(data, new Volume("laptop", "cifs //leader/data", true, 0, -1));
    assertThatThrownBy(this::admit).hasMessageContaining("cifs");

    times.put(data, leader.changeTimeOf(data));
    assertThatCode(this::admit).doesNotThrowAnyException();
  }

  @Test
  void wordLongerThanAnyPathCountsOnlyUpToItsGlob() {
    String condition = "src not in (" + "'http://a.example/b', ".repeat(8000) + "'')";
    String glob = "/crawl/{" + "2027/01/09,".repeat(8000) + "x}";
    var job =
        new JobSpec(
            "a", 1, "pagerank", new byte[0], List.of(condition, glob), "/home", 1, 0, "", 0, 0);
    assertThat(Volumes.pathsIn(job)).extracting(String::length).containsExactly("/crawl".length());
  }

  private void admit() throws IOException {
    String input = data + "/links";
    new Volumes(seen, times).expectedOf(leader, List.of(input)).requireMounted(input, leader);
  }
}
