package tessera.simulation.invariant;

import java.util.List;
import tessera.testkit.cluster.Lines;
import tessera.testkit.world.World;

/** Promise 4: with exact merges, a run with faults ends with the bits of a run without. */
public final class CrashesLeaveResultsIdentical extends Invariant {
  public CrashesLeaveResultsIdentical(World world) {
    super(world);
  }

  public void check(String job, List<String> lines, List<String> cleanLines) {
    if (!lines.equals(cleanLines)) {
      broken("%s: %s", job, Lines.difference(lines, cleanLines));
    }
  }
}
