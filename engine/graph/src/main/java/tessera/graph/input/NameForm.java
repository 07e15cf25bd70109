package tessera.graph.input;

/** What a graph's import did to all its names, which later input must agree with. */
public enum NameForm {
  AS_WRITTEN,
  /** By {@code --normalize}. */
  NORMAL,
  /** By {@code --by host} or {@code --by domain}. */
  HOSTS
}
