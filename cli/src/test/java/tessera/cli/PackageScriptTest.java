package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code ./tessera package}, in a source tree whose build is a few empty files. */
@Tag("slow")
class PackageScriptTest {
  @TempDir Path root;

  @Test
  void itReplacesItsOwnPackageAndNoOtherProgramsFiles() throws Exception {
    Files.copy(Path.of("../tessera"), root.resolve("tessera"));
    String script =
        """
        mkdir -p cli/src/dist/lib dist/current/lib other/lib
        touch cli/src/dist/lib/find-jdk.sh dist/current/lib/{find-jdk.sh,tessera-cli.jar,old.jar}
        touch dist/current/built other/thesis.tex
        echo thesis.tex >other/lib/files.txt
        bash tessera package ours
        rm dist/current/lib/old.jar
        bash tessera package ours
        bash tessera package other
        """;
    ProcessBuilder bash = new ProcessBuilder("bash", "-ec", script).directory(root.toFile());

    int status = bash.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();

    assertThat(root.resolve("other/thesis.tex")).exists();
    assertThat(root.resolve("ours/lib").toFile().list())
        .containsOnly("files.txt", "find-jdk.sh", "tessera-cli.jar");
    assertThat(status).isEqualTo(2);
  }
}
