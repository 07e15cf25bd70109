package tessera.core.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tessera.api.ByteSlice;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.ServedTable;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.core.job.Outline;
import tessera.core.job.Schemas;

class RestoreCheckTest {
  @Test
  void backupWithoutSchemasRefusesAnotherPlainCodec() {
    Declarations former = jobWith(Codec.LONG, 0L);
    var backup =
        new DriverMessage.Restoring(
            Optional.of(Outline.of(former)),
            Optional.empty(),
            Optional.of(new byte[1]),
            true,
            false,
            "");

    assertThatThrownBy(() -> RestoreCheck.fit(jobWith(Codec.DOUBLE, 0.0), backup, () -> former))
        .hasMessageContaining("was Codec.LONG, and is now Codec.DOUBLE");
  }

  @Test
  void plainCodecIsNotTakenOnTrustIfTheFormerJarFails() {
    Outline outline = Outline.of(jobWith(Codec.LONG, 0L));
    var backup =
        new DriverMessage.Restoring(
            Optional.of(outline), Optional.empty(), Optional.of(new byte[1]), true, false, "");
    Supplier<Declarations> failing =
        () -> {
          throw new NoClassDefFoundError("a library that has gone");
        };

    assertThatThrownBy(() -> RestoreCheck.fit(jobWith(Codec.DOUBLE, 0.0), backup, failing))
        .hasMessageContainingAll("its own jar fails", "--unchecked");
  }

  @Test
  void tesserasOwnCodecsAndThoseOfNewTablesNeedNobodysWord() {
    Job former =
        (tables, _) -> {
          var _ =
              ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
          var _ = tables.objects("words", ByteSlice.CODEC, Codec.LONG, Long::sum);
          return Controller::serveForever;
        };
    Job next =
        (tables, options) -> {
          var program = former.declare(tables, options);
          var _ = tables.state("new", Codec.of(Codec.LONG::write, Codec.LONG::read), _ -> 0L);
          return program;
        };
    Declarations saved = declare(former);
    var backup =
        new DriverMessage.Restoring(
            Optional.of(Outline.of(saved)),
            Optional.of(Schemas.of(saved)),
            Optional.empty(),
            true,
            false,
            "");

    assertThat(RestoreCheck.fit(declare(next), backup, () -> saved))
        .isEqualTo(Schemas.of(declare(next)));
  }

  @Test
  void builtInCodecIsNotTakenForTheHandWrittenOneThatItReplaces() {
    Declarations former = jobWith(Codec.of(Codec.LONG::write, Codec.LONG::read), 0L);
    Declarations next = jobWith(ByteSlice.CODEC, new ByteSlice());
    var backup =
        new DriverMessage.Restoring(
            Optional.of(Outline.of(former)),
            Optional.of(Schemas.of(former)),
            Optional.of(new byte[1]),
            true,
            false,
            "");

    assertThatThrownBy(() -> RestoreCheck.fit(next, backup, () -> former))
        .hasMessageContainingAll("table total is written by hand", "--unchecked");
    assertThat(Schemas.of(former).mayBeOpaque()).isTrue();
    assertThat(RestoreCheck.fit(next, backup, () -> next)).isEqualTo(Schemas.of(next));
  }

  @Test
  void servedTableNeedsNoFormerJar() {
    Job job =
        (tables, _) -> {
          var _ =
              ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
          return Controller::serveForever;
        };

    assertThat(Schemas.of(declare(job)).mayBeOpaque()).isFalse();
  }

  private static <T> Declarations jobWith(Codec<T> codec, T initial) {
    Job job =
        (tables, _) -> {
          var _ = tables.state("total", codec, _ -> initial);
          return Controller::serveForever;
        };
    return declare(job);
  }

  private static Declarations declare(Job job) {
    return Declarations.of(job, new Arguments(List.of(), "/"));
  }
}
