package tessera.core.spi;

/**
 * By whose rules input is listed and parsed. A serving job that an earlier release began has not
 * saved its input. It reads its files once more to do so, and must get what that release got, or
 * its updates would belong to other data. Every other read is by the {@link #CURRENT} rules. Only
 * {@code tessera.core.upgrade} knows which release had which.
 *
 * <p>So a change to a parser keeps the old behaviour for {@link #isEarlier} rules if it reads
 * otherwise, or refuses, what those releases accepted. To skip a bad record is to accept the file.
 */
public enum InputRules {
  /** These check least: they take files that are cut short or still open, and odd headers. */
  FIRST,

  /** These know no tables, other spellings of ids or normal forms of hosts. */
  SECOND,

  CURRENT;

  /** Whether these are the rules of any earlier release. */
  public boolean isEarlier() {
    return this != CURRENT;
  }

  public boolean isFirst() {
    return this == FIRST;
  }
}
