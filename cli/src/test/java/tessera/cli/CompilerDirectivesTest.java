package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The JVM ignores a directive that matches nothing, so a rename would silently cost speed. */
class CompilerDirectivesTest {
  private static final Path DIRECTIVES = Path.of("src/dist/lib/compiler.json");

  @Test
  void everyPackageThatItNamesExists() throws IOException {
    assertThat(named("\"(tessera/[\\w/]+)/\\*\\.\\*\""))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(ClassLoader.getSystemResource(name)).as(name).isNotNull());
  }

  @Test
  void everyMethodThatItNamesExists() throws Exception {
    List<String> methods = named("\"-(tessera/[^\"]+)\"");

    assertThat(methods).isNotEmpty();
    for (String method : methods) {
      String[] parts = method.split("\\.", 2);
      Class<?> type = Class.forName(parts[0].replace('/', '.'), false, getClass().getClassLoader());
      assertThat(type.getDeclaredMethods())
          .extracting(Method::getName)
          .as(method)
          .anyMatch(name -> name.matches(parts[1].replace("*", ".*")));
    }
  }

  private static List<String> named(String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(DIRECTIVES))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
