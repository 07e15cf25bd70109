package tessera.testkit.world;

/** Code that runs only while its caller waits, and can stop halfway to be continued later. */
interface Coroutine {
  /**
   * Uses the JDK's own continuations where the JVM was started with {@code --add-exports
   * java.base/jdk.internal.vm=ALL-UNNAMED}, and slower threads otherwise. A seed runs the same way
   * on both.
   */
  static Coroutine of(Runnable body) {
    return ContinuationCoroutine.available()
        ? new ContinuationCoroutine(body)
        : new ThreadCoroutine(body);
  }

  /** Runs the body until it suspends itself or ends. The body must not throw. */
  void resume();

  /** From within the body: returns when next resumed. */
  void suspend();

  /** Frees a body that will never be resumed. */
  void discard();
}
