package tessera.server;

import java.util.concurrent.atomic.AtomicBoolean;
import tessera.net.Tls;
import tessera.net.Transport;

/** Loads the native libraries in the background, while a process still reads its arguments. */
public final class Warmup {
  private static final AtomicBoolean BEGUN = new AtomicBoolean();

  private Warmup() {}

  /** Also sends warnings to standard error. Later calls do nothing. */
  public static void begin() {
    if (!BEGUN.getAndSet(true)) {
      Logs.toConsole();
      Thread.ofPlatform().daemon().name("warm-tls").start(Tls::provider);
      Thread.ofPlatform().daemon().name("warm-transport").start(Transport::load);
    }
  }
}
