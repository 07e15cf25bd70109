package tessera.yarn;

/**
 * The container in which one controller or worker runs, or last ran.
 *
 * @param slot the controller's id; workers have the numbers that follow the controllers'
 * @param name what {@code status} calls the node
 */
public record Assignment(int slot, String name, String host, String container) {
  /** The form in which it is saved. No field contains a space. */
  String toLine() {
    return slot + " " + name + " " + host + " " + container;
  }

  static Assignment parse(String line) {
    String[] fields = line.split(" ", -1);
    return new Assignment(Integer.parseInt(fields[0]), fields[1], fields[2], fields[3]);
  }
}
