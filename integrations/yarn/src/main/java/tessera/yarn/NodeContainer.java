package tessera.yarn;

/**
 * The container in which one controller or worker runs, or last ran.
 *
 * @param slot the controller's id; workers have the numbers that follow the controllers'
 * @param name what {@code status} calls the node
 * @param replaced whether its slot has asked for another container while this one still runs
 */
record NodeContainer(int slot, String name, String host, String container, boolean replaced) {
  NodeContainer(int slot, String name, String host, String container) {
    this(slot, name, host, container, false);
  }
}
