package tessera.simulation.planted;

import java.io.File;
import java.io.IOException;
import java.io.StringWriter;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/**
 * A change to a copy of one of the project's source files, so that the core itself carries no
 * switches for its own sabotage.
 *
 * @param file under the package {@code tessera}, without {@code .java}
 * @param right code that must occur exactly once; {@link SourcePatch} says what may differ
 * @param caughtBy the invariant that some seed must break
 * @param firstSeed where the search for that seed starts
 */
record PlantedBug(
    String name, String file, String right, String wrong, String caughtBy, long firstSeed) {

  private static final String CLASS_PATH = System.getProperty("java.class.path");

  PlantedBug(String name, String file, String right, String wrong, String caughtBy) {
    this(name, file, right, wrong, caughtBy, 1);
  }

  /** Loads the whole project afresh, with the changed file in place of the real one. */
  URLClassLoader plant(Path classes) throws IOException {
    JavaFileObject source = patched();
    List<String> options = List.of("-proc:none", "-cp", CLASS_PATH, "-d", classes.toString());
    StringWriter errors = new StringWriter();
    if (!ToolProvider.getSystemJavaCompiler()
        .getTask(errors, null, null, options, null, List.of(source))
        .call()) {
      throw new AssertionError("the bug \"" + name + "\" no longer compiles:\n" + errors);
    }
    List<URL> places = new ArrayList<>(List.of(urlOf(classes)));
    for (String entry : CLASS_PATH.split(File.pathSeparator)) {
      places.add(urlOf(Path.of(entry)));
    }
    return new URLClassLoader(places.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  private static URL urlOf(Path path) throws MalformedURLException {
    return path.toUri().toURL();
  }

  /** The one source file that has the right code, with the wrong code in its place. */
  private JavaFileObject patched() throws IOException {
    SourcePatch patch = new SourcePatch(right, wrong);
    Map<SourcePatch.Match, Path> files = new HashMap<>();
    for (Path path : candidates()) {
      patch.matchesIn(Files.readString(path)).forEach(match -> files.put(match, path));
    }
    List<SourcePatch.Match> closest = SourcePatch.closest(List.copyOf(files.keySet()));
    if (closest.size() != 1) {
      throw new AssertionError(
          "the bug \"%s\" no longer applies: %s has \"%s\" %d times. Plant it in the new code."
              .formatted(name, file, right, closest.size()));
    }
    SourcePatch.Match match = closest.getFirst();
    URI uri = URI.create("planted:///" + files.get(match).getFileName());
    return SimpleJavaFileObject.forSource(uri, match.patchedSource());
  }

  /** The named file; or if it has been renamed or moved, all the sources of its module. */
  private List<Path> candidates() throws IOException {
    String module = file.substring(0, file.indexOf('/'));
    Path parent = Path.of(module.equals("api") ? "../.." : "../../engine");
    Path sources = parent.resolve(module).resolve("src/main/java/tessera");
    Path named = sources.resolve(file + ".java");
    if (Files.exists(named)) {
      return List.of(named);
    }
    try (Stream<Path> paths = Files.walk(sources)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
