package tessera.simulation.invariant;

import org.jspecify.annotations.Nullable;
import tessera.testkit.world.World;

/** Something that must always hold. Its class is its name. */
public abstract class Invariant {
  final World world;

  Invariant(World world) {
    this.world = world;
  }

  /** Ends a run. */
  public static final class Broken extends AssertionError {
    private static final long serialVersionUID = 1;

    private final String invariant;

    Broken(String invariant, String how) {
      super(invariant + ": " + how);
      this.invariant = invariant;
    }

    public String invariant() {
      return invariant;
    }
  }

  /** Thrown from the event queue rather than from here, where the core might catch it. */
  @SuppressWarnings("AnnotateFormatMethod") // Not worth a dependency on the annotations.
  final void broken(String how, @Nullable Object... details) {
    Broken broken = new Broken(getClass().getSimpleName(), how.formatted(details));
    world.log("BROKEN " + broken.getMessage());
    world
        .eventQueue()
        .after(
            0,
            () -> {
              throw broken;
            });
  }
}
