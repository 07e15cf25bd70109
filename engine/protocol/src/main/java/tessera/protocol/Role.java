package tessera.protocol;

import java.util.Locale;

/** What the holder of a certificate may do. Each role includes those before it. */
public enum Role {
  /** See status, events and logs, and read tables. */
  READ,
  /** Update tables, and call any service of a job. */
  UPDATE,
  /** Submit, cancel and resume jobs. A job's code runs on the nodes, as their user. */
  SUBMIT,
  /** Be a controller or a worker, and administer the cluster. */
  NODE;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }

  /** Its name on the command line and in certificates. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
