package tessera.node.record;

import java.io.IOException;

/** A ZooKeeper ensemble as one controller sees it. */
public interface Ensemble {
  /** Whether this controller ought to lead. It is advice: safety rests on the term alone. */
  Seat seat();

  /** Opens a session. Only a controller that has the seat needs one. */
  Session connect() throws IOException;

  /** Where the record lives. */
  String root();

  /** Who has the leader's seat. */
  enum Seat {
    MINE,
    ANOTHERS,
    /** Nobody's, or this controller cannot find out. */
    UNKNOWN
  }
}
