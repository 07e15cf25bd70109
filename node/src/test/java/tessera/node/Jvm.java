package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs one of the tests' classes in a JVM of its own. */
public final class Jvm {
  private Jvm() {}

  /** A JVM that has ended, and what it printed. */
  public record Ended(long pid, String output) {}

  /** Fails unless the JVM exits with status 0. */
  public static Ended runWithSmallHeap(Class<?> main, Object... arguments)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command(List.of("-Xmx64m"), main, arguments))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return new Ended(process.pid(), output);
  }

  static String[] command(List<String> options, Class<?> main, Object... arguments) {
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.add("--enable-native-access=ALL-UNNAMED");
    words.addAll(options);
    words.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    Stream.of(arguments).map(Object::toString).forEach(words::add);
    return words.toArray(String[]::new);
  }
}
