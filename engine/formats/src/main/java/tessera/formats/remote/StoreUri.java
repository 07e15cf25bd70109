package tessera.formats.remote;

import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * The parts of {@code scheme://authority/path}, taken as written: no character is an escape.
 *
 * @param path without a leading, trailing or doubled slash; empty for the root
 */
public record StoreUri(String authority, String path) {
  public static StoreUri of(String location) {
    String rest = location.substring(location.indexOf(":/") + 2);
    String[] parts = rest.split("/", -1);
    boolean hasAuthority = rest.startsWith("/");
    return new StoreUri(
        hasAuthority ? parts[1] : "",
        Arrays.stream(parts)
            .skip(hasAuthority ? 2 : 0)
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining("/")));
  }

  /** The location of a directory's child. */
  public static String child(String directory, String name) {
    return directory.endsWith("/") ? directory + name : directory + "/" + name;
  }
}
