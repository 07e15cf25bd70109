package tessera.server;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Job;

/**
 * A jar held in memory, which is collected with its job. It sees the JDK, Tessera's API and its own
 * content, so its libraries never clash with those of Tessera or of another job.
 */
final class JarClassLoader extends ClassLoader {
  /** The packages that a job shares with Tessera: the API, and that of the graph library. */
  private static final Set<String> API_PACKAGES =
      Set.of("tessera.api", "tessera.graph", "tessera.graph.components", "tessera.graph.leiden");

  private final Map<String, byte[]> entries = new HashMap<>();

  JarClassLoader(byte[] jar) {
    super("job", ClassLoader.getPlatformClassLoader());
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        entries.put(entry.getName(), zip.readAllBytes());
      }
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInputException("the jar is damaged: " + e.getMessage());
    }
    if (entries.isEmpty()) {
      throw new BadInputException("the file given as the job's jar is not a jar");
    }
  }

  /** Whether any file in the jar contains one of these names. */
  boolean mentions(String... names) {
    return entries.values().stream()
        .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
        .anyMatch(text -> Stream.of(names).anyMatch(text::contains));
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    // Even if the jar bundles the API: the core must recognise the job's classes.
    if (API_PACKAGES.contains(name.substring(0, Math.max(0, name.lastIndexOf('.'))))) {
      return Class.forName(name, false, Job.class.getClassLoader());
    }
    byte[] code = entries.get(name.replace('.', '/') + ".class");
    if (code == null) {
      throw new ClassNotFoundException(name);
    }
    return defineClass(name, code, 0, code.length);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    byte[] content = entries.get(name);
    if (content == null) {
      return null;
    }
    try {
      return URL.of(new URI("job", null, "/" + name, null), serving(content));
    } catch (MalformedURLException | URISyntaxException e) {
      throw new IllegalArgumentException("no URL can name the resource " + name, e);
    }
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    URL resource = findResource(name);
    return Collections.enumeration(resource == null ? List.of() : List.of(resource));
  }

  private static URLStreamHandler serving(byte[] content) {
    return new URLStreamHandler() {
      @Override
      protected URLConnection openConnection(URL location) {
        return new URLConnection(location) {
          @Override
          public void connect() {}

          @Override
          public InputStream getInputStream() {
            return new ByteArrayInputStream(content);
          }
        };
      }
    };
  }
}
