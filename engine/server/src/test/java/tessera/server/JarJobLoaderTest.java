package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

class JarJobLoaderTest {
  private final JarJobLoader loader = new JarJobLoader(Map.of("sample", Sample::new), Map.of());

  /** A job that is also packed into a jar. */
  public static final class Sample implements Job {
    @Override
    public Program declare(Tables tables, Options options) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void eachJarGetsItsOwnClassesAndSharesOnlyTheApi() throws Exception {
    byte[] jar = jarOf(Sample.class, Job.class);
    Class<?> first = loader.load(Sample.class.getName(), jar).getClass();
    assertThat(first)
        .isNotSameAs(Sample.class)
        .isNotSameAs(loader.load(Sample.class.getName(), jar).getClass());
    assertThat(first.getResourceAsStream("/tessera/api/Job.class")).isNotEmpty();
    assertThatThrownBy(() -> first.getClassLoader().loadClass(JarJobLoader.class.getName()))
        .isInstanceOf(ClassNotFoundException.class);
  }

  @Test
  void whatIsNoJobIsBadInput() throws IOException {
    assertThat(loader.load("sample", new byte[0])).isInstanceOf(Sample.class);
    expectRefusal("other", new byte[0], "the bundled ones are [sample]");
    expectRefusal("Sample", new byte[] {1, 2, 3}, "not a jar");
    expectRefusal("Sample", jarOf(Sample.class), "no class Sample");
    expectRefusal("java.lang.String", jarOf(Sample.class), "does not implement");
  }

  private void expectRefusal(String name, byte[] jar, String message) {
    assertThatThrownBy(() -> loader.load(name, jar))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }

  private static byte[] jarOf(Class<?>... classes) throws IOException {
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(jar)) {
      for (Class<?> type : classes) {
        String name = type.getName().replace('.', '/') + ".class";
        zip.putNextEntry(new ZipEntry(name));
        try (InputStream code = ClassLoader.getSystemResourceAsStream(name)) {
          code.transferTo(zip);
        }
      }
    }
    return jar.toByteArray();
  }
}
