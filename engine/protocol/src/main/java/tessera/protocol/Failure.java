package tessera.protocol;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import tessera.api.BadInputException;
import tessera.api.Violation;

/**
 * Why a job, or one epoch of it, could not go on. The stack may be empty.
 *
 * <p>Both texts are a job's own, of any length, and they are sent with every heartbeat and stored
 * in the metadata store. So the middle of a very long one is cut out.
 */
public record Failure(Kind kind, String message, String stack, @Since(9) Fault fault) {
  private static final int MAX_MESSAGE_CHARS = 16 << 10;
  private static final int MAX_STACK_CHARS = 64 << 10;
  private static final String GAP = " [...] ";

  public Failure {
    message = shortened(message, MAX_MESSAGE_CHARS);
    stack = shortened(stack, MAX_STACK_CHARS);
  }

  /** With the fault that its kind usually has. */
  public Failure(Kind kind, String message, String stack) {
    this(
        kind,
        message,
        stack,
        switch (kind) {
          case BAD_INPUT, ERROR, VIOLATION -> new Fault.OfJob();
          case STORAGE -> new Fault.Outage();
          case MEMORY -> new Fault.NoRoom(false);
        });
  }

  /** What follows if the job stops for it. Whether it does is a matter of its {@link Fault}. */
  public enum Kind {
    /** The job stops, and its command exits with 2. */
    BAD_INPUT,
    /** The job stops and keeps its checkpoint. */
    ERROR,
    /** The job stops and cannot be resumed. */
    VIOLATION,
    /** As an error: a disk or store kept failing. */
    STORAGE,
    /** As an error: the job outgrew its memory. */
    MEMORY
  }

  /** Adds a place, such as a round and partition, to whatever was thrown there. */
  public static final class At extends RuntimeException {
    private static final long serialVersionUID = 1;

    public At(String place, Throwable cause) {
      super(place, cause, false, false);
    }
  }

  /** An error that is nobody's bug, so that its message is shown alone. */
  public static final class Expected extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public Expected(String message) {
      super(message);
    }
  }

  /** The job's tables would not fit in memory. Its message is shown alone. */
  public static final class TooLarge extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public TooLarge(String message) {
      super(message);
    }
  }

  public boolean isViolation() {
    return kind == Kind.VIOLATION;
  }

  public static Failure of(Throwable thrown) {
    Failure shown = describe(thrown);
    return shown.isViolation()
        ? shown
        : new Failure(shown.kind, shown.message, shown.stack, Fault.of(thrown));
  }

  private static Failure describe(Throwable thrown) {
    if (thrown.getCause() != null && thrown instanceof CompletionException) {
      return describe(thrown.getCause());
    }
    if (thrown.getCause() != null && thrown instanceof At) {
      Failure cause = describe(thrown.getCause());
      return cause.kind == Kind.BAD_INPUT
          ? cause
          : new Failure(cause.kind, thrown.getMessage() + ": " + cause.message, cause.stack);
    }
    StringWriter stack = new StringWriter();
    thrown.printStackTrace(new PrintWriter(stack));
    String message = String.valueOf(thrown.getMessage());
    if (thrown instanceof BadInputException) {
      return new Failure(Kind.BAD_INPUT, message, "");
    } else if (thrown instanceof Expected) {
      return new Failure(Kind.ERROR, message, "");
    } else if (thrown instanceof TooLarge) {
      return new Failure(Kind.MEMORY, message, "");
    } else if (thrown instanceof Violation) {
      return new Failure(Kind.VIOLATION, message, stack.toString());
    } else if (thrown instanceof IOException || thrown instanceof UncheckedIOException) {
      return new Failure(Kind.STORAGE, thrown.toString(), stack.toString());
    }
    Kind kind = thrown instanceof OutOfMemoryError ? Kind.MEMORY : Kind.ERROR;
    return new Failure(kind, thrown.toString(), stack.toString());
  }

  private static String shortened(String text, int mostChars) {
    int each = (mostChars - GAP.length()) / 2;
    return text.length() <= mostChars
        ? text
        : text.substring(0, each) + GAP + text.substring(text.length() - each);
  }
}
