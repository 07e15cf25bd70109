package tessera.engine.node;

import tessera.engine.port.Ports;
import tessera.engine.port.Records;

/** A controller's entry point. It has no protocols yet. */
public final class ControllerNode {
  public ControllerNode(Ports ports, ControllerSettings settings) {}

  public void start() {}

  public void lead(Records records) {}

  public void standBy() {}
}
