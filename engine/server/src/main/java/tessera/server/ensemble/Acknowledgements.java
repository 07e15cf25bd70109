package tessera.server.ensemble;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How far each member's disk has come, as this member has heard while it led. ZooKeeper itself
 * stops counting at a majority. Safe for any thread.
 */
final class Acknowledgements {
  private record Waiter(long zxid, Runnable action) {}

  private final long[] logged;
  private final List<Waiter> waiters = new ArrayList<>();

  Acknowledgements(int members) {
    logged = new long[members];
  }

  /** The member has forced its log up to this transaction. */
  synchronized void logged(int member, long zxid) {
    logged[member] = Math.max(logged[member], zxid);
    release();
  }

  /** The members that have the transaction. */
  synchronized IntStream holdersOf(long zxid) {
    return Arrays.stream(
        IntStream.range(0, logged.length).filter(member -> logged[member] >= zxid).toArray());
  }

  /** The action may run on any thread, and must not block. */
  synchronized void whenAllHave(long zxid, Runnable action) {
    waiters.add(new Waiter(zxid, action));
    release();
  }

  /** A new term has no use for what earlier ones waited for. */
  synchronized void forgetWaiters() {
    waiters.clear();
  }

  private void release() {
    long everywhere = Arrays.stream(logged).min().orElseThrow();
    waiters.stream().filter(each -> each.zxid <= everywhere).forEach(each -> each.action.run());
    waiters.removeIf(each -> each.zxid <= everywhere);
  }
}
