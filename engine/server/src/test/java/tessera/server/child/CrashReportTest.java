package tessera.server.child;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;

class CrashReportTest {
  private static final String LOG =
      """
      #
      #  %s
      #
      Current thread (0x01):  JavaThread "%s" daemon [_thread_in_vm, id=2]

      Java frames: (J=compiled Java code, j=interpreted, Vv=VM code)
      J 81%% c2 org.example.Job.inner(I)V (30 bytes) @ 0x02 [0x03+0x04]
      j  org.example.Job.outer()V+5

      Java Threads: ( => current thread )
        0x05 JavaThread "round 3, partition 1" daemon [_thread_blocked, id=3]
        0x06 JavaThread "round 3, partition 6" daemon [_thread_blocked, id=4]
      """;

  @Test
  void aCrashIsPlacedByItsThread() {
    ProcessExit exit = parse("SIGSEGV (0xb) at pc=0x07", "round 3, partition 6");

    assertThat(exit.cause()).isEqualTo(Cause.CRASHED);
    assertThat(exit.description()).isEqualTo("crashed (SIGSEGV)");
    assertThat(exit.place()).isEqualTo("round 3, partition 6");
    assertThat(exit.stack())
        .startsWith("\tat org.example.Job.inner\n\tat org.example.Job.outer\n")
        .doesNotContain("sampled");
  }

  @Test
  void aHeapThatAnotherThreadFindsFullIsPlacedByTheRunningKernels() {
    ProcessExit exit = parse("fatal error: OutOfMemory encountered: Java heap space", "loop-1");

    assertThat(exit.cause()).isEqualTo(Cause.OUT_OF_MEMORY);
    assertThat(exit.place()).isEqualTo("round 3, partition 1 or round 3, partition 6");
    assertThat(exit.stack()).contains("sampled");
  }

  @Test
  void aReportThatWasCutShortStillMeansACrash() {
    assertThat(CrashReport.parse("#\n# A fatal", "file", "").cause()).isEqualTo(Cause.CRASHED);
  }

  private static ProcessExit parse(String error, String thread) {
    return CrashReport.parse(LOG.formatted(error, thread), "file", "sampled\n");
  }
}
