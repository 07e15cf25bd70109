package tessera.cli.command;

/** Exit statuses. Scripts depend on them. */
public final class Exit {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int BAD_INPUT = 2;
  public static final int OUTCOME_UNKNOWN = 3;

  private Exit() {}
}
