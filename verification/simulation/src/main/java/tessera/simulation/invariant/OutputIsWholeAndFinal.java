package tessera.simulation.invariant;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import tessera.testkit.cluster.Lines;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/**
 * When {@code _SUCCESS} appears, every file of the output is there and durable, and no stale worker
 * or former leader changes one afterwards.
 */
public final class OutputIsWholeAndFinal extends Invariant implements Observer {
  private static final String SUCCESS = "_SUCCESS";

  private final String directory;
  private List<String> published = List.of();
  private boolean done;

  public OutputIsWholeAndFinal(World world, String directory) {
    super(world);
    this.directory = directory;
    world.addObserver(this);
  }

  @Override
  public void created(Machine machine, Disk disk, String location) {
    if (!location.equals(directory + "/" + SUCCESS)) {
      return;
    }
    for (String name : disk.filesIn(directory).keySet()) {
      if (!name.equals(SUCCESS) && !disk.durable(directory + "/" + name)) {
        broken("%s appeared before %s was durable", location, name);
      }
    }
    if (published.isEmpty()) {
      published = describe();
    }
    checkUnchanged();
  }

  @Override
  public void deleting(Machine machine, Disk disk, String location) {
    if (done && (directory + "/" + SUCCESS).startsWith(location)) {
      broken("%s removed %s after its job was done", machine, location);
    }
  }

  /** The client has been told that the job is done. */
  public void checkDone() {
    done = true;
    if (published.isEmpty()) {
      broken("the job is done, but has published nothing in %s", directory);
    }
    if (!world.shared().durable(directory + "/" + SUCCESS)) {
      broken("the job is done, but %s has no durable %s", directory, SUCCESS);
    }
    checkUnchanged();
  }

  /** A job that may overwrite the output is about to be submitted. */
  public void release() {
    done = false;
    published = List.of();
  }

  private void checkUnchanged() {
    List<String> now = describe();
    if (!now.equals(published)) {
      broken("%s changed after it was published: %s", directory, Lines.difference(now, published));
    }
  }

  private List<String> describe() {
    Map<String, byte[]> files = world.shared().filesIn(directory);
    files.put(SUCCESS, new byte[0]);
    return files.entrySet().stream()
        .map(file -> file.getKey() + " with hash " + Arrays.hashCode(file.getValue()))
        .toList();
  }
}
