package tessera.internal;

import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.util.Objects;

/** Finds the jar or directory that holds a class. */
public final class ClassLocation {
  private ClassLocation() {}

  /** A class from the start-up cache of a package that was moved has no code source to ask. */
  public static URL of(Class<?> type) {
    String file = type.getName().replace('.', '/') + ".class";
    String url = Objects.requireNonNull(type.getResource("/" + file)).toString();
    String root = url.substring(0, url.length() - file.length());
    try {
      return URI.create(root.replaceFirst("^jar:(.*)!/$", "$1")).toURL();
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
