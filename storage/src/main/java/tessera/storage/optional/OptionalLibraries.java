package tessera.storage.optional;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Loads the code for HDFS, S3, Parquet and compression on first use, with the jars in {@code
 * optional/} beside this one. They are 80 MB that would otherwise slow every start and clash with
 * the libraries in users' jobs.
 */
public final class OptionalLibraries {
  private static final String OWN_PACKAGES = "tessera\\.storage\\.(codecs|hdfs|s3|parquet)\\..*";
  private static final Map<String, Object> INSTANCES = new ConcurrentHashMap<>();
  private static @Nullable ClassLoader loader;

  private OptionalLibraries() {}

  /** The one instance of a class with a public constructor, seen through a shared interface. */
  public static <T> T instance(Class<T> type, String className) {
    return type.cast(INSTANCES.computeIfAbsent(className, _ -> make(type, className)));
  }

  private static Object make(Class<?> type, String className) {
    Object instance;
    try {
      instance = loader().loadClass(className).getConstructor().newInstance();
    } catch (ReflectiveOperationException | NoClassDefFoundError e) {
      throw new IllegalStateException(
          "cannot load " + className + " with the libraries in " + folder(), e);
    }
    return Proxy.newProxyInstance(
        type.getClassLoader(), new Class<?>[] {type}, withContextLoader(instance));
  }

  /** Whether the libraries started this thread, which then has their class loader. */
  public static boolean started(Thread thread) {
    return thread.getContextClassLoader() instanceof Isolated;
  }

  /** These libraries find their plug-ins through the calling thread's class loader. */
  private static InvocationHandler withContextLoader(Object instance) {
    return (_, method, arguments) -> {
      Thread thread = Thread.currentThread();
      ClassLoader previous = thread.getContextClassLoader();
      thread.setContextClassLoader(instance.getClass().getClassLoader());
      try {
        return method.invoke(instance, arguments);
      } catch (InvocationTargetException e) {
        throw e.getTargetException();
      } finally {
        thread.setContextClassLoader(previous);
      }
    };
  }

  private static synchronized ClassLoader loader() {
    if (loader == null) {
      // With no folder, as under an IDE, they have to be on the class path.
      boolean separate = Files.isDirectory(folder());
      loader = separate ? new Isolated(jars()) : OptionalLibraries.class.getClassLoader();
    }
    return loader;
  }

  private static URL[] jars() {
    List<URL> jars = new ArrayList<>(List.of(ownCode()));
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder(), "*.jar")) {
      for (Path jar : files) {
        jars.add(jar.toUri().toURL());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    jars.sort(Comparator.comparing(URL::toString));
    return jars.toArray(URL[]::new);
  }

  private static Path folder() {
    try {
      return Path.of(ownCode().toURI()).resolveSibling("optional");
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  private static URL ownCode() {
    return OptionalLibraries.class.getProtectionDomain().getCodeSource().getLocation();
  }

  /** Shares only the JDK, Tessera's own classes and logging with the rest of the process. */
  private static final class Isolated extends URLClassLoader {
    static {
      registerAsParallelCapable();
    }

    Isolated(URL[] jars) {
      super("optional", jars, getPlatformClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      boolean shared =
          name.startsWith("org.slf4j.")
              || (name.startsWith("tessera.") && !name.matches(OWN_PACKAGES));
      return shared
          ? OptionalLibraries.class.getClassLoader().loadClass(name)
          : super.loadClass(name, resolve);
    }
  }
}
