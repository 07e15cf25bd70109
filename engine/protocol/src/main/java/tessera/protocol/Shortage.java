package tessera.protocol;

import java.util.List;

/**
 * A worker is running out of room for a serving job's tables.
 *
 * @param isFull whether what is left is needed to go on serving, so that the tables must not grow
 * @param cause follows the worker's name, and says what to do
 */
public record Shortage(int worker, boolean isFull, String cause) {
  public String describe(List<Member> members) {
    return members.get(worker).name() + " " + cause;
  }

  /** The same whichever comes first. */
  public Shortage worse(Shortage other) {
    return (isFull != other.isFull ? isFull : worker < other.worker) ? this : other;
  }
}
