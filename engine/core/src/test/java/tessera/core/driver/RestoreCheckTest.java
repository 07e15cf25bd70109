package tessera.core.driver;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.core.job.Outline;

class RestoreCheckTest {
  @Test
  void backupWithoutSchemasRefusesAnotherPlainCodec() {
    Declarations former = jobWith(Codec.LONG, 0L);
    var backup =
        new DriverMessage.Restoring(
            Optional.of(Outline.of(former)), Optional.empty(), Optional.of(new byte[1]), false, "");

    assertThatThrownBy(() -> RestoreCheck.fit(jobWith(Codec.DOUBLE, 0.0), backup, () -> former))
        .hasMessageContaining("was Codec.LONG, and is now Codec.DOUBLE");
  }

  private static <T> Declarations jobWith(Codec<T> codec, T initial) {
    Job job =
        (tables, _) -> {
          var _ = tables.state("total", codec, _ -> initial);
          return Controller::serveForever;
        };
    return Declarations.of(job, new Arguments(List.of(), "/"));
  }
}
