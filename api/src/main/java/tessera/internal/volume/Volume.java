package tessera.internal.volume;

/**
 * The identity of a directory: the file system that one machine found it on, and its place there.
 *
 * <p>Machines name one network file system in many ways, and its server knows it as a disk. They
 * agree on inode numbers, though. Where they do not, as with FUSE, they agree on the depth.
 *
 * @param host the machine that looked
 * @param fileSystem its type and source in that machine's mount table
 * @param shared whether it is a network file system
 * @param depth how many directories lie between it and its mount point; 0 for the mount point
 */
public record Volume(String host, String fileSystem, boolean shared, int depth, long inode) {
  /** Whether this says what that machine should find. Another machine's own disk does not. */
  public boolean binds(String otherHost) {
    return shared || host.equals(otherHost);
  }

  /** Whether a machine that finds {@code found} at the same path is without this file system. */
  public boolean isLackedBy(Volume found) {
    return binds(found.host) && !isOnSameMountAs(found) && (shared || !found.shared);
  }

  /**
   * Whether the machine that finds {@code found} at the same path may have less there. Containers
   * share disks under other host names, so any mount counts that is at least as near.
   */
  public boolean mayBeLackedBy(Volume found) {
    return isLackedBy(found)
        || (!shared && inode != found.inode && depth + (found.shared ? 1 : 0) <= found.depth);
  }

  /** Whether {@code found}, at the same path, is known to be on this file system. */
  public boolean isOnSameMountAs(Volume found) {
    return inode == found.inode
        || (shared
            ? found.shared && found.depth <= depth
            : host.equals(found.host) && hasMountOf(found));
  }

  /** Whether {@code found}, at the same path, is known to be this very directory. */
  public boolean isSameDirectoryAs(Volume found) {
    return shared ? isOnSameMountAs(found) : inode == found.inode;
  }

  /** For two looks by one machine: whether its mount table said the same both times. */
  public boolean hasMountOf(Volume other) {
    return fileSystem.equals(other.fileSystem) && depth == other.depth;
  }

  /** Whether neither a mount nor a link leads here from the directory above. */
  public boolean isPlainChildOf(Volume parent) {
    return fileSystem.equals(parent.fileSystem) && depth == parent.depth + 1;
  }
}
