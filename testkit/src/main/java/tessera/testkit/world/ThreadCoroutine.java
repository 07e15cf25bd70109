package tessera.testkit.world;

import java.util.concurrent.Semaphore;

/** A coroutine on a virtual thread that takes turns with its caller. */
final class ThreadCoroutine implements Coroutine {
  private final Semaphore bodysTurn = new Semaphore(0);
  private final Semaphore callersTurn = new Semaphore(0);
  private final Runnable body;
  private boolean started;
  private boolean ended;
  private boolean discarded;

  /** Unwinds a body, so that its thread can end. */
  private static final class Discarded extends Error {
    private static final long serialVersionUID = 1;

    Discarded() {
      super("the simulation is over", null, false, false);
    }
  }

  ThreadCoroutine(Runnable body) {
    this.body = body;
  }

  @Override
  public void resume() {
    if (started) {
      bodysTurn.release();
    } else {
      started = true;
      Thread.startVirtualThread(this::run);
    }
    callersTurn.acquireUninterruptibly();
  }

  private void run() {
    try {
      body.run();
    } finally {
      ended = true;
      callersTurn.release();
    }
  }

  @Override
  public void suspend() {
    if (!discarded) {
      callersTurn.release();
      bodysTurn.acquireUninterruptibly();
    }
    if (discarded) {
      throw new Discarded();
    }
  }

  @Override
  public void discard() {
    discarded = true;
    if (started && !ended) {
      resume();
    }
  }
}
