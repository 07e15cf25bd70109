package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code tessera.sbatch}, with stand-ins for Slurm and for Tessera. */
class SlurmScriptTest {
  @TempDir Path root;

  @Test
  void aJobThatIsRequeuedGetsANewClusterDirectory() throws Exception {
    Files.copy(Path.of("../integrations/deploy/slurm/tessera.sbatch"), root.resolve("sbatch"));
    String script =
        """
        mkdir bin tessera-7 tessera-7.2
        echo 'echo NodeAddr=a' >bin/scontrol
        echo 'true' >bin/srun
        echo 'echo "$3" >asked; exit 1' >bin/tessera
        chmod +x bin/*
        PATH=$PWD/bin:$PATH TESSERA= SLURM_JOB_ID=7 SLURM_JOB_NUM_NODES=1 SLURMD_NODENAME=a bash sbatch
        """;
    ProcessBuilder bash = new ProcessBuilder("bash", "-ec", script).directory(root.toFile());

    bash.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();

    assertThat(root.resolve("asked")).content().endsWith("/tessera-7.3\n");
  }
}
