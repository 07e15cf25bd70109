package tessera.server;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import sun.misc.Signal;

/** This process's answer to SIGTERM. */
final class Termination {
  private static final Signal TERM = new Signal("TERM");

  /**
   * Whether the launcher has started the JVM with the signal both ignored and blocked. The JVM then
   * leaves it alone, and Linux keeps it pending.
   */
  private static final boolean HELD = Boolean.getBoolean("tessera.termination.held");

  /** Whether the launcher itself got the signal, before it became this JVM. */
  private static final boolean RECEIVED = Boolean.getBoolean("tessera.termination.received");

  private Termination() {}

  /**
   * Replaces the JVM's answer. A shutdown hook would not do: it sees no second signal, and other
   * hooks close the stores meanwhile.
   */
  static void handle(Runnable handler) {
    if (RECEIVED) {
      handler.run();
    }
    if (HELD) {
      Thread.ofPlatform().daemon().name("termination").start(() -> release(handler));
    } else {
      Signal.handle(TERM, _ -> handler.run());
    }
  }

  /** Each thread has its own mask, so the one that takes the signal must live on. */
  private static void release(Runnable handler) {
    try {
      // The JVM refuses to handle a signal that is ignored. NULL is SIG_DFL.
      function("signal", ValueLayout.JAVA_INT, ValueLayout.ADDRESS)
          .invokeExact(TERM.getNumber(), MemorySegment.NULL);
      Signal.handle(TERM, _ -> handler.run());
      function("sigrelse", ValueLayout.JAVA_INT).invokeExact(TERM.getNumber());
    } catch (Throwable failure) {
      NodeProcess.halt(failure);
    }
    NodeProcess.parkForever();
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.ofVoid(arguments));
  }
}
