package tessera.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;

class FaultTest {
  @Test
  void tagOutlastsWrapping() {
    Fault fault = new Fault.UnknownStore("hdfs://a");
    Throwable thrown = new IllegalStateException(fault.tag(new BadInputException("unknown")));

    assertThat(Fault.of(new Failure.At("round 1", thrown))).isEqualTo(fault);
  }

  @Test
  void outermostTagWins() {
    Throwable inner = new Fault.Outage().tag(new IOException());

    assertThat(Fault.of(new Fault.Refused().tag(new IOException(inner))))
        .isEqualTo(new Fault.Refused());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a: no such file or directory",
        "a: permission denied",
        "a: not a known NameNode: a",
        "a is not the same directory on b; use shared storage, hdfs:// or s3://",
        "cannot write a temporary file in /a",
        "java.nio.file.NoSuchFileException",
        "UnsatisfiedLinkError"
      })
  void messageDecidesNothing(String text) {
    assertThat(Fault.of(new BadInputException(text))).isEqualTo(new Fault.OfJob());
    assertThat(Fault.of(new IllegalStateException(text))).isEqualTo(new Fault.OfJob());
    assertThat(Fault.of(new IOException(text))).isEqualTo(new Fault.Outage());
  }

  @Test
  void untaggedExceptionHasTheFaultOfItsType() {
    Throwable refusal = new UncheckedIOException(new NoSuchFileException("a"));
    assertThat(Fault.of(new CompletionException(refusal))).isEqualTo(new Fault.Refused());
    assertThat(Fault.of(new IllegalStateException(refusal))).isEqualTo(new Fault.OfJob());
    assertThat(Fault.of(new OutOfMemoryError())).isEqualTo(new Fault.NoRoom(false));
    assertThat(Fault.of(new Failure.TooLarge("a"))).isEqualTo(new Fault.NoRoom(true));
    assertThat(Fault.of(new ExceptionInInitializerError(new UnsatisfiedLinkError())))
        .isEqualTo(new Fault.OfMachine());
    assertThat(Fault.of(from(new Error(), "com.github.luben.zstd.util.Native")))
        .isEqualTo(new Fault.OfMachine());
  }

  @Test
  void ioExceptionIsTheJobsUnlessTheEngineOrItsStoreThrewIt() {
    assertThat(Fault.of(from(new IOException(), "java.io.File", "my.Job", "tessera.core.Run")))
        .isEqualTo(new Fault.OfJobIo());
    assertThat(Fault.of(from(new IOException(), "java.io.File", "tessera.core.Run", "my.Job")))
        .isEqualTo(new Fault.Outage());
    assertThat(Fault.of(from(new IOException(), "org.apache.Ipc", "tessera.formats.hdfs.Files")))
        .isEqualTo(new Fault.Outage());
  }

  private static Throwable from(Throwable thrown, String... classes) {
    thrown.setStackTrace(
        Arrays.stream(classes)
            .map(name -> new StackTraceElement(name, "call", null, 1))
            .toArray(StackTraceElement[]::new));
    return thrown;
  }
}
