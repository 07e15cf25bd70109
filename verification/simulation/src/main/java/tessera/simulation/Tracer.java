package tessera.simulation;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tessera.protocol.Frames;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** Logs every message, file operation and metadata write, for whoever is replaying a failure. */
record Tracer(World world) implements Observer {
  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    world.log("    " + from + " > " + to + " " + Frames.decode(frame).message());
  }

  @Override
  public void created(Machine machine, Disk disk, String location) {
    world.log("    " + machine + " creates " + location);
  }

  @Override
  public void committed(Machine machine, Disk disk, String location) {
    world.log("    " + machine + " commits " + location);
  }

  @Override
  public void deleting(Machine machine, Disk disk, String location) {
    world.log("    " + machine + " deletes " + location);
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    world.log(
        "    " + leader + " records " + puts.keySet() + ", deletes " + new TreeSet<>(deletes));
  }
}
