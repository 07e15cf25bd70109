package tessera.server;

import java.lang.reflect.InvocationTargetException;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.core.spi.JobLoader;

/**
 * Finds bundled jobs by name, and gives each user's jar a class loader of its own.
 *
 * @param bundledNeeds a bundled job that has no entry here needs nothing
 */
public record JarJobLoader(Map<String, Supplier<Job>> bundled, Map<String, Needs> bundledNeeds)
    implements JobLoader {

  @Override
  public Job load(String name, byte[] jar) {
    if (jar.length > 0) {
      return instantiate(name, new JarClassLoader(jar));
    }
    Supplier<Job> job = bundled.get(name);
    if (job == null) {
      String advice =
          name.contains(".")
              ? "give your own as --jar FILE CLASS"
              : "the bundled ones are " + new TreeSet<>(bundled.keySet());
      throw new BadInputException("no job is named " + name + "; " + advice);
    }
    return job.get();
  }

  @Override
  public Needs needs(String name, byte[] jar) {
    return jar.length == 0
        ? bundledNeeds.getOrDefault(name, new Needs(false, false))
        : new Needs(
            new JarClassLoader(jar)
                .mentions(
                    "jdk/incubator/vector",
                    "jdk.incubator.vector",
                    "tessera/api/FloatRows",
                    "tessera/api/IntRows"),
            false);
  }

  private static Job instantiate(String name, ClassLoader loader) {
    try {
      Class<?> type = loader.loadClass(name);
      if (!Job.class.isAssignableFrom(type)) {
        throw new BadInputException(name + " does not implement " + Job.class.getName());
      }
      return type.asSubclass(Job.class).getConstructor().newInstance();
    } catch (ClassNotFoundException e) {
      String advice =
          name.contains(".")
              ? "check the name, and that the jar was built again"
              : "give its full name, with the package";
      throw new BadInputException("the jar has no class " + name + "; " + advice);
    } catch (InvocationTargetException | ExceptionInInitializerError e) {
      throw new BadInputException("making a " + name + " failed: " + e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new BadInputException(
          name + " must be a public class with a public constructor that takes no arguments");
    } catch (LinkageError e) {
      throw new BadInputException("cannot load " + name + " from the jar: " + e);
    }
  }
}
