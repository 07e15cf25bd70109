package tessera.formats.optional;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.internal.ClassLocation;

/**
 * Loads the code for HDFS, S3, Parquet and compression on first use, with the jars in {@code
 * optional/} beside this one. They are 80 MB that would otherwise slow every start and clash with
 * the libraries in users' jobs.
 */
public final class OptionalLibraries {
  /** Names more jars for them to see, such as a connector's, in the form of a Java class path. */
  public static final String CLASS_PATH_VARIABLE = "TESSERA_HADOOP_CLASSPATH";

  private static final String OWN_PACKAGES =
      "tessera\\.formats\\.(codecs|domains|hdfs|json|lake|orc|wat|s3|sql|parquet)\\..*";
  private static final URL OWN_CODE = ClassLocation.of(OptionalLibraries.class);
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

  /** Tessera's own come first, so a connector cannot replace Hadoop's client. */
  private static URL[] jars() {
    List<URL> jars = new ArrayList<>(List.of(OWN_CODE));
    try {
      addJarsIn(folder(), jars);
      for (String entry : System.getenv().getOrDefault(CLASS_PATH_VARIABLE, "").split(":", -1)) {
        Path path = Path.of(entry.replaceFirst("/\\*$", ""));
        if (entry.endsWith("/*") && Files.isDirectory(path)) {
          addJarsIn(path, jars);
        } else if (!entry.isEmpty()) {
          jars.add(path.toUri().toURL());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return jars.toArray(URL[]::new);
  }

  private static void addJarsIn(Path directory, List<URL> jars) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path jar : files.filter(file -> file.toString().endsWith(".jar")).sorted().toList()) {
        jars.add(jar.toUri().toURL());
      }
    }
  }

  private static Path folder() {
    try {
      return Path.of(OWN_CODE.toURI()).resolveSibling("optional");
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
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
