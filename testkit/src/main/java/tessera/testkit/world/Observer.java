package tessera.testkit.world;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;

/** Sees what no node can: everything, as it happens. It must change nothing during a call. */
public interface Observer {
  default void taskStarted(Machine machine) {}

  default void sent(Machine from, Machine to, ByteBuffer frame) {}

  /** A frame reaches the process that it was sent to. */
  default void arrived(Machine from, Machine to, ByteBuffer frame) {}

  /** A process learns that a connection that it dialled has closed before anything came back. */
  default void unanswered(SimulatedProcess caller, Machine called) {}

  /** A machine made a file, or moved one to this location. */
  default void created(Machine machine, Disk disk, String location) {}

  /** A file became durable. */
  default void committed(Machine machine, Disk disk, String location) {}

  /** A machine is about to remove a file or directory. */
  default void deleting(Machine machine, Disk disk, String location) {}

  /** A write to the metadata store took effect; its leader does not know yet. */
  default void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {}
}
