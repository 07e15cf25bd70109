package tessera.formats.codecs;

import org.xerial.snappy.Snappy;

/**
 * snappy-java copies its native library to the temporary directory, and deletes it only if the JVM
 * exits normally, as executors do not. Once the library is loaded, its file is no longer needed.
 */
public final class SnappyLibrary {
  private static boolean loaded;

  private SnappyLibrary() {}

  /** Call it before anything else uses snappy. */
  public static synchronized void load() {
    if (!loaded) {
      Snappy.cleanUp();
      loaded = true;
    }
  }
}
