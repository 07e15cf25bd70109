import java.io.IOException;
import java.io.InputStream;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

/** Runs {@link Digest} where it can see the node's file systems, which a job's own jar cannot. */
public final class DigestJob implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    ClassLoader wider =
        new ClassLoader(Job.class.getClassLoader()) {
          @Override
          protected Class<?> findClass(String name) throws ClassNotFoundException {
            try (InputStream file = DigestJob.class.getResourceAsStream("/" + name + ".class")) {
              if (file == null) {
                throw new ClassNotFoundException(name);
              }
              byte[] code = file.readAllBytes();
              return defineClass(name, code, 0, code.length);
            } catch (IOException e) {
              throw new ClassNotFoundException(name, e);
            }
          }
        };
    try {
      return ((Job) wider.loadClass("Digest").getConstructor().newInstance())
          .declare(tables, options);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
