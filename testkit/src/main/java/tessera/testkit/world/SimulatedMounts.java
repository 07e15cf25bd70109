package tessera.testkit.world;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import tessera.core.spi.FileStore;
import tessera.internal.volume.Mounts;
import tessera.internal.volume.Volume;

/**
 * One machine's mounts. The shared store is a network file system, and so is each directory in it
 * that a machine has ever been without. Looking at them takes no time.
 *
 * @param unmounted what the machine lacked when this was taken
 * @param covered whether another file system was mounted there
 */
record SimulatedMounts(World world, Machine machine, Optional<String> unmounted, boolean covered)
    implements Mounts {
  @Override
  public String host() {
    return machine.name();
  }

  @Override
  public Optional<Volume> volumeOf(String directory) throws IOException {
    boolean isMountPoint = directory.equals("/") || world.mountPoints.contains(directory);
    if (!isMountPoint
        && machine
            .diskAt(directory)
            .describe(directory)
            .filter(FileStore.Entry::directory)
            .isEmpty()) {
      return Optional.empty();
    }
    String point =
        world.mountPoints.descendingSet().stream()
            .filter(each -> (directory + "/").startsWith(each + "/"))
            .findFirst()
            .filter(_ -> unmounted.filter(directory::startsWith).isEmpty())
            .orElse("");
    boolean shared = !point.isEmpty();
    point = unmounted.filter(each -> covered && directory.startsWith(each)).orElse(point);
    int depth =
        (int) directory.substring(point.length()).chars().filter(each -> each == '/').count();
    return Optional.of(
        new Volume(
            host(),
            shared ? "nfs store:" + point : "ext4 disk",
            shared,
            directory.equals("/") ? 0 : depth,
            ((shared ? "" : host()) + directory).hashCode()));
  }

  @Override
  public List<String> mountPointsIn(String directory) {
    return world.mountPoints.stream()
        .filter(point -> point.startsWith(directory + "/"))
        .filter(point -> unmounted.filter(point::startsWith).isEmpty())
        .toList();
  }

  @Override
  public boolean isEmpty(String directory) throws IOException {
    return machine.diskAt(directory).list(directory).isEmpty();
  }
}
