package tessera.engine.node;

import tessera.engine.port.Ports;

/** A worker's entry point. It has no protocols yet. */
public final class WorkerNode {
  public WorkerNode(Ports ports, WorkerSettings settings) {}

  public void start() {}
}
