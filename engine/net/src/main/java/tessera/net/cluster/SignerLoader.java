package tessera.net.cluster;

import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.internal.ClassLocation;

/**
 * Loads the {@link CertificateSigner} on first use, with the jars in {@code x509/} beside this one.
 * On the class path, those would be opened by every process, and few processes sign anything.
 */
final class SignerLoader extends URLClassLoader {
  private static final String SIGNER = "tessera.net.x509.BouncyCastleSigner";
  private static @Nullable CertificateSigner signer;

  private SignerLoader(List<URL> jars) {
    super("x509", jars.toArray(URL[]::new), SignerLoader.class.getClassLoader());
  }

  static synchronized CertificateSigner signer() throws IOException {
    if (signer == null) {
      try {
        Class<?> type = new SignerLoader(jars()).loadClass(SIGNER);
        signer = (CertificateSigner) type.getConstructor().newInstance();
      } catch (ReflectiveOperationException | NoClassDefFoundError | URISyntaxException e) {
        throw new IOException("cannot load the library in lib/x509; install the whole package", e);
      }
    }
    return signer;
  }

  private static List<URL> jars() throws IOException, URISyntaxException {
    URL ownCode = ClassLocation.of(SignerLoader.class);
    List<URL> jars = new ArrayList<>(List.of(ownCode));
    Path folder = Path.of(ownCode.toURI()).resolveSibling("x509");
    // With no folder, as under an IDE, the library has to be on the class path.
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.jar")) {
        for (Path jar : files) {
          jars.add(jar.toUri().toURL());
        }
      }
    }
    return jars;
  }

  /** The signer is defined here and not by the parent, so that it sees the library. */
  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith(SIGNER)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded == null ? findClass(name) : loaded;
  }
}
