package tessera.protocol;

/**
 * The file system of a node's state directory. Only what the node's user may write counts as free.
 */
public record DiskSpace(long freeBytes, long totalBytes) {
  /** Before the first measurement. */
  public static final DiskSpace UNKNOWN = new DiskSpace(0, 0);
}
