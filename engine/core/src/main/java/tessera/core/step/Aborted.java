package tessera.core.step;

/** Unwinds a task whose epoch has ended. An error, so that a job's own handlers let it pass. */
public final class Aborted extends Error {
  private static final long serialVersionUID = 1;

  public Aborted() {
    super("the epoch ended", null, false, false);
  }
}
