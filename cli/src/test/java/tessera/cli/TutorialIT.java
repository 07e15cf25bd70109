package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What a new user does: unpacks a release, and types the tutorial's commands. */
@Timeout(600)
class TutorialIT {
  private static final String UNPACK =
      """
      bash "$1/integrations/deploy/release" "$2" releases
      (cd releases && sha256sum --check *.sha256 && tar -xzf tessera-*.tar.gz)
      cd releases/tessera-*/ && export PATH="$PWD:$PATH" && cd ../..
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  @AfterEach
  void stop() {
    Results.processesUsing(work).forEach(ProcessHandle::destroyForcibly);
  }

  /** Keeps this build's artifacts out of the user's Maven cache, but takes plugins from there. */
  private String privateMavenCache() throws IOException {
    Path cache = Path.of(System.getProperty("localRepository"));
    String repository =
        "<id>cache</id><url>"
            + cache.toUri()
            + "</url><releases><checksumPolicy>ignore</checksumPolicy></releases>";
    Path settings = Path.of(System.getProperty("user.home"), ".m2/settings.xml");
    Path home = Files.createDirectories(work.resolve("home/.m2")).getParent();
    if (Files.exists(settings)) {
      // They may be what reaches a repository at all, through a proxy or a mirror.
      Files.copy(settings, home.resolve(".m2/settings.xml"));
    } else {
      Files.writeString(
          home.resolve(".m2/settings.xml"),
          """
          <settings><profiles><profile>
            <activation><activeByDefault>true</activeByDefault></activation>
            <repositories><repository>%1$s</repository></repositories>
            <pluginRepositories><pluginRepository>%1$s</pluginRepository></pluginRepositories>
          </profile></profiles></settings>
          """
              .formatted(repository));
    }
    return "-Duser.home=" + home + " -Dmaven.repo.local=" + home.resolve("cache");
  }

  @Test
  void itsCommandsWorkAndItsCodeIsTheProjects() throws Exception {
    Markdown tutorial = Markdown.at("docs/tutorial.md");
    String script = UNPACK + String.join("", tutorial.blocks("sh"));
    String home = Command.HOME.toString();
    Path log = work.resolve("log");
    ProcessBuilder shell =
        new ProcessBuilder("bash", "-exc", script, "tutorial", Markdown.ROOT.toString(), home)
            .directory(work.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    shell.environment().put("TESSERA_HEAP", "384m");
    shell.environment().put("TMPDIR", work.toString());
    shell.environment().merge("MAVEN_OPTS", privateMavenCache(), (old, added) -> old + " " + added);
    assertThat(shell.start().waitFor()).as(() -> Command.read(log)).isZero();

    Path project = work.resolve("hops");
    assertThat(project.resolve("target/surefire-reports/org.example.HopsTest.txt"))
        .content()
        .contains("Tests run: 1, Failures: 0");
    assertThat(project.resolve("pom.xml")).content().doesNotContain("systemPath");
    assertThat(Results.lines(project.resolve("out")))
        .hasSizeGreaterThan(1000)
        .contains("0 0")
        .isEqualTo(Results.lines(project.resolve("again")));
    String sources =
        Files.readString(project.resolve("src/main/java/org/example/Hops.java"))
            + Files.readString(project.resolve("src/test/java/org/example/HopsTest.java"));
    assertThat(tutorial.blocks("java"))
        .isNotEmpty()
        .allSatisfy(block -> assertThat(sources).containsIgnoringWhitespaces(block));
    assertThat(Command.start(work, "new", "hops").exitsWith(2).err()).contains("already holds");
  }
}
