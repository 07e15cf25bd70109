package tessera.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleCoresTest {
  @Test
  void coresThatTheProcessMayNotUseDoNotCount(@TempDir Path proc) throws IOException {
    Path self = Files.createDirectory(proc.resolve("self"));
    Files.writeString(self.resolve("status"), "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");
    Files.writeString(
        proc.resolve("stat"),
        """
        cpu  36 0 0 1111 4 0
        cpu0 9 0 0 1 1 0
        cpu1 9 0 0 10 1 0
        cpu2 9 0 0 100 1 0
        cpu3 9 0 0 1000 1 0
        intr 5 6
        """);
    assertThat(IdleCores.nanos(proc)).isEqualTo(11_040_000_000L);
  }
}
