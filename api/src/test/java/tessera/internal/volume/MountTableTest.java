package tessera.internal.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real directories, with mount tables that are made up. */
class MountTableTest {
  private final List<String> mountinfo =
      new ArrayList<>(List.of("1 0 8:1 / / rw - ext4 /dev/a rw"));
  private final List<String> fstab = new ArrayList<>();
  private String top = "";

  @BeforeEach
  void makeDirectories(@TempDir Path scratch) throws IOException {
    top = scratch.toRealPath().toString();
    Files.createDirectories(scratch.resolve("my data/days/2/noon"));
  }

  @Test
  void directoryLiesOnTheDeepestMountAboveIt() throws IOException {
    mount(2, 1, "my\\040data", "nfs4 a:/export");
    mount(3, 2, "my\\040data/days/2", "lustre b:/days");

    assertThat(volumeOf("my data/days").fileSystem()).isEqualTo("nfs4 a:/export");
    assertThat(volumeOf("my data/days/2/noon"))
        .extracting(Volume::fileSystem, Volume::shared, Volume::depth)
        .containsExactly("lustre b:/days", true, 1);
    assertThat(volumeOf("").shared()).isFalse();
    assertThat(table().volumeOf(top + "/nothing")).isEmpty();
  }

  @Test
  void mountsBehindALinkAreNamedByWayOfIt() throws IOException {
    mount(2, 1, "my\\040data/days/2", "nfs4 a:/export");
    Files.createSymbolicLink(Path.of(top, "link"), Path.of(top, "my data"));

    assertThat(table().mountPointsIn(top + "/link")).containsExactly(top + "/link/days/2");
    assertThat(table().mountPointsIn(top + "/link/days/2")).isEmpty();
    assertThat(volumeOf("link/days/2").depth()).isZero();
  }

  @Test
  void mountThatAnotherCoversDoesNotCount() throws IOException {
    mount(2, 1, "my\\040data/days/2", "nfs4 a:/covered");
    mount(3, 1, "my\\040data", "nfs4 a:/replaced");
    mount(4, 3, "my\\040data", "tmpfs none");

    assertThat(volumeOf("my data/days/2").fileSystem()).isEqualTo("tmpfs none");
    assertThat(table().mountPointsIn(top)).containsExactly(top + "/my data");
  }

  @Test
  void networkFileSystemInFstabIsMissedUntilItIsMounted() throws IOException {
    fstab.add("# a:/old " + top + " nfs defaults 0 0");
    fstab.add("a:/export " + top + "/my\\040data/days/ nfs defaults 0 0");

    assertThat(volumeOf("my data").shared()).isFalse();
    assertThat(table().mountPointsIn(top)).containsExactly(top + "/my data/days");
    assertThatThrownBy(() -> volumeOf("my data/days/2"))
        .hasMessageContainingAll("a:/export", "fstab");

    mount(2, 1, "my\\040data/days", "nfs4 10.0.0.1:/export");
    assertThat(volumeOf("my data/days/2").shared()).isTrue();
  }

  @Test
  void diskOrManualMountInFstabIsMissingUntilItIsMounted() throws IOException {
    fstab.add("/dev/b " + top + "/my\\040data/days/2 ext4 defaults,nofail 0 2");
    fstab.add("a:/export " + top + "/my\\040data nfs ro,noauto 0 0");
    fstab.add("/dev/c none swap sw 0 0");

    assertThatThrownBy(() -> volumeOf("my data/days")).hasMessageContaining("a:/export");
    assertThatThrownBy(() -> volumeOf("my data/days/2/noon")).hasMessageContaining("/dev/b");

    mount(2, 1, "my\\040data/days/2", "ext4 /dev/b");
    assertThat(volumeOf("my data/days/2/noon").fileSystem()).isEqualTo("ext4 /dev/b");
  }

  @Test
  void serverOfANetworkFileSystemDoesNotLackItButAMachineWithABareMountPointDoes() {
    Volume client = new Volume("client", "nfs4 a:/export", true, 1, 77);

    assertThat(client.isLackedBy(new Volume("a", "xfs /dev/b", false, 3, 77))).isFalse();
    assertThat(client.isLackedBy(new Volume("b", "nfs 10.0.0.1:/export", true, 1, 5))).isFalse();
    assertThat(client.isLackedBy(new Volume("b", "ext4 /dev/a", false, 3, 5))).isTrue();
    assertThat(client.isLackedBy(new Volume("b", "nfs4 a:/outer", true, 2, 5))).isTrue();
  }

  @Test
  void ownDiskBindsOnlyItsMachine() {
    Volume laptop = new Volume("laptop", "ext4 /dev/b", false, 0, 2);

    assertThat(laptop.isLackedBy(new Volume("b", "ext4 /dev/a", false, 2, 5))).isFalse();
    assertThat(laptop.isOnSameMountAs(new Volume("b", "ext4 /dev/b", false, 0, 5))).isFalse();
    assertThat(laptop.isLackedBy(new Volume("laptop", "ext4 /dev/a", false, 2, 5))).isTrue();
  }

  @Test
  void containerWithoutAVolumeMayLackItButNotTheOtherWayRound() {
    Volume with = new Volume("worker", "ext4 /dev/a[/volume]", false, 0, 7);
    Volume without = new Volume("leader", "overlay overlay", false, 3, 5);

    assertThat(with.mayBeLackedBy(without)).isTrue();
    assertThat(without.mayBeLackedBy(with)).isFalse();
    assertThat(with.mayBeLackedBy(new Volume("leader", "ext4 /dev/a", false, 4, 7))).isFalse();
  }

  private void mount(int id, int parent, String point, String typeAndSource) {
    mountinfo.add(
        "%d %d 0:9 / %s/%s rw shared:1 - %s rw".formatted(id, parent, top, point, typeAndSource));
  }

  private MountTable table() throws IOException {
    return new MountTable("here", mountinfo, fstab);
  }

  private Volume volumeOf(String directory) throws IOException {
    return table().volumeOf(top + "/" + directory).orElseThrow();
  }
}
