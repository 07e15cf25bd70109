package tessera.formats.s3;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tessera.core.spi.FileStore.OpenVersion;
import tessera.formats.remote.InterruptibleCall;

/** Reads whose first requests are sent while their readers still parse something else. */
final class ExpectedReads {
  /** Each holds as much memory as an open file, so there is one for each thread at most. */
  private static final int MOST = Runtime.getRuntime().availableProcessors();

  /** A read may never come, as when another worker takes its task. */
  private static final int KEPT_SECONDS = 5;

  record Read(String location, String version, long from, long to) {}

  private record Begun(Optional<OpenVersion> open, CountDownLatch taken) {}

  private final Function<Read, Optional<OpenVersion>> opener;
  private final Map<Read, Begun> begun = new HashMap<>();

  ExpectedReads(Function<Read, Optional<OpenVersion>> opener) {
    this.opener = opener;
  }

  synchronized void begin(Read read) {
    if (begun.size() >= MOST || begun.containsKey(read)) {
      return;
    }
    CountDownLatch taken = new CountDownLatch(1);
    begun.put(read, new Begun(opener.apply(read), taken));
    InterruptibleCall.detach(
        () -> {
          if (!taken.await(KEPT_SECONDS, TimeUnit.SECONDS)) {
            remove(read).ifPresent(open -> InterruptibleCall.detach(open.reader()));
          }
        });
  }

  /** Opens the read now if it was not expected. */
  Optional<OpenVersion> take(Read read) {
    return remove(read).or(() -> opener.apply(read));
  }

  private synchronized Optional<OpenVersion> remove(Read read) {
    Optional<Begun> found = Optional.ofNullable(begun.remove(read));
    found.ifPresent(each -> each.taken.countDown());
    return found.flatMap(Begun::open);
  }
}
