package tessera.protocol;

import tessera.api.BadInputException;

/** Tells the locations in a store from the paths of mounted file systems. */
public final class Locations {
  private Locations() {}

  /** Hadoop writes hdfs:/path and file:/path too, which must not pass for relative paths. */
  public static boolean isUri(String location) {
    return location.matches("(?s)([a-z][a-z0-9]*://|(hdfs|viewfs|s3a?):/|generated:).*")
        && !location.startsWith("file://");
  }

  /** Whether two directories differ at most in final slashes, or in S3's two schemes. */
  public static boolean areSame(String one, String other) {
    return normalized(one).equals(normalized(other));
  }

  private static String normalized(String directory) {
    return directory.replaceFirst("(?<=[^/])/+$", "").replaceFirst("^s3a:", "s3:");
  }

  /**
   * An absolute path without a scheme or needless slashes, since only that is known for one that
   * needs a mount. Anything else as it is.
   */
  public static String plain(String location) {
    String path = location.replaceFirst("^file:(//(?i:localhost)?)?(?=/)", "");
    boolean namesHost = location.startsWith("file://") && path.equals(location.substring(5));
    return path.startsWith("/") && !namesHost
        ? path.replaceAll("/+", "/").replaceFirst("(?<=.)/$", "")
        : location;
  }

  /** The path in a location that is no {@linkplain #isUri URI}. It may be relative. */
  public static String withoutScheme(String location) {
    String path = location.replaceFirst("^file:(//(?i:localhost)(?=/)|//|(?=/))", "");
    if (location.startsWith("file://") && !path.startsWith("/")) {
      throw new BadInputException(location + " names a host; write file:///PATH, or only the path");
    }
    if (path.matches("(?s)[A-Za-z][A-Za-z0-9+.-]+:/.*")) {
      throw new BadInputException(
          location + ": write a store as scheme://..., in lower case, or a path as ./" + path);
    }
    return path;
  }
}
