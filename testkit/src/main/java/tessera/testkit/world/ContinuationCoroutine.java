package tessera.testkit.world;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * A coroutine on the continuations beneath virtual threads, which no public API offers. The thread
 * that resumes one must hold no monitor: the JVM would take it along with the stack.
 */
final class ContinuationCoroutine implements Coroutine {
  private static final String PACKAGE = "jdk.internal.vm";

  private final Object continuation;

  /** Loaded only once the package is known to be exported. */
  private static final class Handles {
    static final MethodHandle CREATE;
    static final MethodHandle RUN;
    static final MethodHandle YIELD;

    static {
      try {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        Class<?> type = Class.forName(PACKAGE + ".Continuation");
        Class<?> scopeType = Class.forName(PACKAGE + ".ContinuationScope");
        Object scope = scopeType.getConstructor(String.class).newInstance("simulation");
        CREATE =
            lookup
                .findConstructor(type, methodType(void.class, scopeType, Runnable.class))
                .bindTo(scope)
                .asType(methodType(Object.class, Runnable.class));
        RUN =
            lookup
                .findVirtual(type, "run", methodType(void.class))
                .asType(methodType(void.class, Object.class));
        YIELD =
            lookup
                .findStatic(type, "yield", methodType(boolean.class, scopeType))
                .bindTo(scope)
                .asType(methodType(void.class));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("this JDK's continuations are not the expected ones", e);
      }
    }
  }

  static boolean available() {
    return Object.class.getModule().isExported(PACKAGE, ContinuationCoroutine.class.getModule());
  }

  ContinuationCoroutine(Runnable body) {
    try {
      continuation = (Object) Handles.CREATE.invokeExact(body);
    } catch (Throwable thrown) {
      throw new IllegalStateException(thrown);
    }
  }

  @Override
  public void resume() {
    try {
      Handles.RUN.invokeExact(continuation);
    } catch (Throwable thrown) {
      throw new IllegalStateException(thrown);
    }
  }

  @Override
  public void suspend() {
    try {
      Handles.YIELD.invokeExact();
    } catch (Throwable thrown) {
      throw new IllegalStateException("a task cannot wait here", thrown);
    }
  }

  @Override
  public void discard() {
    // Its stack is an ordinary object, and is collected.
  }
}
