package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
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
      // A star after a class takes in its nested classes.
      assertThat(methodsOf(parts[0].replaceFirst("\\*$", "")))
          .as(method)
          .anyMatch(name -> name.matches(parts[1].replace("*", ".*")));
    }
  }

  /** From the class's file, since loading it may need the optional libraries. */
  private static List<String> methodsOf(String type) throws IOException {
    try (InputStream file = ClassLoader.getSystemResourceAsStream(type + ".class")) {
      assertThat(file).as(type).isNotNull();
      return ClassFile.of().parse(file.readAllBytes()).methods().stream()
          .map(method -> method.methodName().stringValue())
          .toList();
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
