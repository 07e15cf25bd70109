package tessera.protocol;

/** Where a job stands. */
public enum JobState {
  WAITING,
  RUNNING,
  RECOVERING,
  DONE,
  FAILED,
  CANCELLED;

  public boolean stopped() {
    return this == DONE || this == FAILED || this == CANCELLED;
  }
}
