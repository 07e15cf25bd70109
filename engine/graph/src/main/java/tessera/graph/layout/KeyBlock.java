package tessera.graph.layout;

/**
 * Some of the targets that a group has in one partition. The group keeps them, to send again to a
 * partition that has been lost.
 *
 * @param route the number of their {@link Route}. Only the blocks of one mirror share a number
 */
public record KeyBlock(int partition, int route, IdBlock ids) {
  /** So that a block fits one message, and so do its values. */
  public static final int MAX_KEYS = 4096;
}
